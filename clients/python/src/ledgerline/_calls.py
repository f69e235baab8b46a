"""Every call of both clients, as steps. docs/api.md says what each one means."""

from __future__ import annotations

import threading
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Literal
from urllib.parse import quote

from . import _json
from ._errors import Error, Forbidden, IndexNotReady, Invalid, OutcomeUnknown, Overloaded, Unauthenticated, Unavailable, from_reply
from ._process import PerProcess
from ._steps import Pause, Steps, T
from ._tokens import Positions
from ._transport import Backoff, Transport, in_doubt
from ._writes import Condition, Delete, Fields, Put, Update, Write, new_request_id, request_id_at, spell

Range = Mapping[Literal["gt", "gte", "lt", "lte"], Fields]

_ALTER_SECONDS = 60.0
_WATCH_SECONDS = 2.0
_PRUNE_EVERY, _PRUNE_SECONDS = 32, 0.5
_POLL = Pause(0.2)
# One request has at most so many gets or writes, and about so many bytes of them.
_BATCH, _BATCH_BYTES = 1000, 1 << 19


@dataclass(frozen=True)
class Written:
    version: int
    token: str
    record: dict[str, Any] | None = None
    """The new record, after an update."""
    old: dict[str, Any] | None = None
    """The record as it was, if that was asked for and there was one."""


@dataclass(frozen=True)
class Row:
    record: dict[str, Any]
    version: int | None = None
    """None if the record has only an index's fields."""


@dataclass(frozen=True)
class Page:
    rows: list[Row]
    cursor: str | None
    """None on the last page. With a filter, any other may be short or empty too."""
    lag_ms: int | None
    count: int | None = None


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


@dataclass(frozen=True)
class Changes:
    changes: list[Change]
    cursor: str
    """Goes on after these changes. Save it once they have been dealt with."""
    more: bool
    lag_ms: int
    in_snapshot: bool


class ClientCalls:
    def __init__(self, addresses: Sequence[str], timeout: float, has_tls: bool, api_key: str | None, cluster: str | None) -> None:
        if api_key and not has_tls:
            raise ValueError("an API key is sent only over TLS: pass tls=ssl.create_default_context(cafile=...)")
        self.timeout = timeout
        self._clock_error_ns = 0
        self._transport = Transport([addresses] if isinstance(addresses, str) else addresses, api_key, cluster)

    @property
    def cluster(self) -> str | None:
        """The id of the only cluster that this client talks to. Unless given, it is that of the first table that answers."""
        return self._transport.cluster

    def _status(self) -> Steps[dict[str, Any]]:
        return self._read("GET", "status")

    def _read(self, method: str, path: str, **body: object) -> Steps[Any]:
        return (yield from self._transport.call(method, path, _given(body), Backoff(self.timeout)))

    def _alter(self, method: str, path: str, **body: object) -> Steps[None]:
        body["request_id"] = new_request_id()  # So that a late try cannot drop what has since been given the name.
        yield from self._transport.call(method, path, _given(body), Backoff(max(self.timeout, _ALTER_SECONDS)), writes=True)

    def _new_id(self) -> str:
        return request_id_at(time.time_ns() - self._clock_error_ns)

    def _corrects_clock(self, write: Write, error: Error) -> bool:
        """Invalid means that no try has taken effect, or can. So the write may have another id, if we drew its first."""
        if write.request_id or not isinstance(error, Invalid) or error.cluster_time_ms is None:
            return False
        self._clock_error_ns = time.time_ns() - error.cluster_time_ms * 1_000_000
        return True


class Tokens:
    """Makes each query reflect the writes made through it before, or raise NotCurrent."""

    def __init__(self, token: str) -> None:
        self._lock = PerProcess(threading.Lock)
        self._positions = Positions()
        self.add(token)

    @property
    def token(self) -> str:
        """Stands for all of the session's writes, or is empty."""
        with self._lock.get():
            return self._positions.token()

    def add(self, token: str) -> None:
        """Makes the session's queries reflect a token's writes too."""
        with self._lock.get():
            self._positions.add(token)

    def _note(self, client: ClientCalls, token: str) -> Steps[None]:
        """Adds a write's token. Once in so many new shards, it forgets those that have been split or merged."""
        with self._lock.get():
            had = len(self._positions)
            self._positions.add(token)
            if len(self._positions) // _PRUNE_EVERY == had // _PRUNE_EVERY:
                return
        try:
            reply = yield from client._transport.call("POST", "tokens/obsolete", {"token": self.token}, Backoff(_PRUNE_SECONDS))
        except Error:
            return  # The write has succeeded, and a longer token does no harm.
        with self._lock.get():
            self._positions.remove(reply["token"])


