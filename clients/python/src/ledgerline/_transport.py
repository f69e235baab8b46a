"""Takes a request to whichever node can answer it, and retries until a deadline."""

import http.client
import random
import ssl
import time
from collections import deque
from collections.abc import Mapping, Sequence
from typing import Any

from . import _json
from ._errors import Error, NotCurrent, OutcomeUnknown, Unavailable, from_reply

# All tries of a write fall well within the ten minutes for which its result is kept.
_MAX_SECONDS = 180.0
# A frozen node may use up only this share of a call's time.
_SHARE_OF_ONE_TRY = 1 / 3
# A node gives up sooner than we do, so that its reason arrives in time.
_SHARE_OF_THE_NODE = 0.8
_MAX_IDLE_CONNECTIONS = 16


class Transport:
    def __init__(self, addresses: Sequence[str], tls: ssl.SSLContext | None, api_key: str | None) -> None:
        self._addresses = list(addresses)
        self._tls = tls
        self._headers = {"Content-Type": "application/json"}
        if api_key:
            self._headers["Authorization"] = "Bearer " + api_key
        self._idle: dict[str, deque[http.client.HTTPConnection]] = {a: deque() for a in addresses}
        self._node = random.randrange(len(addresses))

    def close(self) -> None:
        for idle in self._idle.values():
            while idle:
                idle.pop().close()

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
            self._node = (node + 1) % len(self._addresses)
            time.sleep(max(0, min(setback.retry_after + random.uniform(pause / 2, pause), deadline - time.monotonic())))
            pause = min(2 * pause, 0.2)
        if in_doubt:
            unknown = OutcomeUnknown(f"the write may or may not take effect: {setback}")
            unknown.request_id = str(body["request_id"]) if "request_id" in body else None
            raise unknown from setback
        raise Unavailable(str(setback)) if isinstance(setback, OutcomeUnknown) else setback

    def _try(self, address: str, method: str, path: str, body: Mapping[str, object], seconds: float) -> Any:
        url = f"/v1/{path}?timeout_ms={int(seconds * _SHARE_OF_THE_NODE * 1000) + 1}"
        payload = _json.encode(body).encode() if body else None
        connection = self._connect(address, seconds)
        try:
            connection.request(method, url, payload, self._headers)
            response = connection.getresponse()
            reply = _json.decode(response.read())
            refusal = None if response.status == 200 else from_reply(reply["error"])
        except (OSError, http.client.HTTPException, ValueError, KeyError, TypeError) as cause:
            connection.close()
            raise OutcomeUnknown(f"no usable reply from {address}: {cause!r}") from cause
        if connection.sock and len(self._idle[address]) < _MAX_IDLE_CONNECTIONS:
            self._idle[address].append(connection)
        else:
            connection.close()
        if refusal:
            raise refusal
        return reply

    def _connect(self, address: str, seconds: float) -> http.client.HTTPConnection:
        try:
            connection = self._idle[address].pop()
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
