"""A client for Ledgerline, the sharded record store with global indexes."""

from ._client import Client, Index, Page, Row, Session, Table, Written, new_request_id
from ._errors import (
    ConditionFailed,
    Duplicate,
    Error,
    Forbidden,
    IndexNotReady,
    Invalid,
    NotCurrent,
    NotFound,
    OutcomeUnknown,
    Overloaded,
    Unauthenticated,
    Unavailable,
)
from ._tokens import merge_tokens

__all__ = [
    "Client",
    "ConditionFailed",
    "Duplicate",
    "Error",
    "Forbidden",
    "Index",
    "IndexNotReady",
    "Invalid",
    "NotCurrent",
    "NotFound",
    "OutcomeUnknown",
    "Overloaded",
    "Page",
    "Row",
    "Session",
    "Table",
    "Unauthenticated",
    "Unavailable",
    "Written",
    "merge_tokens",
    "new_request_id",
]
