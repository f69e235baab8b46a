"""A client for Ledgerline, the sharded record store with global indexes."""

from ._async import AsyncClient, AsyncIndex, AsyncSession, AsyncTable
from ._client import Client, Index, Session, Table
from ._errors import (
    ConditionFailed,
    CursorExpired,
    Duplicate,
    Error,
    Forbidden,
    IndexNotReady,
    Invalid,
    NoIndex,
    NoTable,
    NotCurrent,
    NotFound,
    OutcomeUnknown,
    Overloaded,
    Unauthenticated,
    Unavailable,
)
from ._json import StoredSet
from ._results import Change, Changes, Page, Row, Totals, Written
from ._tokens import merge_tokens
from ._writes import ANY_VERSION, Check, Delete, Put, Update, Write, new_request_id

__all__ = [
    "ANY_VERSION",
    "AsyncClient",
    "AsyncIndex",
    "AsyncSession",
    "AsyncTable",
    "Change",
    "Changes",
    "Check",
    "Client",
    "ConditionFailed",
    "CursorExpired",
    "Delete",
    "Duplicate",
    "Error",
    "Forbidden",
    "Index",
    "IndexNotReady",
    "Invalid",
    "NoIndex",
    "NoTable",
    "NotCurrent",
    "NotFound",
    "OutcomeUnknown",
    "Overloaded",
    "Page",
    "Put",
    "Row",
    "Session",
    "StoredSet",
    "Table",
    "Totals",
    "Unauthenticated",
    "Unavailable",
    "Update",
    "Write",
    "Written",
    "merge_tokens",
    "new_request_id",
]
