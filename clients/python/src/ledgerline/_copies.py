"""Keeps an awaited call's arguments as they were, since other tasks run while it waits for its turn."""

import copy
from typing import Any

from ._steps import T
from ._writes import Write


def copied(value: T) -> T:
    """Unlike copy.deepcopy it leaves alone what it does not know, such as an iterator."""
    result: Any = value
    if isinstance(value, dict):
        result = {name: copied(inner) for name, inner in value.items()}
    elif isinstance(value, list):
        result = [copied(item) for item in value]
    elif isinstance(value, tuple):
        result = tuple(copied(item) for item in value)
    elif isinstance(value, set | bytearray):
        result = value.copy()
    elif isinstance(value, Write):
        result = copy.copy(value)
        vars(result).update(copied(vars(value)))
    return result  # type: ignore[no-any-return]