class SourceCalls:
    """What tables and indexes share."""

    def __init__(self, client: ClientCalls, session: Tokens | None, path: str) -> None:
        self._client, self._session, self._path = client, session, path

    def _drop(self) -> Steps[None]:
        """Returns once no shard serves it. OutcomeUnknown names the shards that it waits for; it then ends unaided."""
        return self._client._alter("DELETE", self._path)

    def _status(self) -> Steps[dict[str, Any]]:
        return self._client._read("GET", self._path)

    def _reshard(self, shards: int) -> Steps[None]:
        """Starts to change its number of shards, and returns at once. It serves meanwhile."""
        return self._client._alter("POST", self._path + "/reshard", shards=shards)

    def _wait_until_resharded(self, timeout: float = float("inf")) -> Steps[None]:
        """Raises TimeoutError if the time is up. The resharding goes on."""
        deadline = time.monotonic() + timeout
        while (yield from self._status()).get("resharding"):
            if time.monotonic() >= deadline:
                raise TimeoutError("it is still being resharded")
            yield _POLL

    def _query(
        self,
        match: Fields,
        *,
        range: Range | None = None,
        prefix: Fields | None = None,
        filter: Condition = (),
        descending: bool = False,
        limit: int | None = None,
        cursor: str | None = None,
        after: Fields | None = None,
        tokens: Sequence[str] = (),
        full: bool = False,
        project: Sequence[str] | None = None,
        count: bool = False,
    ) -> Steps[Page]:
        """Returns one page. For example: range={"gte": {"created_at": 1000}}, filter=[("total", "gt", 10)]."""
        own = self._session.token if self._session else ""
        reply = yield from self._client._read(
            "POST",
            self._path + "/query",
            match=match,
            range=range,
            prefix=prefix,
            filter=spell(filter),
            order="desc" if descending else "asc",
            limit=limit,
            cursor=cursor,
            after=None if cursor else after,
            tokens=[token for token in (*tokens, own) if token],
            full=full,
            project=project,
            count=count,
        )
        return _page(reply)

    def _scan_page(
        self,
        *,
        filter: Condition = (),
        page_size: int | None = None,
        cursor: str | None = None,
        segment: int | None = None,
        segments: int | None = None,
        full: bool = False,
        project: Sequence[str] | None = None,
        count: bool = False,
    ) -> Steps[Page]:
        """Returns one page of all the rows, or of one of so many segments, which can be read side by side."""
        reply = yield from self._client._read(
            "POST",
            self._path + "/scan",
            filter=spell(filter),
            limit=page_size,
            cursor=cursor,
            segment=segment,
            segments=segments,
            full=full,
            project=project,
            count=count,
        )
        return _page(reply)

    def _any_page(self, match: Fields | None, options: Mapping[str, Any]) -> Steps[Page]:
        return self._scan_page(**options) if match is None else self._query(match, **options)

    def _count(self, /, match: Fields | None = None, **options: Any) -> Steps[int]:
        """Counts the rows in all pages of a query, or without a match of a scan. It takes their options."""
        total, options["count"] = 0, True
        while True:
            page = yield from self._any_page(match, options)
            total, options["cursor"] = total + (page.count or 0), page.cursor
            if not page.cursor:
                return total


@dataclass
class _Pending:
    """A write of a batch, until it has its last result."""

    write: Write
    text: str
    """Its body, which is never empty, without the closing brace."""
    id: str
    retry: bool
    result: Written | Error | None = None
    redrawn: bool = False


