"""Waits on asyncio's streams that end in time.

None uses asyncio.wait_for. Before Python 3.12, that drops a cancellation which comes just as its wait ends.
"""

from __future__ import annotations

import asyncio
import ssl

from . import _http
from ._steps import Exchange, Response

Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter]


async def connect(host: str, port: int, tls: ssl.SSLContext | None, seconds: float) -> Connection:
    opening = asyncio.create_task(asyncio.open_connection(host, port, ssl=tls))
    try:
        await asyncio.wait([opening], timeout=seconds)
        if not opening.done():
            raise TimeoutError("timed out")
    except BaseException:
        opening.cancel()
        opening.add_done_callback(_discard)
        raise
    return opening.result()


def _discard(opening: asyncio.Task[Connection]) -> None:
    if not opening.cancelled() and not opening.exception():
        _, writer = opening.result()
        writer.transport.abort()


async def response(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, step: Exchange) -> tuple[Response, bool]:
    """Reads the reply to a request that has been written. Also says whether the connection can be used again."""
    loop, parser = asyncio.get_running_loop(), _http.ReplyParser()
    alarm: asyncio.TimerHandle

    def unsent() -> int:
        return 0 if writer.is_closing() else writer.transport.get_write_buffer_size()

    def set_alarm() -> asyncio.TimerHandle:
        return loop.call_later(step.patience(), wake, unsent())

    def wake(unsent_before: int) -> None:
        nonlocal alarm
        try:
            if unsent() == unsent_before:
                raise TimeoutError("timed out")
            alarm = set_alarm()
        except TimeoutError as error:
            reader.set_exception(error)

    while True:
        alarm = set_alarm()
        try:
            received = await reader.read(_http.READ_BYTES)
        finally:
            alarm.cancel()
        if (reply := parser.feed(received)) is not None:
            return reply, parser.reusable and not reader.exception()
