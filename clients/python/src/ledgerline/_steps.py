"""What lets one text serve both clients.

Each call is written once, as a generator that yields what it needs done and does no I/O itself.
The blocking client does those steps with sockets and time.sleep, and the other with asyncio.
"""

import time
from collections.abc import Callable, Generator, Mapping
from dataclasses import dataclass
from typing import Any, TypeVar

T = TypeVar("T")


@dataclass(frozen=True)
class Exchange:
    """Is answered with a Response.

    Unavailable is thrown in if nothing was sent, and OutcomeUnknown if the reply was lost.
    """

    address: str
    method: str
    url: str
    headers: Mapping[str, str]
    payload: bytes | None
    seconds: float
    """How long the node may neither take nor send a byte. A slow link is no reason to try another node."""
    deadline: float
    """When the call's time is up, by time.monotonic."""

    def patience(self) -> float:
        """Returns how long to wait for the next bytes, or raises TimeoutError."""
        if (left := self.deadline - time.monotonic()) <= 0:
            raise TimeoutError("timed out")
        return min(self.seconds, left)


@dataclass(frozen=True)
class Response:
    status: int
    header: Callable[[str], str | None]
    """Looks one up by its name in lower case."""
    body: bytes


@dataclass(frozen=True)
class Pause:
    seconds: float


Steps = Generator[Exchange | Pause, Any, T]
