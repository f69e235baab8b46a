"""Transactions, as steps."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import replace
from typing import Any
from urllib.parse import quote

from ._calls import ClientCalls
from ._results import Row, Written, row_of, written_of
from ._session import Tokens
from ._steps import Steps
from ._transport import Backoff
from ._writes import Fields, Write


def transact(
    client: ClientCalls, session: Tokens | None, parts: Iterable[tuple[str, Write]], request_id: str | None, retry: bool
) -> Steps[list[Written | None]]:
    parts = list(parts)
    if retry and not request_id:
        raise ValueError("retry needs the request_id of the earlier try")
    if any(write.request_id for _, write in parts):
        raise ValueError("request_id belongs to the whole transaction, and not to a part")
    writes = [{"table": table, write.op: write.body()} for table, write in parts]
    if session and parts and not retry:  # To refuse a retry here would deny its earlier tries.
        yield from session._check_cluster(client, "tables/" + quote(parts[0][0], safe=""))

    def send(request_id: str) -> Steps[Any]:
        body = {"writes": writes, "request_id": request_id, "retry": retry}
        reply = yield from client._transport.call("POST", "transact", body, Backoff(client.timeout), writes=True)
        if session:
            for token in reply["tokens"].values():
                session._note(token, request_id)
        return reply

    reply = yield from (send(request_id) if request_id else client._draw(send))
    results = [written_of(result) if result else None for result in reply["results"]]
    if reply.get("cut"):
        _mark_cut(results, [write for _, write in parts])
    return results


def _mark_cut(results: list[Written | None], writes: list[Write]) -> None:
    """Marks the results that asked for a record, and follow the last that has one."""
    for i, result in reversed(list(enumerate(results))):
        if result and (result.record or result.old):
            break
        if result and (writes[i].return_old or writes[i].op == "update"):
            results[i] = replace(result, cut=True)


def transact_get(client: ClientCalls, keys: Iterable[tuple[str, Fields]]) -> Steps[list[Row | None]]:
    reply = yield from client._read("POST", "transact_get", gets=[{"table": table, "key": key} for table, key in keys])
    return [None if "error" in result else row_of(result) for result in reply["results"]]
