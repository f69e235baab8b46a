"""Gets and writes of any number of records, a request at a time, as steps."""

from __future__ import annotations

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import Any

from . import _json
from ._calls import MAX_DRAWS
from ._errors import Error, Forbidden, Invalid, OutcomeUnknown, Overloaded, Unauthenticated, Unavailable, from_reply
from ._results import Row, Written, row_of, written_of
from ._source import SourceCalls
from ._steps import Steps, T
from ._transport import Backoff, in_doubt
from ._writes import Fields, Put, Write

# One request has at most so many gets or writes, and about so many bytes of them.
_BATCH, _BATCH_BYTES = 1000, 1 << 19


@dataclass
class _Pending:
    """A write of a batch, until it has its last result."""

    write: Write
    text: str
    """Its body, which is never empty, without the closing brace."""
    id: str
    retry: bool
    result: Written | Error | None = None
    draws: int = 1
    made: bool = False
    """A reply has said so, but its records were cut."""


class BatchCalls(SourceCalls):
    def _get_all(self, keys: Iterable[Fields]) -> Steps[list[Row | Error]]:
        """Returns a row or an error, such as NotFound, for each of any number of keys."""
        texts = [_json.Encoded(_json.encode(key)) for key in keys]
        results: dict[int, Row | Error] = {}
        for batch in _batches((i, len(text)) for i, text in enumerate(texts)):
            clock = Backoff(self._client.timeout)
            while batch:
                for i, reply in zip(
                    batch, (yield from self._batch("batch_get", {"keys": [texts[i] for i in batch]}, len(batch), clock))
                ):
                    results[i] = reply if isinstance(reply, Error) else row_of(reply)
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
        # All are encoded first, since to raise for a bad one later would lose the results of those that were made.
        for batch in list(self._pending(writes)):
            results += yield from self._settle(batch)
        return results

    def _load(self, records: Iterable[Fields]) -> Steps[int]:
        """Puts any number of records, in no order, and returns how many.

        It stops at the end of the batch that has the first error.
        """
        total = 0
        for batch in self._pending(map(Put, records)):
            errors = [result for result in (yield from self._settle(batch)) if isinstance(result, Error)]
            if errors:
                errors[0].args = (
                    f"{errors[0]} (the first {total} records were written, and some of the next {len(batch)} may be)",
                )
                raise errors[0]
            total += len(batch)
        return total

    def _pending(self, writes: Iterable[Write]) -> Iterator[list[_Pending]]:
        encoded = (_Pending(w, _json.encode(w.body())[:-1], w.request_id or "", w.retry) for w in writes)
        return _batches((p, len(p.text)) for p in encoded)

    def _settle(self, batch: list[_Pending]) -> Steps[list[Written | Error]]:
        """Sends a batch, and then again whichever of its writes may yet succeed."""
        yield from self._client._learn_time()
        left, most, clock = batch, _BATCH, Backoff(self._client.timeout)
        while left:
            for p in left:
                p.id = p.id or self._client._new_id()
            # A new id does not go as a retry, for which a wrong clock would leave it in doubt.
            sent, held = [p for p in left if p.retry == left[0].retry], [p for p in left if p.retry != left[0].retry]
            sent, held = sent[:most], held + sent[most:]
            texts = [_json.Encoded(f'{{"{p.write.op}":{p.text},"request_id":{_json.encode(p.id)}}}}}') for p in sent]
            body: dict[str, object] = {"writes": texts, "retry": sent[0].retry}
            replies = yield from self._batch("batch_write", body, len(sent), clock)
            again = [p for p, reply in zip(sent, replies) if self._take(p, reply, bool(body["retry"]))]
            left = held + again
            cut = sum(not isinstance(reply, Error) and "cut" in reply for reply in replies)
            progressed = len(again) < len(sent)
            if progressed and (cut or most < _BATCH):
                # The node reads all that it is asked for, so the next request has not many more than have fitted.
                most = min(2 * (len(sent) - cut), _BATCH)
            elif again:
                yield clock.pause(max(p.result.retry_after if isinstance(p.result, Error) else 0 for p in again))
            # A reply holds only so many large records, and a key's rate lets only so many through.
            if progressed:  # The rest are no worse off.
                clock = Backoff(self._client.timeout)
            if clock.left() <= 0:
                break
        unsent = Unavailable("no time to try")
        return [p.result or (in_doubt(unsent, p.id) if p.retry else unsent) for p in batch]

    def _take(self, p: _Pending, reply: Any, was_retry: bool) -> bool:
        """Notes the answer to one try, and says whether to send another."""
        if not isinstance(reply, Error) and "error" in reply:
            p.result, p.retry = from_reply(reply["error"]), was_retry
            return True  # The record that failed its condition did not fit, and would pass for absent.
        if not isinstance(reply, Error) and "cut" in reply:  # A retry brings the records that did not fit.
            unfetched = Unavailable("it was made, but there was no time to fetch its records")
            p.result, p.retry, p.made = in_doubt(unfetched, p.id), True, True
            return True
        if not isinstance(reply, Error):
            p.result = written_of(reply)
            return False
        if (
            p.made
            or isinstance(reply, OutcomeUnknown)
            or was_retry
            and isinstance(reply, (Unauthenticated, Forbidden, Unavailable, Overloaded))
        ):
            p.result, p.retry = in_doubt(reply, p.id), True
            return not isinstance(reply, (Unauthenticated, Forbidden))
        p.result = reply
        if not p.write.request_id and p.draws < MAX_DRAWS and (redrawn := self._client._redraw(reply)):
            p.id, p.retry, p.draws = redrawn, False, p.draws + 1
            return True
        return isinstance(reply, (Unavailable, Overloaded))

    def _batch(self, op: str, body: dict[str, object], size: int, clock: Backoff) -> Steps[list[Any]]:
        """Returns a reply or an Error for each of a request's gets or writes, even if it fails as a whole.

        An error that was cut stays a reply, so that the caller can tell.
        """
        writes = "writes" in body
        session = self._session if writes else None
        try:
            if session and not body["retry"]:  # To refuse a retry here would deny its earlier tries.
                yield from session._check_cluster(self._client, self._path)
            reply = yield from self._client._transport.call("POST", f"{self._path}/{op}", body, clock, writes=writes)
            if session:
                session._note(reply.get("token", ""), None)
        except Error as error:
            if isinstance(error, Invalid) and size > 1:
                return (yield from self._halves(op, body, "writes" if writes else "keys"))
            return [error] * size
        return [from_reply(r["error"]) if "error" in r and "cut" not in r else r for r in reply["results"]]

    def _halves(self, op: str, body: dict[str, Any], items: str) -> Steps[list[Any]]:
        """Sends a refused request again as two. It may have had too many parts, or a single malformed item."""
        middle = len(body[items]) // 2
        replies: list[Any] = []
        for half in body[items][:middle], body[items][middle:]:
            part = {**body, items: half}
            replies += yield from self._batch(op, part, len(half), Backoff(self._client.timeout))
            if part.get("retry"):
                body["retry"] = True
        return replies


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
