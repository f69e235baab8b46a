"""The calls that tables and indexes share, and those of indexes, as steps."""

from __future__ import annotations

import time
import warnings
from collections.abc import Mapping, Sequence
from typing import Any, Literal

from ._calls import POLL, ClientCalls
from ._errors import Error, IndexNotReady, Invalid, NotCurrent
from ._results import Page, Row, Totals, page_of, with_page
from ._session import Tokens
from ._steps import Steps
from ._writes import Condition, Fields, spell

Range = Mapping[Literal["gt", "gte", "lt", "lte"], Fields]


class SourceCalls:
    """What tables and indexes share."""

    def __init__(self, client: ClientCalls, session: Tokens | None, path: str) -> None:
        self._client, self._session, self._path = client, session, path

    def _drop(self) -> Steps[None]:
        """Returns once no shard serves it. OutcomeUnknown names the shards that it waits for; it then ends unaided."""
        return self._client._alter("DELETE", self._path)

    def _status(self) -> Steps[dict[str, Any]]:
        status: dict[str, Any] = yield from self._client._read("GET", self._path)
        if status.get("unconfirmed"):  # This node may be cut off, and never hear more.
            self._client._transport.turn_to_next_node()
        return status

    def _reshard(self, shards: int) -> Steps[None]:
        """Starts to change its number of shards, and returns at once. It serves meanwhile."""
        return self._client._alter("POST", self._path + "/reshard", shards=shards)

    def _wait_until_resharded(self, timeout: float = float("inf")) -> Steps[None]:
        """Raises TimeoutError if the time is up. The resharding goes on."""
        deadline = time.monotonic() + timeout
        # A node that cannot reach the catalog may not have heard that a resharding has begun.
        while (status := (yield from self._status())).get("resharding") or status.get("unconfirmed"):
            if time.monotonic() >= deadline:
                raise TimeoutError("it is still being resharded")
            yield POLL

    def _query(
        self,
        match: Fields,
        *,
        range: Range | None = None,
        prefix: Fields | None = None,
        filter: Condition = (),
        descending: bool = False,
        limit: int | None = None,
        cursor: str | None = None,
        after: Fields | None = None,
        tokens: Sequence[str] = (),
        full: bool = False,
        project: Sequence[str] | None = None,
        count: bool = False,
        sum: Sequence[str] | None = None,
        consistent: bool = False,
        inexact: bool = False,
    ) -> Steps[Page]:
        """Returns one page. For example: range={"gte": {"created_at": 1000}}, filter=[("total", "gt", 10)].

        If a row has moved across the cursor, it raises CursorExpired, or NotCurrent if there are tokens. For a list
        whose order keeps changing, inexact goes on instead, and may miss or repeat that row.
        With consistent it reflects every acknowledged write, for which the index first asks every shard of its table.
        """
        own = self._session._token_for(self._path) if self._session else ""
        reply = yield from self._client._read(
            "POST",
            self._path + "/query",
            match=match,
            range=range,
            prefix=prefix,
            filter=spell(filter),
            order="desc" if descending else "asc",
            limit=limit,
            cursor=cursor,
            after=None if cursor else after,
            tokens=[token for token in (*tokens, own) if token],
            full=full,
            project=project,
            count=count,
            sum=sum,
            consistent=consistent or None,
            inexact=inexact or None,  # An older node refuses the name.
        )
        return page_of(reply)

    def _scan_page(
        self,
        *,
        filter: Condition = (),
        page_size: int | None = None,
        cursor: str | None = None,
        segment: int | None = None,
        segments: int | None = None,
        full: bool = False,
        project: Sequence[str] | None = None,
        count: bool = False,
        inexact: bool = False,
    ) -> Steps[Page]:
        """Returns one page of all the rows, or of one of so many segments, which can be read side by side.

        The scan of an index reads its table. With inexact it reads the index, which is quicker if that is sparse, but
        may miss or repeat a row whose indexed fields change.
        """
        reply = yield from self._client._read(
            "POST",
            self._path + "/scan",
            filter=None if filter == () else spell(filter),
            limit=page_size,
            cursor=cursor,
            segment=segment,
            segments=segments,
            full=full,
            project=project,
            count=count,
            inexact=inexact or None,
        )
        return page_of(reply)

    def _any_page(self, match: Fields | None, options: dict[str, Any]) -> Steps[Page]:
        """Returns one of many pages. It unrolls the options that are generators, which the first page would use up."""
        if "filter" in options:
            options["filter"] = spell(options["filter"])
        for name in options.keys() & {"tokens", "project", "sum"}:
            if options[name] and not isinstance(options[name], str):  # The node refuses that, but not its letters.
                options[name] = tuple(options[name])
        return self._scan_page(**options) if match is None else self._query(match, **options)

    def _count(self, /, match: Fields | None = None, **options: Any) -> Steps[int]:
        """Counts the rows in all pages of a query, or without a match of a scan. It takes their options."""
        return (yield from self._add_up(match, options)).count

    def _totals(self, /, match: Fields, sum: Sequence[str] = (), **options: Any) -> Steps[Totals]:
        """Counts the rows of a query, and adds up the numbers in some of their fields, exactly. It takes its options.

        It reads no row if the query is of a whole value, and the index keeps those totals.
        """
        return self._add_up(match, {**options, "sum": sum})

    def _add_up(self, match: Fields | None, options: dict[str, Any]) -> Steps[Totals]:
        # Pages of a given size would not add up, since rows move between them.
        for size in ("limit", "page_size"):
            options.pop(size, None)
        totals, options["count"] = Totals(0, {}, 0), True
        while True:
            page = yield from self._any_page(match, options)
            totals, options["cursor"] = with_page(totals, page), page.cursor
            if page.inexact:
                warnings.warn("until the upgrade ends, this count may miss or double a row that moves", stacklevel=1)
            if not page.cursor:
                return totals


