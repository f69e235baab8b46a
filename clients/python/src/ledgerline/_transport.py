"""Takes a request to whichever node can answer it, and retries until a deadline."""

import http.client
import random
import ssl
import time
from collections import deque
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Any

from . import _json
from ._errors import Error, Forbidden, NotCurrent, OutcomeUnknown, Unauthenticated, Unavailable, from_reply
from ._process import PerProcess

# All tries of a write fall well within the ten minutes for which a shard can always answer them.
_MAX_SECONDS = 180.0
# A frozen node may use up only this share of a call's time.
_SHARE_OF_ONE_TRY = 1 / 3
# A node gives up sooner than we do, so that its reason arrives in time.
_SHARE_OF_THE_NODE = 0.8
_MAX_IDLE_CONNECTIONS = 16
_CLUSTER_HEADER = "Ledgerline-Cluster"
_TIME_HEADER = "Ledgerline-Time"
_MAX_TIME_TRIES = 3

# It has no state, so forked workers do not pause in step, and an application's seed is left alone.
_random = random.SystemRandom()

_Idle = dict[str, deque[http.client.HTTPConnection]]


def _close_all(idle: _Idle) -> None:
    """Closing sends nothing while another process has the socket open, so a child may close its parent's."""
    for connections in idle.values():
        with suppress(IndexError):
            while True:
                connections.pop().close()


class Transport:
    """A connection has one user at a time, and is idle only once its last reply has been read whole."""

    def __init__(self, addresses: Sequence[str], tls: ssl.SSLContext | None, api_key: str | None, cluster: str | None) -> None:
        self.cluster = cluster
        self._addresses = list(addresses)
        self._tls = tls
        self._headers = {"Content-Type": "application/json"}
        if api_key:
            self._headers["Authorization"] = "Bearer " + api_key
        self._idle: PerProcess[_Idle] = PerProcess(lambda: {a: deque() for a in addresses}, _close_all)
        self._node = _random.randrange(len(addresses))

    def close(self) -> None:
        _close_all(self._idle.get())

    def call(self, method: str, path: str, body: Mapping[str, object], timeout: float, *, writes: bool = False) -> Any:
        """A request that writes must have a request_id, or be safe to repeat."""
        timeout = min(timeout, _MAX_SECONDS)
        deadline = time.monotonic() + timeout
        in_doubt = bool(body.get("retry"))
        setback: Error = Unavailable("no time to try")
        pause = 0.01
        while (left := deadline - time.monotonic()) > 0:
            node = self._node
            if in_doubt and "request_id" in body:
                body = {**body, "retry": True}
            try:
                return self._try(self._addresses[node], method, path, body, min(left, timeout * _SHARE_OF_ONE_TRY))
            except OutcomeUnknown as error:
                setback, in_doubt = error, writes
            except (Unavailable, NotCurrent) as error:
                setback = error
            except (Unauthenticated, Forbidden) as error:
                if not in_doubt:
                    raise
                setback = error  # It says nothing of the earlier tries.
                break
            self._node = (node + 1) % len(self._addresses)
            time.sleep(max(0, min(setback.retry_after + _random.uniform(pause / 2, pause), deadline - time.monotonic())))
            pause = min(2 * pause, 0.2)
        if in_doubt:
            unknown = OutcomeUnknown(f"the write may or may not take effect: {setback}")
            unknown.request_id = str(body["request_id"]) if "request_id" in body else None
            raise unknown from setback
        raise Unavailable(str(setback)) if isinstance(setback, OutcomeUnknown) else setback

    def turn_to_next_node(self) -> None:
        self._node = (self._node + 1) % len(self._addresses)

    def cluster_time_ns(self, seconds: float) -> int | None:
        """Asks a few nodes in turn, each for so long at most."""
        for _ in self._addresses[:_MAX_TIME_TRIES]:
            node = self._node
            with suppress(Unavailable, OutcomeUnknown, TypeError, ValueError):
                response, _body = self._exchange(self._addresses[node], "GET", "/healthz", None, seconds)
                return int(response.headers[_TIME_HEADER]) * 1_000_000
            self._node = (node + 1) % len(self._addresses)
        return None

    def _try(self, address: str, method: str, path: str, body: Mapping[str, object], seconds: float) -> Any:
        url = f"/v1/{path}?timeout_ms={int(seconds * _SHARE_OF_THE_NODE * 1000) + 1}"
        payload = _json.encode(body).encode() if body else None
        response, text = self._exchange(address, method, url, payload, seconds)
        try:
            reply = _json.decode(text)
            refusal = None if response.status == 200 else from_reply(reply["error"])
        except (ValueError, KeyError, TypeError) as cause:
            raise OutcomeUnknown(f"no usable reply from {address}: {cause!r}") from cause
        if refusal:
            raise refusal
        if not self.cluster and path.startswith("tables/"):  # A cluster without tables may be a mistake, and give way.
            self.cluster = response.getheader(_CLUSTER_HEADER)
        return reply

    def _exchange(
        self, address: str, method: str, url: str, payload: bytes | None, seconds: float
    ) -> tuple[http.client.HTTPResponse, bytes]:
        idle = self._idle.get()[address]
        connection = self._connect(address, idle, seconds)
        headers = {**self._headers, _CLUSTER_HEADER: self.cluster} if self.cluster else self._headers
        try:
            connection.request(method, url, payload, headers)
            response = connection.getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException, ValueError) as cause:
            connection.close()
            raise OutcomeUnknown(f"no usable reply from {address}: {cause!r}") from cause
        except BaseException:  # KeyboardInterrupt, or a worker's own timeout: the reply is still to come.
            connection.close()
            raise
        if connection.sock and len(idle) < _MAX_IDLE_CONNECTIONS:
            idle.append(connection)
        else:
            connection.close()
        return response, text

    def _connect(self, address: str, idle: deque[http.client.HTTPConnection], seconds: float) -> http.client.HTTPConnection:
        try:
            connection = idle.pop()
        except IndexError:
            if self._tls:
                connection = http.client.HTTPSConnection(address, timeout=seconds, context=self._tls)
            else:
                connection = http.client.HTTPConnection(address, timeout=seconds)
            try:
                connection.connect()
            except OSError as cause:
                raise Unavailable(f"cannot reach {address}: {cause}") from cause
        connection.sock.settimeout(seconds)
        return connection
