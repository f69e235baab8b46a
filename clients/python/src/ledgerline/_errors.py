"""One exception for each of the API's error codes."""

from collections.abc import Sequence
from typing import Any, ClassVar


class Error(Exception):
    """A call failed. Unless this is an OutcomeUnknown, it wrote nothing."""

    code: ClassVar[str] = ""
    retry_after: float = 0.0
    """Seconds to wait before trying again."""
    cluster_time_ms: int | None = None
    """The cluster's time, if a write was refused for the time in its request id."""
    item: int | None = None
    """Which part of a transaction has caused the error, counted from 0."""
    lag_ms: int | None = None
    """With NotCurrent, and with a standby's NotFound: how far behind the answer is."""


class Invalid(Error):
    """Bad input, which the message names."""

    code = "invalid"


class Unauthenticated(Error):
    """The request has no valid credentials."""

    code = "unauthenticated"


class Forbidden(Error):
    """The request is not allowed."""

    code = "forbidden"


class NotFound(Error):
    """No such record, unless it is a NoTable or a NoIndex."""

    code = "not_found"


class NoTable(NotFound):
    """No such table. Catch it before NotFound, so that a misspelled name does not pass for a missing record."""


class NoIndex(NotFound):
    """No such index."""


class Duplicate(Error):
    """Another record has that value of a unique index."""

    code = "duplicate"
    index: str | None = None
    """The name of that index."""


class ConditionFailed(Error):
    """condition, if_version or if_absent did not hold."""

    code = "condition_failed"
    record: dict[str, Any] | None = None
    """With return_on_failure: the record that failed, if there was one."""
    version: int | None = None
    cut: bool = False
    """The record existed, but is left out for its size."""


class CursorExpired(Error):
    """A change feed cannot go on from the cursor without a gap. Begin again, with a snapshot."""

    code = "cursor_expired"


class Overloaded(Error):
    """The cluster is shedding load."""

    code = "overloaded"


class NotCurrent(Error):
    """The index did not reach a token in time."""

    code = "not_current"


class IndexNotReady(Error):
    """The index is being built, or has failed."""

    code = "index_not_ready"
    duplicates: Sequence[dict[str, Any]] = ()
    """From wait_until_ready: the first few values that several records share, each a "match" and "keys"."""
    duplicate_count: int = 0
    """From wait_until_ready: how many such values there are. Index.duplicates lists them all."""
    unindexable: Sequence[dict[str, Any]] = ()
    """From wait_until_ready: the first few records that cannot be indexed, each a "key" and a "reason"."""


class Unavailable(Error):
    """No node could answer in time."""

    code = "unavailable"


class OutcomeUnknown(Error):
    """The write may or may not take effect. Send it again with this request_id and retry=True."""

    code = "outcome_unknown"
    request_id: str | None = None


_BY_CODE = {kind.code: kind for kind in Error.__subclasses__()}
_BY_REASON: dict[str, type[Error]] = {"no_table": NoTable, "no_index": NoIndex}


def from_reply(detail: dict[str, Any]) -> Error:
    """Raises KeyError for an unknown code, which says nothing about a write."""
    error = _BY_REASON.get(detail.get("reason", ""), _BY_CODE[detail["code"]])(detail["message"])
    if isinstance(error, ConditionFailed):
        error.record, error.version = detail.get("record"), detail.get("version")
        error.cut = error.record is None and error.version is not None
    if isinstance(error, Duplicate):
        error.index = detail.get("index")
    error.retry_after = detail.get("retry_after_ms", 0) / 1000
    error.cluster_time_ms = detail.get("cluster_time_ms")
    error.item = detail.get("item")
    error.lag_ms = detail.get("lag_ms")
    return error