class TableCalls(SourceCalls):
    def __init__(self, client: ClientCalls, session: Tokens | None, name: str) -> None:
        super().__init__(client, session, "tables/" + quote(name, safe=""))

    def _index_path(self, name: str) -> str:
        return f"{self._path}/indexes/{quote(name, safe='')}"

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
        first = [{"name": name, **definition} for name, definition in (indexes or {}).items()]
        settings = {"partition": partition, "expires": expires, "indexes": first, "types": types, "labels": labels}
        changes = None if keep_changes is None else {"keep_s": keep_changes}
        return self._client._alter("PUT", self._path, key=key, shards=shards, replicas=replicas, changes=changes, **settings)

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
        """Returns one page of the change feed, or raises CursorExpired. Start and the segment count only without a cursor.

        If there is nothing new it waits for at most so many seconds, and for less than the client's timeout.
        """
        reply = yield from self._client._read(
            "POST",
            self._path + "/changes",
            cursor=cursor,
            start=start,
            segment=segment,
            segments=segments,
            limit=limit,
            wait_ms=int(wait * 1000),
            consumer=consumer,
        )
        changes = [Change(c["key"], c["version"], c["record"], c["old"], c["time_us"]) for c in reply["changes"]]
        return Changes(changes, reply["cursor"], reply["more"], reply["lag_ms"], reply["in_snapshot"])

    def _watch(self, cursor: str | None, last: Changes | None, options: Mapping[str, Any]) -> Steps[Changes]:
        """Returns the next page of a watch, however long an outage lasts."""
        while True:
            try:
                return (yield from self._changes(last.cursor if last else cursor, wait=_WATCH_SECONDS if last else 0, **options))
            except (Unavailable, Overloaded):
                yield _POLL

    def _get(self, key: Fields) -> Steps[Row]:
        """Raises NotFound if there is no such record."""
        return _row((yield from self._client._read("POST", self._path + "/get", key=key)))

    def _put(
        self,
        record: Fields,
        *,
        if_version: int | None = None,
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
        remove: Sequence[str] = (),
        *,
        add: Fields | None = None,
        discard: Fields | None = None,
        append: Mapping[str, Sequence[object]] | None = None,
        set_if_absent: Fields | None = None,
        compute: Fields | None = None,
        upsert: bool = False,
        if_version: int | None = None,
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
        if_version: int | None = None,
        condition: Condition | None = None,
        return_old: bool = False,
        return_on_failure: bool = False,
        request_id: str | None = None,
        retry: bool = False,
    ) -> Steps[Written]:
        return self._write(Delete(**_arguments(locals())))

    def _write(self, write: Write) -> Steps[Written]:
        client = self._client

        def send() -> Steps[Any]:
            body = {**write.body(), "request_id": write.request_id or client._new_id(), "retry": write.retry}
            return client._transport.call("POST", f"{self._path}/{write.op}", body, Backoff(client.timeout), writes=True)

        try:
            reply = yield from send()
        except Invalid as error:
            if not client._corrects_clock(write, error):
                raise
            reply = yield from send()
        if self._session:
            yield from self._session._note(client, reply["token"])
        return _written(reply)

    def _get_all(self, keys: Iterable[Fields]) -> Steps[list[Row | Error]]:
        """Returns a row or an error, such as NotFound, for each of any number of keys."""
        texts = [_json.Encoded(_json.encode(key)) for key in keys]
        results: dict[int, Row | Error] = {}
        for batch in _batches((i, len(text)) for i, text in enumerate(texts)):
            clock = Backoff(self._client.timeout)
            while batch:
                for i, reply in zip(batch, (yield from self._batch("batch_get", {"keys": [texts[i] for i in batch]}, len(batch), clock))):
                    results[i] = reply if isinstance(reply, Error) else _row(reply)
                left = [i for i in batch if isinstance(results[i], (Unavailable, Overloaded))]
                if len(left) < len(batch):  # A reply holds only so many large records, and the rest are no worse off.
                    clock = Backoff(self._client.timeout)
                else:
                    yield clock.pause(0)
                batch = left if clock.left() > 0 else []
        return [results[i] for i in range(len(texts))]

    def _write_all(self, writes: Iterable[Write]) -> Steps[list[Written | Error]]:
        """Returns a result or an error for each of any number of writes. It is no transaction, and has no order."""
        results: list[Written | Error] = []
        for batch in self._pending(writes):
            results += yield from self._settle(batch)
        return results

    def _load(self, records: Iterable[Fields]) -> Steps[int]:
        """Puts any number of records, in no order, and returns how many. It stops at the end of the batch that has the first error."""
        total = 0
        for batch in self._pending(map(Put, records)):
            errors = [result for result in (yield from self._settle(batch)) if isinstance(result, Error)]
            if errors:
                errors[0].args = (f"{errors[0]} (the first {total} records were written, and some of the next {len(batch)} may be)",)
                raise errors[0]
            total += len(batch)
        return total

    def _pending(self, writes: Iterable[Write]) -> Iterator[list[_Pending]]:
        encoded = (_Pending(w, _json.encode(w.body())[:-1], w.request_id or "", w.retry) for w in writes)
        return _batches((p, len(p.text)) for p in encoded)

    def _settle(self, batch: list[_Pending]) -> Steps[list[Written | Error]]:
        """Sends a batch, and then again whichever of its writes may yet succeed."""
        left, clock = batch, Backoff(self._client.timeout)
        while left:
            for p in left:
                p.id = p.id or self._client._new_id()
            # A new id does not go as a retry, for which a wrong clock would leave it in doubt.
            sent, held = [p for p in left if p.retry == left[0].retry], [p for p in left if p.retry != left[0].retry]
            texts = [_json.Encoded(f'{{"{p.write.op}":{p.text},"request_id":{_json.encode(p.id)}}}}}') for p in sent]
            body: dict[str, object] = {"writes": texts, "retry": sent[0].retry}
            replies = yield from self._batch("batch_write", body, len(sent), clock)
            again = [p for p, reply in zip(sent, replies) if self._take(p, reply, bool(body["retry"]))]
            left = held + again
            if again:
                yield clock.pause(max(p.result.retry_after if isinstance(p.result, Error) else 0 for p in again))
            if clock.left() <= 0:
                break
        unsent = Unavailable("no time to try")
        return [p.result or (in_doubt(unsent, p.id) if p.retry else unsent) for p in batch]

    def _take(self, p: _Pending, reply: Any, was_retry: bool) -> bool:
        """Notes the answer to one try, and says whether to send another."""
        if not isinstance(reply, Error):
            p.result, p.retry = _written(reply), True
            return "cut" in reply  # A retry brings the records that did not fit.
        if isinstance(p.result, Written):
            return isinstance(reply, OutcomeUnknown)
        if isinstance(reply, OutcomeUnknown) or was_retry and isinstance(reply, (Unauthenticated, Forbidden, Unavailable, Overloaded)):
            p.result, p.retry = in_doubt(reply, p.id), True
            return not isinstance(reply, (Unauthenticated, Forbidden))
        p.result = reply
        if not p.redrawn and self._client._corrects_clock(p.write, reply):
            p.id, p.retry, p.redrawn = "", False, True
            return True
        return isinstance(reply, (Unavailable, Overloaded))

    def _batch(self, op: str, body: dict[str, object], size: int, clock: Backoff) -> Steps[list[Any]]:
        """Returns a reply or an Error for each of a request's gets or writes, even if it fails as a whole."""
        try:
            reply = yield from self._client._transport.call("POST", f"{self._path}/{op}", body, clock, writes="writes" in body)
        except Error as error:
            return [error] * size
        if self._session:
            yield from self._session._note(self._client, reply.get("token", ""))
        return [from_reply(result["error"]) if "error" in result else result for result in reply["results"]]


