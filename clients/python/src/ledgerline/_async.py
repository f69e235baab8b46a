"""The client for asyncio. It only carries out the steps of each call: see _steps.py."""

from __future__ import annotations

import asyncio
import functools
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Sequence
from typing import Any, Concatenate, ParamSpec, cast

from . import _http, _streams
from ._calls import ClientCalls
from ._copies import copied
from ._errors import Error, NotCurrent, OutcomeUnknown, Unavailable
from ._results import Changes, Row, Written
from ._session import Tokens
from ._source import IndexCalls, SourceCalls
from ._steps import Exchange, Pause, Response, Steps, T
from ._table import TableCalls
from ._transactions import transact, transact_get
from ._transport import time_spent
from ._trust import TLS, Trust
from ._writes import Fields, Write

P = ParamSpec("P")

# Further calls wait for their turn, so that a gather of thousands does not take as many of a node's connections.
_MAX_CONNECTIONS = 128
# A call ends in one of these only when its time is up.
_TIMED_OUT = Unavailable, OutcomeUnknown, NotCurrent


class AsyncClient(ClientCalls):
    """Is Client with its calls to be awaited.

    It belongs to one event loop. A write that is cancelled may or may not take effect.
    """

    def __init__(
        self,
        addresses: str | Sequence[str],
        *,
        timeout: float = 5.0,
        # tls encrypts, and lets the caller show credentials. The gain was not measured. It is off since a cluster
        # without certificates speaks no TLS. Turn it on whenever the nodes have --certs. See journal/cluster/access.md.
        tls: TLS | None = None,
        api_key: str | None = None,
        cluster: str | None = None,
    ) -> None:
        super().__init__(addresses, timeout, tls is not None, api_key, cluster)
        self._trust = Trust(tls)
        self._tls = self._trust.context
        # A connection has one user at a time, and is idle only once its last reply has been read whole.
        self._idle: dict[str, list[_streams.Connection]] = {}
        self._turns = asyncio.Semaphore(_MAX_CONNECTIONS)
        self._timed_out_at = float("-inf")

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        for connections in self._idle.values():
            _close(connections)
        await asyncio.sleep(0)  # The loop closes the sockets.

    def table(self, name: str) -> AsyncTable:
        return AsyncTable(self, None, name)

    def session(self, token: str = "") -> AsyncSession:
        """Returns a new session, or takes up the one that had this token."""
        return AsyncSession(self, token)

    async def status(self) -> dict[str, Any]:
        return await self._run(self._status())

    async def transact(
        self, parts: Iterable[tuple[str, Write]], *, request_id: str | None = None, retry: bool = False
    ) -> list[Written | None]:
        """Makes all of up to 100 writes and checks at one instant, or none. Each comes with the name of its table.

        It returns a result for each, which for a Check is None. An error's item says which part has caused it.
        """
        return await self._run(transact(self, None, copied(list(parts)), request_id, retry))

    async def transact_get(self, keys: Iterable[tuple[str, Fields]]) -> list[Row | None]:
        """Reads up to 100 records at one instant, each by its table's name and its key. One that is absent is None."""
        return await self._run(transact_get(self, copied(list(keys))))

    async def _run(self, steps: Steps[T]) -> T:
        """The wait for a turn counts against a call's time only if a call ahead of it has run out of its own.

        So a gather of any size is served by a healthy cluster, and no line builds up in an outage.
        """
        arrived = time.monotonic()
        async with self._turns:
            time_spent.set(time.monotonic() - arrived if self._timed_out_at >= arrived else 0.0)
            try:
                result = await self._take(steps)
            except _TIMED_OUT:
                self._timed_out_at = time.monotonic()
                raise
            finally:
                time_spent.set(0.0)
            if isinstance(result, list) and any(isinstance(item, _TIMED_OUT) for item in result):
                self._timed_out_at = time.monotonic()
            return result

    async def _take(self, steps: Steps[T]) -> T:
        try:
            step = next(steps)
            while True:
                try:
                    outcome = await self._do(step)
                except Error as error:
                    step = steps.throw(error)
                else:
                    step = steps.send(outcome)
        except StopIteration as end:
            return cast(T, end.value)

    async def _do(self, step: Exchange | Pause) -> Response | None:
        if isinstance(step, Pause):
            await asyncio.sleep(step.seconds)
            return None
        idle = self._idle.setdefault(step.address, [])
        reader, writer = await self._connect(step, idle)
        try:
            writer.write(_http.request(step))
            response, reusable = await _streams.response(reader, writer, step)
        except (OSError, EOFError, ValueError) as cause:
            writer.transport.abort()
            _close(idle)  # The node has probably closed those too, and to try each would use up the call's time.
            raise OutcomeUnknown(f"no usable reply from {step.address}: {cause!r}") from cause
        except BaseException:  # It was cancelled, and the reply is still to come.
            writer.transport.abort()
            raise
        if reusable:
            idle.append((reader, writer))
        else:
            writer.transport.abort()
        return response

    async def _connect(self, step: Exchange, idle: list[_streams.Connection]) -> _streams.Connection:
        while idle:
            if not self._closes_as_revoked(connection := idle.pop()):
                return connection
        host, port = _http.host_and_port(step.address, self._tls is not None)
        try:
            connection = await _streams.connect(host, port, self._tls, step.seconds)
        except OSError as cause:
            raise Unavailable(f"cannot reach {step.address}: {cause!r}") from cause
        if self._closes_as_revoked(connection):
            raise Unavailable(f"the certificate of {step.address} has been revoked")
        return connection

    def _closes_as_revoked(self, connection: _streams.Connection) -> bool:
        _, writer = connection
        if refused := not writer.is_closing() and self._trust.refuses(writer.get_extra_info("ssl_object")):
            writer.transport.abort()
        return refused


