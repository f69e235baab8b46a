"""Writes and conditions as values, and their JSON."""

from __future__ import annotations

import enum
import os
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Any, ClassVar, Literal

from ._errors import Invalid

Fields = Mapping[str, object]
Test = Literal["eq", "ne", "lt", "lte", "gt", "gte", "between", "in", "is", "begins_with", "contains"]
Condition = tuple[str, Test, object] | tuple[str, Literal["exists"]] | Sequence["Condition"] | Mapping[str, Any]
"""("total", "gt", 10), ("note", "exists"), a list that must all hold, {"or": [...]} or {"not": ...}."""


class AnyVersion(enum.Enum):
    """The type of ANY_VERSION."""

    ANY_VERSION = enum.auto()


ANY_VERSION = AnyVersion.ANY_VERSION
"""As if_version, asks for no check. None does not, since that is the version of a row that has none."""
IfVersion = int | AnyVersion


@dataclass
class Write:
    """A Put, an Update or a Delete. An option that is None or False is left out."""

    op: ClassVar[str]
    _: KW_ONLY
    # if_version keeps a write from undoing one that you have not seen. The gain was not measured. It is off since
    # it needs the version from an earlier call. Give it when you write what you worked out from a read.
    # journal/bugs/bug-versions-after-a-restore.md says how far it holds after a restore.
    if_version: IfVersion = ANY_VERSION
    # if_absent keeps a put from replacing a record. The gain was not measured. It is off since a put is meant to
    # replace. Turn it on to create a record that must be new. No journal entry treats it.
    if_absent: bool = False
    condition: Condition | None = None
    return_old: bool = False
    return_on_failure: bool = False
    """Has ConditionFailed come with the record."""
    request_id: str | None = None
    # retry makes the answer hold for every try of the id. The gain was not measured. It is off since a first try
    # needs no such answer, and the refusal of a retry must be logged. Turn it on whenever you send an id again.
    # See journal/features/late-tries.md.
    retry: bool = False

    def __post_init__(self) -> None:
        self.condition = _unrolled(self.condition)

    def body(self) -> dict[str, object]:
        """Leaves out the request id, and whether it is a retry."""
        if self.retry and not self.request_id:
            raise ValueError("retry needs the request_id of the earlier try")
        if self.if_version is None or self.if_version is False:
            raise Invalid(
                f"if_version is {self.if_version!r}, which is no version. A row of an index has one only if it was "
                "queried with full=True. To write whatever the version, leave if_version out"
            )
        body = {name: v for name, v in vars(self).items() if v is not None and v is not False and v is not ANY_VERSION}
        for name in "request_id", "retry":
            body.pop(name, None)
        if self.condition is not None:
            self.condition = _unrolled(self.condition)  # It may have been assigned since.
            body["condition"] = spell(self.condition)
        return body


@dataclass
class Put(Write):
    op = "put"
    record: Fields


@dataclass
class Update(Write):
    """Set and remove name top-level fields, or fields inside a map that exists, as "profile.email" does.

    The other maps have values by any path, such as "lines[0].sku". To remove a list's item, give steps: ["lines", 0].
    """

    op = "update"
    key: Fields
    set: Fields | None = None
    remove: Sequence[str | Sequence[str | int]] | None = None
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


@dataclass
class Check(Write):
    """A part of a transaction that changes nothing, but whose condition, if_version or if_absent must hold."""

    op = "check"
    key: Fields


def _unrolled(condition: Any) -> Any:
    """Returns a write's condition with lists in place of its iterators, so that it is the same each time it is sent."""
    if isinstance(condition, Mapping):
        return {name: _unrolled(v) if name in ("and", "or", "not") else v for name, v in condition.items()}
    if isinstance(condition, Iterator) and not (condition := list(condition)):
        # It may have been used up by an earlier write, and no terms would always hold.
        raise Invalid("the condition is an iterator that is empty or has been used up: give a list")
    if isinstance(condition, list | tuple) and condition and not isinstance(condition[0], str):
        return [_unrolled(term) for term in condition]
    return condition


def spell(condition: Any) -> object:
    if isinstance(condition, Mapping):
        return {name: spell(v) if name in ("and", "or", "not") else v for name, v in condition.items()}
    if isinstance(condition, Iterable) and not isinstance(condition, Sequence):
        condition = list(condition)
    if (
        not isinstance(condition, Sequence)
        or isinstance(condition, str)
        or len(condition) > 3
        and isinstance(condition[0], str)
    ):
        raise TypeError('a condition is a tuple such as ("total", "gt", 10), a list of conditions, or a dict')
    if condition and isinstance(condition[0], str):
        return dict(zip(("field", "op", "value"), condition))
    return [spell(term) for term in condition]


def new_request_id() -> str:
    """Returns a UUID of version 7. Its randomness is the system's, which no fork or seed repeats."""
    return request_id_at(time.time_ns())


def request_id_at(time_ns: int) -> str:
    millis, nanos = divmod(max(time_ns, 0), 1_000_000)  # A clock that has been put right may be corrected twice.
    random = int.from_bytes(os.urandom(8), "big") >> 2
    text = f"{millis << 80 | 7 << 76 | (nanos << 12) // 1_000_000 << 64 | 2 << 62 | random:032x}"
    return f"{text[:8]}-{text[8:12]}-{text[12:16]}-{text[16:20]}-{text[20:]}"
