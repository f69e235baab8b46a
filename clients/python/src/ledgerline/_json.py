"""JSON that keeps every digit, and bytes. The json module cannot write a Decimal."""

import base64
import json
from collections.abc import Mapping
from decimal import Decimal
from typing import Any


def encode(value: object) -> str:
    if isinstance(value, Mapping):
        if not all(isinstance(name, str) for name in value):
            raise TypeError("field names must be strings")
        return "{" + ",".join(f"{encode(name)}:{encode(v)}" for name, v in value.items()) + "}"
    if isinstance(value, (list, tuple)):
        return "[" + ",".join(map(encode, value)) + "]"
    if isinstance(value, (bytes, bytearray)):
        return encode({"$bytes": base64.b64encode(value).decode()})
    if isinstance(value, Decimal):
        return str(value)
    return json.dumps(value)


def decode(text: bytes) -> Any:
    return json.loads(text, parse_float=Decimal, object_hook=_bytes_or_map)


def _bytes_or_map(fields: dict[str, Any]) -> bytes | dict[str, Any]:
    return base64.b64decode(fields["$bytes"]) if fields.keys() == {"$bytes"} else fields
