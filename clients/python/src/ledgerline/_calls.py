"""What both clients do for every call, as steps. docs/api.md says what each call means."""

from __future__ import annotations

import time
from collections.abc import Callable, Mapping, Sequence
from typing import Any
from urllib.parse import urlsplit

from ._errors import Error, Invalid, Unavailable
from ._steps import Pause, Steps, T
from ._transport import MAX_SECONDS, Backoff, Transport
from ._writes import request_id_at

POLL = Pause(0.2)
# The time that a refusal names may be forgotten, or clocks be set, before the next id gets there.
MAX_DRAWS = 5

_ALTER_SECONDS = 60.0
# A node may take this share of a call's time to tell the cluster's. A clock that is nearly right is the better guide.
_SHARE_FOR_THE_TIME = 0.1
_CLOCK_TOLERANCE_NS = 5 * 10**9


def _host_and_port(address: str, has_tls: bool) -> str:
    """Takes a URL too. Its scheme must agree with `tls`, so that no https:// address is ever called in the clear."""
    if "://" not in address:
        return address
    url = urlsplit(address)
    if url.scheme not in ("http", "https") or not url.hostname or "@" in url.netloc or url.path.strip("/") or url.query:
        raise ValueError("an address is host:port, or a URL with no more than that, such as http://localhost:7101")
    if url.scheme == "https" and not has_tls:
        raise ValueError(f"{address} needs the cluster's certificate: pass tls=ssl.create_default_context(cafile=...)")
    if url.scheme == "http" and has_tls:
        raise ValueError(f"{address} is not encrypted, but tls is given: write https://")
    return url.netloc if url.port else f"{url.netloc}:{443 if has_tls else 80}"


class ClientCalls:
    def __init__(
        self, addresses: Sequence[str], timeout: float, has_tls: bool, api_key: str | None, cluster: str | None
    ) -> None:
        if api_key and not has_tls:
            raise ValueError("an API key is sent only over TLS: pass tls=ssl.create_default_context(cafile=...)")
        for name, value in ("api_key", api_key), ("cluster", cluster):
            if value and not (value.isascii() and value.isprintable()):  # http.client would quote it in its exception.
                raise ValueError(f"{name} has a character that cannot be sent, such as the newline that ends a file")
        self.timeout = timeout
        self._clock_error_ns: int | None = None
        given = [addresses] if isinstance(addresses, str) else addresses
        self._transport = Transport([_host_and_port(address, has_tls) for address in given], api_key, cluster)

    @property
    def cluster(self) -> str | None:
        """The id of the only cluster that this client talks to.

        Unless given, it is that of the first table that answers.
        """
        return self._transport.cluster

    def _status(self) -> Steps[dict[str, Any]]:
        return self._read("GET", "status")

    def _read(self, method: str, path: str, **body: object) -> Steps[Any]:
        return (yield from self._transport.call(method, path, _given(body), Backoff(self.timeout)))

    def _read_at_length(self, method: str, path: str, **body: object) -> Steps[Any]:
        return (yield from self._transport.call(method, path, _given(body), self._long_clock()))

    def _long_clock(self) -> Backoff:
        """Is for the calls that take longer than those of data."""
        return Backoff(max(self.timeout, _ALTER_SECONDS))

    def _alter(self, method: str, path: str, **body: object) -> Steps[None]:
        """Changes the catalog.

        The id and the version keep a late try, or a call that was left in doubt and made again, from dropping
        what has since been given the name.
        """
        body = {**_given(body), "seen_version": (yield from self._catalog_version(self._long_clock()))}

        def send(request_id: str) -> Steps[Any]:
            sent = {**body, "request_id": request_id}
            return self._transport.call(method, path, sent, self._long_clock(), writes=True)

        yield from self._draw(send)

    def _catalog_version(self, clock: Backoff) -> Steps[int]:
        while clock.left() > 0:
            if version := (yield from self._transport.call("GET", "tables", {}, clock)).get("version"):
                return int(version)
            self._transport.turn_to_next_node()  # This one may be cut off.
            yield clock.pause(POLL.seconds)
        raise Unavailable("the catalog does not answer, so nothing was changed")

    def _draw(self, send: Callable[[str], Steps[T]]) -> Steps[T]:
        """Sends a request under a new id, and under another if the cluster names a better time for it."""
        yield from self._learn_time()
        request_id = self._new_id()
        for _ in range(MAX_DRAWS - 1):
            try:
                return (yield from send(request_id))
            except Invalid as error:
                if not (request_id := self._redraw(error)):
                    raise
        return (yield from send(request_id))

    def _learn_time(self) -> Steps[None]:
        """Asks once. Under an id from far ahead, a lost reply would leave the request in doubt."""
        if self._clock_error_ns is None:
            told_ns = yield from self._transport.cluster_time_ns(min(self.timeout, MAX_SECONDS) * _SHARE_FOR_THE_TIME)
            error_ns = time.time_ns() - told_ns if told_ns else 0
            # A cluster whose clocks are fast is not followed unasked.
            self._clock_error_ns = error_ns if error_ns > _CLOCK_TOLERANCE_NS else 0

    def _new_id(self) -> str:
        return request_id_at(time.time_ns() - (self._clock_error_ns or 0))

    def _redraw(self, error: Error) -> str:
        """Returns an id of the time that a refusal names, or "". After Invalid no try of the old id can take effect."""
        if not isinstance(error, Invalid) or error.cluster_time_ms is None:
            return ""
        told_ns = error.cluster_time_ms * 1_000_000
        self._clock_error_ns = time.time_ns() - told_ns
        return request_id_at(told_ns)


def _given(body: Mapping[str, object]) -> dict[str, object]:
    """Leaves out the options that are off, since a node of the last release refuses one that it does not know."""
    return {name: value for name, value in body.items() if value is not None and value is not False}