class IndexCalls(SourceCalls):
    def _create(
        self,
        partition: Sequence[str],
        *,
        sort: Sequence[str] = (),
        where: Fields | None = None,
        include: Sequence[str] = (),
        include_all: bool = False,
        unique: bool = False,
        case_insensitive: bool = False,
        types: Sequence[Fields] | None = None,
        shards: int | None = None,
    ) -> Steps[None]:
        """Starts the build, and returns at once."""
        return self._client._alter(
            "PUT",
            self._path,
            partition=partition,
            sort=sort,
            where=where,
            include=include,
            include_all=include_all,
            unique=unique,
            case_insensitive=case_insensitive,
            types=types,
            shards=shards,
        )

    def _wait_until_ready(self, timeout: float = float("inf")) -> Steps[None]:
        """Raises IndexNotReady if the time is up, or with the records at fault if the build fails."""
        deadline = time.monotonic() + timeout
        while (status := (yield from self._status()))["state"] != "ready":
            if status["state"] == "failed" or time.monotonic() >= deadline:
                error = IndexNotReady(status.get("failure", "the index is still being built"))
                error.duplicates = status.get("duplicates", ())
                error.unindexable = status.get("unindexable", ())
                raise error
            yield _POLL

    def _lookup(self, match: Fields) -> Steps[Row | None]:
        """Returns the whole record that has a value of a unique index, if any has."""
        return next(iter((yield from self._query(match, limit=1, full=True)).rows), None)


def _batches(sized: Iterable[tuple[T, int]]) -> Iterator[list[T]]:
    batch: list[T] = []
    total = 0
    for item, size in sized:
        batch.append(item)
        total += size
        if len(batch) == _BATCH or total >= _BATCH_BYTES:
            yield batch
            batch, total = [], 0
    if batch:
        yield batch


def _arguments(of_method: Mapping[str, Any]) -> dict[str, Any]:
    return {name: value for name, value in of_method.items() if name != "self"}


def _given(body: Mapping[str, object]) -> dict[str, object]:
    return {name: value for name, value in body.items() if value is not None}


def _written(reply: Mapping[str, Any]) -> Written:
    return Written(reply["version"], reply["token"], reply.get("record"), reply.get("old"))


def _row(reply: Mapping[str, Any]) -> Row:
    return Row(reply["record"], reply.get("version"))


def _page(reply: Mapping[str, Any]) -> Page:
    return Page([_row(row) for row in reply["rows"]], reply.get("cursor"), reply.get("lag_ms"), reply.get("count"))
