"""Takes a request to whichever node can answer it, and retries until a deadline."""

import random
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from contextvars import ContextVar
from typing import Any

from . import _json
from ._errors import (
    ConditionFailed,
    CursorExpired,
    Duplicate,
    Error,
    Forbidden,
    Invalid,
    NotCurrent,
    NotFound,
    OutcomeUnknown,
    Unauthenticated,
    Unavailable,
    from_reply,
)
from ._steps import Exchange, Pause, Response, Steps

# All tries of a write fall well within the ten minutes for which a shard can always answer them.
MAX_SECONDS = 180.0
# A frozen node may use up only this share of a call's time.
_SHARE_OF_ONE_TRY = 1 / 3
# A node gives up sooner than we do, so that its reason arrives in time.
_SHARE_OF_THE_NODE = 0.8
_CLUSTER_HEADER = "Ledgerline-Cluster"
_TIME_HEADER = "Ledgerline-Time"
_MAX_TIME_TRIES = 3
_OUT_OF_REACH = Unavailable.code, OutcomeUnknown.code
# A node refuses a call that it lacks as not_found, and only these words tell that from a missing record.
_UNKNOWN_PATH = "no such path"
_REPLACED = "another cluster has taken the place of this feed's; make a new client, and begin again with a snapshot"

# It has no state, so forked workers do not pause in step, and an application's seed is left alone.
_random = random.SystemRandom()

# The seconds that a call has used up before its first step. Its first clock takes them over.
time_spent: ContextVar[float] = ContextVar("time_spent", default=0.0)


class Backoff:
    """The time that a call has left, and its pauses between tries."""

    def __init__(self, timeout: float) -> None:
        self.timeout = min(timeout, MAX_SECONDS)
        self._deadline = time.monotonic() + self.timeout
        if spent := time_spent.get():
            self._deadline -= spent
            time_spent.set(0.0)
        self._pause = 0.005

    def without_end(self) -> "Backoff":
        """The timeout then only says how long a node may be silent."""
        self._deadline = float("inf")
        return self

    def left(self) -> float:
        return self._deadline - time.monotonic()

    def pause(self, at_least: float) -> Pause:
        self._pause = min(2 * self._pause, 0.2)
        return Pause(max(0, min(at_least + _random.uniform(self._pause / 2, self._pause), self.left())))


class Transport:
    def __init__(self, addresses: Sequence[str], api_key: str | None, cluster: str | None) -> None:
        self.cluster = cluster
        self._addresses = list(addresses)
        self._headers = {"Content-Type": "application/json"}
        if api_key:
            self._headers["Authorization"] = "Bearer " + api_key
        self._node = _random.randrange(len(addresses))
        self._strangers: set[str] = set()
        """The addresses whose last answer named another cluster."""

    def call(
        self, method: str, path: str, body: dict[str, object], clock: Backoff, *, writes: bool = False
    ) -> Steps[Any]:
        """A request that writes must have request ids. Its body is marked as a retry once a try may have arrived."""
        setback: Error = Unavailable("no time to try")
        # All tries must be one request, though the caller may change its record meanwhile.
        fixed = {name: _json.Encoded(_json.encode(value)) for name, value in body.items() if name != "retry"}
        while (left := clock.left()) > 0:
            node = self._node
            seconds = min(left, clock.timeout * _SHARE_OF_ONE_TRY)
            try:
                reply = yield from self._try(self._addresses[node], method, path, body | fixed, seconds, left)
                if any(r.get("error", {}).get("code") in _OUT_OF_REACH for r in reply.get("results", ())):
                    self._node = (node + 1) % len(self._addresses)  # It answers a batch though it may be cut off.
                return reply
            except OutcomeUnknown as error:
                setback = error
                if writes:
                    body["retry"] = True
            except (Unavailable, NotCurrent) as error:
                if isinstance(error, NotCurrent) and body.get("cursor") and not error.retry_after:
                    raise  # A row has moved behind the cursor, and no further try can bring it back.
                if left == float("inf") and self._strangers.issuperset(self._addresses):
                    raise CursorExpired(_REPLACED) from error
                setback = error
            except (Unauthenticated, Forbidden) as error:
                if not body.get("retry"):
                    raise
                setback = error  # It says nothing of the earlier tries.
                break
            self._node = (node + 1) % len(self._addresses)
            yield clock.pause(setback.retry_after)
        if body.get("retry"):
            raise in_doubt(setback, str(body["request_id"]) if "request_id" in body else None) from setback
        raise Unavailable(str(setback)) if isinstance(setback, OutcomeUnknown) else setback

    def turn_to_next_node(self) -> None:
        self._node = (self._node + 1) % len(self._addresses)

    def cluster_time_ns(self, seconds: float) -> Steps[int | None]:
        """Asks a few nodes in turn, each for so long at most."""
        for _ in self._addresses[:_MAX_TIME_TRIES]:
            node = self._node
            with suppress(Unavailable, OutcomeUnknown, ValueError):
                response: Response = yield self._exchange(
                    self._addresses[node], "GET", "/healthz", None, seconds, seconds
                )
                return int(response.header(_TIME_HEADER.lower()) or "") * 1_000_000
            self._node = (node + 1) % len(self._addresses)
        return None

    def _exchange(
        self, address: str, method: str, url: str, payload: bytes | None, seconds: float, left: float
    ) -> Exchange:
        headers = {**self._headers, _CLUSTER_HEADER: self.cluster} if self.cluster else self._headers
        return Exchange(address, method, url, headers, payload, seconds, time.monotonic() + left)

    def _try(
        self, address: str, method: str, path: str, body: Mapping[str, object], seconds: float, left: float
    ) -> Steps[Any]:
        url = f"/v1/{path}?timeout_ms={int(seconds * _SHARE_OF_THE_NODE * 1000) + 1}"
        response: Response = yield self._exchange(
            address, method, url, _json.encode(body).encode() if body else None, seconds, left
        )
        named = response.header(_CLUSTER_HEADER.lower())
        if named and self.cluster and named != self.cluster:
            self._strangers.add(address)
        else:
            self._strangers.discard(address)
        try:
            reply = _json.decode(response.body)
            refusal = None if response.status == 200 else from_reply(reply["error"])
        except (ValueError, KeyError, TypeError) as cause:
            raise OutcomeUnknown(f"no usable reply from {address}: {cause!r}") from cause
        if isinstance(refusal, NotFound) and str(refusal).startswith(_UNKNOWN_PATH):
            raise Invalid(f"the node at {address} does not know this call, and may need an upgrade: {refusal}")
        if not self.cluster and _is_from_a_table(path, reply):  # A cluster without tables may be a mistake.
            self.cluster = named
        if refusal:
            raise refusal
        return reply


def _is_from_a_table(path: str, reply: Any) -> bool:
    """A batch is answered though its table is missing, so that takes a result, or an error that is about a record."""
    errors = [result.get("error") for result in reply.get("results", [reply])]
    return path.startswith(("tables/", "transact")) and any(
        not error or type(from_reply(error)) in (NotFound, ConditionFailed, Duplicate) for error in errors
    )


def in_doubt(setback: Error, request_id: str | None) -> OutcomeUnknown:
    unknown = OutcomeUnknown(f"the write may or may not take effect: {setback}")
    unknown.request_id = request_id
    return unknown
