"""The calls of a table, as steps."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from typing import Any, Literal
from urllib.parse import quote

from ._batches import BatchCalls
from ._calls import POLL, ClientCalls
from ._errors import Overloaded, Unavailable
from ._results import Change, Changes, Row, Written, row_of, written_of
from ._session import Tokens
from ._steps import Steps
from ._transport import Backoff
from ._writes import ANY_VERSION, Condition, Delete, Fields, IfVersion, Put, Update, Write

_WATCH_SECONDS = 2.0


class TableCalls(BatchCalls):
    def __init__(self, client: ClientCalls, session: Tokens | None, name: str) -> None:
        super().__init__(client, session, "tables/" + quote(name, safe=""))

    def _index_path(self, name: str) -> str:
        return f"{self._path}/indexes/{quote(name, safe='')}"

    # Five replicas serve while two nodes are away, and three while one is. What that gains in uptime was not
    # measured. Five are not the default since they need five nodes, and took a fifth to a third more CPU. Ask for
    # them if a node may fail while another restarts. See journal/cluster/five-replicas.md.
    def _create(
        self,
        key: Sequence[str],
        *,
        partition: Sequence[str] | None = None,
        expires: str | None = None,
        indexes: Mapping[str, Fields] | None = None,
        types: Sequence[Fields] | None = None,
        labels: Mapping[str, str] | None = None,
        keep_changes: int | None = None,
        shards: int | None = None,
        replicas: int | None = None,
    ) -> Steps[None]:
        """Returns once the table serves. It may exist already, if it is alike. Replicas is 3 or 5.

        Records that share the partition, which is the first fields of the key, lie together and can be queried.
        Indexes has definitions by name, as Index.create takes them. One with "local": True can be made only here.
        With keep_changes it has a change feed, which keeps changes for so many seconds.
        """
        first = [{"name": name, **definition} for name, definition in (indexes or {}).items()] or None
        settings = {"partition": partition, "expires": expires, "indexes": first, "types": types, "labels": labels}
        changes = None if keep_changes is None else {"keep_s": keep_changes}
        return self._client._alter(
            "PUT", self._path, key=key, shards=shards, replicas=replicas, changes=changes, **settings
        )

    def _expire_by(self, field: str | None) -> Steps[None]:
        """Has each record deleted soon after the time in a field, which is a number such as time.time() + 3600."""
        return self._client._alter("POST", self._path + "/expiry", field=field)

    def _label(self, set: Mapping[str, str] | None = None, remove: Sequence[str] = ()) -> Steps[None]:
        return self._client._alter("POST", self._path + "/labels", set=set, remove=remove)

    def _keep_changes(self, seconds: int | None, *, max_shard_bytes: int | None = None) -> Steps[None]:
        """Gives the table a change feed, changes what that keeps, or with None ends it."""
        if seconds is None:
            return self._client._alter("DELETE", self._path + "/changes")
        return self._client._alter("PUT", self._path + "/changes", keep_s=seconds, max_shard_bytes=max_shard_bytes)

    def _changes(
        self,
        cursor: str | None = None,
        *,
        start: Literal["oldest", "now", "snapshot"] = "oldest",
        segment: int | None = None,
        segments: int | None = None,
        limit: int | None = None,
        wait: float = 0,
        consumer: str | None = None,
    ) -> Steps[Changes]:
        """Returns one page of the change feed, or raises CursorExpired.

        Start and the segment count only without a cursor.

        If there is nothing new it waits for at most so many seconds, and for less than the client's timeout.
        """
        options = {"start": start, "segment": segment, "segments": segments, "limit": limit, "consumer": consumer}
        return (yield from self._page_of_changes(Backoff(self._client.timeout), cursor, wait, options))

    def _page_of_changes(
        self, clock: Backoff, cursor: str | None, wait: float, options: Mapping[str, Any]
    ) -> Steps[Changes]:
        body = {"start": "oldest", **options, "cursor": cursor, "wait_ms": int(wait * 1000)}
        given = {name: value for name, value in body.items() if value is not None}
        reply = yield from self._client._transport.call("POST", self._path + "/changes", given, clock)
        changes = [
            Change(c["key"], c["version"], c["record"], c["old"], c["time_us"], c.get("transaction"))
            for c in reply["changes"]
        ]
        return Changes(changes, reply["cursor"], reply["more"], reply["lag_ms"], reply["in_snapshot"])

    def _watch(self, cursor: str | None, last: Changes | None, options: Mapping[str, Any]) -> Steps[Changes]:
        """Returns the next page of a watch, however long an outage lasts, or a slow link takes over it."""
        cursor, wait = (last.cursor, _WATCH_SECONDS) if last else (cursor, 0)
        while True:
            try:
                clock = Backoff(self._client.timeout).without_end()
                return (yield from self._page_of_changes(clock, cursor, wait, options))
            except (Unavailable, Overloaded):
                yield POLL

    def _get(self, key: Fields) -> Steps[Row]:
        """Raises NotFound if there is no such record."""
        return row_of((yield from self._client._read("POST", self._path + "/get", key=key)))

    # Write says what the options of put, update and delete do, and when to give them.
    def _put(
        self,
        record: Fields,
        *,
        if_version: IfVersion = ANY_VERSION,
        if_absent: bool = False,
        condition: Condition | None = None,
        return_old: bool = False,
        return_on_failure: bool = False,
        request_id: str | None = None,
        retry: bool = False,
    ) -> Steps[Written]:
        return self._write(Put(**_arguments(locals())))

    def _update(
        self,
        key: Fields,
        set: Fields | None = None,
        remove: Sequence[str | Sequence[str | int]] = (),
        *,
        add: Fields | None = None,
        discard: Fields | None = None,
        append: Mapping[str, Sequence[object]] | None = None,
        set_if_absent: Fields | None = None,
        compute: Fields | None = None,
        upsert: bool = False,
        if_version: IfVersion = ANY_VERSION,
        if_absent: bool = False,
        condition: Condition | None = None,
        return_old: bool = False,
        return_on_failure: bool = False,
        request_id: str | None = None,
        retry: bool = False,
    ) -> Steps[Written]:
        return self._write(Update(**_arguments(locals())))

    def _delete(
        self,
        key: Fields,
        *,
        if_version: IfVersion = ANY_VERSION,
        condition: Condition | None = None,
        return_old: bool = False,
        return_on_failure: bool = False,
        request_id: str | None = None,
        retry: bool = False,
    ) -> Steps[Written]:
        return self._write(Delete(**_arguments(locals())))

    def _write(self, write: Write) -> Steps[Written]:
        client, body = self._client, write.body()
        if self._session and not write.retry:  # To refuse a retry here would deny its earlier tries.
            yield from self._session._check_cluster(client, self._path)

        def send(request_id: str) -> Steps[Any]:
            path, sent = f"{self._path}/{write.op}", {**body, "request_id": request_id, "retry": write.retry}
            reply = yield from client._transport.call("POST", path, sent, Backoff(client.timeout), writes=True)
            if self._session:
                self._session._note(reply["token"], request_id)
            return reply

        reply = yield from (send(write.request_id) if write.request_id else client._draw(send))
        return written_of(reply)


def _arguments(of_method: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in of_method.items() if name != "self"}
