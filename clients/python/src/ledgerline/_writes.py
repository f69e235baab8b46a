"""Writes and conditions as values, and their JSON."""

from __future__ import annotations

import os
import time
from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Any, ClassVar, Literal, Union

Fields = Mapping[str, object]
Test = Literal["eq", "ne", "lt", "lte", "gt", "gte", "between", "in", "is", "begins_with", "contains"]
Condition = Union[tuple[str, Test, object], tuple[str, Literal["exists"]], Sequence["Condition"], Mapping[str, Any]]
"""("total", "gt", 10), or ("note", "exists"), or a list that must all hold, or a dict as in the HTTP API: {"or": [...]}, {"not": ...}."""


@dataclass
class Write:
    """A Put, an Update or a Delete. An option that is None or False is left out."""

    op: ClassVar[str]
    _: KW_ONLY
    if_version: int | None = None
    if_absent: bool = False
    condition: Condition | None = None
    return_old: bool = False
    return_on_failure: bool = False
    """Has ConditionFailed come with the record."""
    request_id: str | None = None
    retry: bool = False

    def body(self) -> dict[str, object]:
        """Leaves out the request id, and whether it is a retry."""
        if self.retry and not self.request_id:
            raise ValueError("retry needs the request_id of the earlier try")
        body = {name: v for name, v in vars(self).items() if v is not None and v is not False and name not in ("request_id", "retry")}
        if self.condition is not None:
            body["condition"] = spell(self.condition)
        return body


@dataclass
class Put(Write):
    op = "put"
    record: Fields


@dataclass
class Update(Write):
    """Its maps have values by their paths, such as "profile.email" or "lines[0].sku"."""

    op = "update"
    key: Fields
    set: Fields | None = None
    remove: Sequence[str] | None = None
    _: KW_ONLY
    add: Fields | None = None
    """To numbers, or sets to sets."""
    discard: Fields | None = None
    append: Mapping[str, Sequence[object]] | None = None
    set_if_absent: Fields | None = None
    compute: Fields | None = None
    upsert: bool = False


@dataclass
class Delete(Write):
    op = "delete"
    key: Fields


def spell(condition: Any) -> object:
    if isinstance(condition, Mapping):
        return {name: spell(v) if name in ("and", "or", "not") else v for name, v in condition.items()}
    if isinstance(condition, str) or len(condition) > 3 and isinstance(condition[0], str):
        raise TypeError('a condition is a tuple such as ("total", "gt", 10), a list of conditions, or a dict')
    if condition and isinstance(condition[0], str):
        return dict(zip(("field", "op", "value"), condition))
    return [spell(term) for term in condition]


def new_request_id() -> str:
    """Returns a UUID of version 7. Its randomness is the system's, which no fork or seed repeats."""
    return request_id_at(time.time_ns())


def request_id_at(time_ns: int) -> str:
    millis, nanos = divmod(time_ns, 1_000_000)
    random = int.from_bytes(os.urandom(8), "big") >> 2
    text = f"{millis << 80 | 7 << 76 | (nanos << 12) // 1_000_000 << 64 | 2 << 62 | random:032x}"
    return f"{text[:8]}-{text[8:12]}-{text[12:16]}-{text[16:20]}-{text[20:]}"