def _close(connections: list[_streams.Connection]) -> None:
    while connections:
        _, writer = connections.pop()
        writer.transport.abort()


def _awaited(
    call: Callable[Concatenate[Any, P], Steps[T]],
) -> Callable[Concatenate[_Source, P], Coroutine[Any, Any, T]]:
    @functools.wraps(call)
    async def method(self: _Source, /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await self._client._run(call(self, *copied(args), **copied(kwargs)))

    return method


class AsyncSession(Tokens):
    def __init__(self, client: AsyncClient, token: str) -> None:
        super().__init__(token)
        self._client = client

    def table(self, name: str) -> AsyncTable:
        return AsyncTable(self._client, self, name)

    async def transact(
        self, parts: Iterable[tuple[str, Write]], *, request_id: str | None = None, retry: bool = False
    ) -> list[Written | None]:
        """Is the client's transact, after which the session's queries reflect the whole transaction."""
        return await self._client._run(transact(self._client, self, copied(list(parts)), request_id, retry))


class _Source(SourceCalls):
    _client: AsyncClient

    drop = _awaited(SourceCalls._drop)
    status = _awaited(SourceCalls._status)
    reshard = _awaited(SourceCalls._reshard)
    wait_until_resharded = _awaited(SourceCalls._wait_until_resharded)
    query = _awaited(SourceCalls._query)
    scan_page = _awaited(SourceCalls._scan_page)
    count = _awaited(SourceCalls._count)
    totals = _awaited(SourceCalls._totals)

    def rows(self, match: Fields, **options: Any) -> AsyncIterator[Row]:
        """Yields the rows of every page. It takes the options of query, where limit is the size of a page."""
        return self._rows(match, options)

    def scan(self, **options: Any) -> AsyncIterator[Row]:
        """Yields the rows of every page. It takes the options of scan_page."""
        return self._rows(None, options)

    async def _rows(self, match: Fields | None, options: dict[str, Any]) -> AsyncIterator[Row]:
        match, options = copied((match, options))
        while True:
            page = await self._client._run(self._any_page(match, options))
            for row in page.rows:
                yield row
            if not page.cursor:
                return
            options["cursor"] = page.cursor


class AsyncTable(_Source, TableCalls):
    create = _awaited(TableCalls._create)
    expire_by = _awaited(TableCalls._expire_by)
    label = _awaited(TableCalls._label)
    get = _awaited(TableCalls._get)
    put = _awaited(TableCalls._put)
    update = _awaited(TableCalls._update)
    delete = _awaited(TableCalls._delete)
    get_all = _awaited(TableCalls._get_all)
    write_all = _awaited(TableCalls._write_all)
    load = _awaited(TableCalls._load)
    keep_changes = _awaited(TableCalls._keep_changes)
    changes = _awaited(TableCalls._changes)

    async def watch(self, cursor: str | None = None, **options: Any) -> AsyncIterator[Changes]:
        """Yields pages as changes commit, for ever, and waits through outages. It takes the options of changes.

        The first page comes at once. An empty one comes every few seconds, since a cursor that is not renewed expires.
        """
        page = None
        while True:
            page = await self._client._run(self._watch(cursor, page, options))
            yield page

    def index(self, name: str) -> AsyncIndex:
        return AsyncIndex(self._client, self._session, self._index_path(name))


class AsyncIndex(_Source, IndexCalls):
    create = _awaited(IndexCalls._create)
    sample = _awaited(IndexCalls._sample)
    wait_until_ready = _awaited(IndexCalls._wait_until_ready)
    lookup = _awaited(IndexCalls._lookup)
    duplicates = _awaited(IndexCalls._duplicates)
