"""The little of HTTP/1.1 that both clients need, without any I/O.

http.client sends a request's headers and its body in two packets, and parses a reply as if it were an email.
That was most of a call's time: see journal/speed/http-cost.md.
"""

from collections.abc import Generator
from urllib.parse import urlsplit

from ._errors import Unavailable
from ._steps import Exchange, Response, T

READ_BYTES = 64 << 10
_MAX_HEAD_BYTES = 64 << 10

# It yields whenever it needs more bytes.
_Parsing = Generator[None, None, T]


def host_and_port(address: str, tls: bool) -> tuple[str, int]:
    place = urlsplit("//" + address)
    return place.hostname or "", place.port or (443 if tls else 80)


def request(step: Exchange) -> bytes:
    headers = {**step.headers, "Host": step.address, "Content-Length": str(len(step.payload or b""))}
    if any("\r" in value or "\n" in value for value in headers.values()):
        raise Unavailable("the address, the API key or the cluster has a line break")
    lines = [f"{step.method} {step.url} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items()), "", ""]
    return "\r\n".join(lines).encode("latin-1") + (step.payload or b"")


class ReplyParser:
    """Reads one reply."""

    def __init__(self) -> None:
        self.reusable = False
        """Once the reply is whole, this says whether its connection can carry another request."""
        self._unread = bytearray()
        self._ended = False
        self._parsing = self._reply()

    def feed(self, received: bytes) -> Response | None:
        """Returns the reply once it is whole. No bytes mean that the connection has ended.

        It raises EOFError if the reply is cut short, and ValueError if it is malformed.
        """
        self._unread += received
        self._ended = not received
        try:
            next(self._parsing)
        except StopIteration as end:
            response: Response = end.value
            return response
        if self._ended:
            raise EOFError("the connection has ended")
        return None

    def _reply(self) -> _Parsing[Response]:
        """A node always gives the length, but a proxy may not."""
        first, *lines = (yield from self._until(b"\r\n\r\n")).decode("latin-1").lower().split("\r\n")
        protocol, status, *_ = first.split()
        headers = {name: value.strip() for name, _, value in (line.partition(":") for line in lines)}
        if headers.get("transfer-encoding") == "chunked":
            body = yield from self._chunks()
        elif "content-length" in headers:
            body = yield from self._take(int(headers["content-length"]))
        else:
            while not self._ended:
                yield
            body = bytes(self._unread)
        stays_open = protocol == "http/1.1" and headers.get("connection") != "close"
        self.reusable = stays_open and not self._ended and not self._unread
        return Response(int(status), headers.get, body)

    def _chunks(self) -> _Parsing[bytes]:
        chunks = []
        while size := int((yield from self._until(b"\r\n")).partition(b";")[0], 16):
            chunks.append((yield from self._take(size)))
            yield from self._until(b"\r\n")
        while (yield from self._until(b"\r\n")):  # Trailers end at an empty line.
            pass
        return b"".join(chunks)

    def _until(self, end: bytes) -> _Parsing[bytes]:
        while (size := self._unread.find(end)) < 0:
            if len(self._unread) > _MAX_HEAD_BYTES:
                raise ValueError("the reply's headers are too long")
            yield
        return (yield from self._take(size + len(end)))[:size]

    def _take(self, size: int) -> _Parsing[bytes]:
        if size < 0:
            raise ValueError("the reply has a negative length")
        while len(self._unread) < size:
            yield
        taken = bytes(self._unread[:size])
        del self._unread[:size]
        return taken
