"""What calls return, and how that is read from a reply."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass
from decimal import MAX_PREC, Context, Decimal, localcontext
from typing import Any


@dataclass(frozen=True)
class Written:
    version: int
    token: str
    record: dict[str, Any] | None = None
    """The new record, after an update."""
    old: dict[str, Any] | None = None
    """The record as it was, if that was asked for and there was one."""
    cut: bool = False
    """Both records are left out, so None means nothing. Only a node of version 0.1.0 does that, in a transaction."""


@dataclass(frozen=True)
class Row:
    record: dict[str, Any]
    version: int | None = None
    """None if the record has only an index's fields. Query with full=True to get one for if_version."""
    lag_ms: int | None = None
    """Only from a standby's get: the record may lack the writes of so long before the call."""


@dataclass(frozen=True)
class Page:
    rows: list[Row]
    cursor: str | None
    """None on the last page."""
    lag_ms: int | None
    stopped_early: bool = False
    """The page has examined as much as one may. It may be short or empty, and is not the last."""
    count: int | None = None
    """How many rows the page has, if it was asked to count them instead."""
    previous_cursor: str | None = None
    """As the cursor of the same query, this gives the page before. None on the first page, and in a scan."""
    inexact: bool = False
    """The pages of this count may miss or double a row that moves. That is so only during an upgrade."""
    sum: dict[str, int | Decimal] | None = None
    """The sums of those rows' fields, if it was asked for them."""


@dataclass(frozen=True)
class Totals:
    count: int
    sum: dict[str, int | Decimal]
    lag_ms: int | None


@dataclass(frozen=True)
class Change:
    key: dict[str, Any]
    version: int
    record: dict[str, Any] | None
    """None for a delete."""
    old: dict[str, Any] | None
    """None for a create, and in a snapshot."""
    time_us: int | None
    """The commit time, in microseconds since 1970. None in a snapshot."""
    transaction: str | None = None
    """The request id of the transaction that made it, if one did. All of its changes have one commit time."""


@dataclass(frozen=True)
class Changes:
    changes: list[Change]
    cursor: str
    """Goes on after these changes. Save it once they have been dealt with."""
    more: bool
    lag_ms: int
    in_snapshot: bool


def written_of(reply: Mapping[str, Any]) -> Written:
    return Written(reply["version"], reply["token"], reply.get("record"), reply.get("old"))


def row_of(reply: Mapping[str, Any]) -> Row:
    return Row(reply["record"], reply.get("version"), reply.get("lag_ms"))


def page_of(reply: Mapping[str, Any]) -> Page:
    rows = [row_of(row) for row in reply["rows"]]
    stopped_early, previous = reply.get("stopped_early", False), reply.get("previous_cursor")
    count, inexact = reply.get("count"), reply.get("inexact", False)
    return Page(
        rows, reply.get("cursor"), reply.get("lag_ms"), stopped_early, count, previous, inexact, reply.get("sum")
    )


def with_page(totals: Totals, page: Page) -> Totals:
    with localcontext(Context(prec=MAX_PREC)):  # The caller's context may round.
        sums = {name: totals.sum.get(name, 0) + part for name, part in (page.sum or {}).items()}
    lag_ms = None if totals.lag_ms is None or page.lag_ms is None else max(totals.lag_ms, page.lag_ms)
    return Totals(totals.count + (page.count or 0), sums, lag_ms)
