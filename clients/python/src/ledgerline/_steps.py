"""What lets one text serve both clients.

Each call is written once, as a generator that yields what it needs done and does no I/O itself.
The blocking client does those steps with sockets and time.sleep, and the other with asyncio.
"""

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