class IndexCalls(SourceCalls):
    def _create(
        self,
        partition: Sequence[str],
        *,
        each: str | None = None,
        sort: Sequence[str] = (),
        where: Fields | None = None,
        include: Sequence[str] = (),
        include_all: bool = False,
        totals: Sequence[str] | None = None,
        # unique keeps a value to one record, and makes lookups current without a token. The gain was not measured. It
        # is off since most values repeat, and a write of a new value takes two commits in a row. Turn it on for a
        # value that names one record, such as an email. See journal/indexes/one-hop-login.md.
        unique: bool = False,
        # case_insensitive makes two spellings of an email one value. The gain was not measured. It is off since it
        # merges values that differ. Turn it on for text that people type in either case. See
        # journal/storage/documents-and-keys.md.
        case_insensitive: bool = False,
        types: Sequence[Fields] | None = None,
        shards: int | None = None,
        # skip_sample makes the index even if a sample of the records does not fit it, and saves at most a few seconds.
        # It is off since a wrong type refuses writes for good. Turn it on if the records that do not fit are meant to
        # stay out. See journal/indexes/samples.md.
        skip_sample: bool = False,
    ) -> Steps[None]:
        """Starts the build, and returns at once. Raises Invalid if a sample of the records does not fit the index.

        Each names a partition field that holds a list or a set. A record then has an entry for each distinct element.
        With totals, it keeps a count for each value, and the sums of those fields. An empty list keeps only counts.
        """
        return self._client._alter(
            "PUT",
            self._path,
            partition=partition,
            each=each,
            sort=sort,
            where=where,
            include=include,
            include_all=include_all,
            totals=totals,
            unique=unique,
            case_insensitive=case_insensitive,
            types=types,
            shards=shards,
            skip_sample=skip_sample or None,
        )

    def _sample(self, /, partition: Sequence[str], **definition: Any) -> Steps[dict[str, Any]]:
        """Returns what an index with these arguments of create would hold, by a sample. It makes nothing."""
        path = self._path + "/sample"
        sample: dict[str, Any] = yield from self._client._read_at_length(
            "POST", path, partition=partition, **definition
        )
        return sample

    def _wait_until_ready(self, timeout: float = float("inf")) -> Steps[None]:
        """Raises IndexNotReady if the time is up, or with the records at fault if the build fails."""
        deadline = time.monotonic() + timeout
        while (status := (yield from self._status()))["state"] != "ready":
            if status["state"] == "failed" or time.monotonic() >= deadline:
                error = IndexNotReady(status.get("failure", "the index is still being built"))
                error.duplicates = status.get("duplicates", ())
                error.duplicate_count = status.get("duplicate_count", 0)
                error.unindexable = status.get("unindexable", ())
                raise error
            yield POLL

    def _duplicates(self) -> Steps[list[dict[str, Any]]]:
        """Returns every value that several records share, each as a "match" and their "keys".

        A unique build that has failed keeps no entries. For such an index this builds one like it that is not unique,
        under its name with ".duplicates" added, and drops that at the end.
        """
        status = yield from self._status()
        if status["state"] != "failed" or not status.get("duplicates"):
            return (yield from self._scan_duplicates())
        twin = IndexCalls(self._client, None, self._path + ".duplicates")
        kept = ("partition", "each", "where", "types", "case_insensitive", "plain_names", "shards")
        definition = {name: status.get(name) for name in kept}
        skip_sample = bool(status.get("types"))  # Records that its types leave out would refuse the twin too.
        try:
            yield from self._client._alter("PUT", twin._path, **definition, skip_sample=skip_sample)
        except Invalid:
            if not skip_sample:
                raise
            # Nodes that do not know the option take no sample.
            yield from self._client._alter("PUT", twin._path, **definition)
        try:
            yield from twin._wait_until_ready()
            found = yield from twin._scan_duplicates()
        except Error:
            yield from twin._drop()
            raise
        yield from twin._drop()
        return found

    def _scan_duplicates(self) -> Steps[list[dict[str, Any]]]:
        found: list[dict[str, Any]] = []
        cursor = None
        while True:
            page = yield from self._client._read("POST", self._path + "/duplicates", limit=1000, cursor=cursor)
            for duplicate in page["duplicates"]:
                # The end of a page may divide a value. To Python, True equals 1, but their reprs differ.
                if found and repr(found[-1]["match"]) == repr(duplicate["match"]):
                    found[-1]["keys"] += duplicate["keys"]
                else:
                    found.append(duplicate)
            if not (cursor := page.get("cursor")):
                return found

    def _lookup(self, match: Fields) -> Steps[Row | None]:
        """Returns the whole record that has a value of a unique index, if any has."""
        page = yield from self._query(match, limit=1, full=True)
        while not page.rows and page.cursor:
            if self._session and self._session._token_for(self._path):  # Its record could move past the pages unseen.
                raise NotCurrent("the index has too many stale entries for a lookup to reflect the session's writes")
            page = yield from self._query(match, limit=1, full=True, cursor=page.cursor)
            if not page.rows and not page.cursor:  # A record may have moved into the pages that were passed.
                raise NotCurrent("the index has too many stale entries for a lookup to be sure; try again")
        return next(iter(page.rows), None)
