"""Tests against a real cluster, which tools/with-cluster provides."""

import asyncio
import base64
import http.client
import http.server
import json
import os
import re
import signal
import ssl
import threading
import time
import unittest
import uuid
from collections.abc import Iterator
from contextlib import closing, contextmanager
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from pathlib import Path
from typing import Any
from unittest import mock

import ledgerline
from ledgerline._tokens import _crc32c

NODES = json.loads(Path(os.environ["LEDGERLINE_CLUSTER_JSON"]).read_text())["nodes"]
ADDRESSES = [node["http"] for node in NODES]


def told_time() -> str:
    """Returns the header in which a node names the cluster's time, once it has heard that."""
    for _ in range(100):
        with closing(http.client.HTTPConnection(ADDRESSES[0])) as node:
            node.request("GET", "/healthz")
            if told := node.getresponse().getheader("Ledgerline-Time"):
                return told
        time.sleep(0.1)
    raise AssertionError("the node names no time")


@contextmanager
def losing_replies(count: int) -> Iterator[str]:
    """Yields the address of a proxy that delivers every request, but loses the first replies."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            nonlocal count
            node = http.client.HTTPConnection(ADDRESSES[0])
            node.request(self.command, self.path, self.rfile.read(int(self.headers["Content-Length"])))
            response = node.getresponse()
            body = response.read()
            node.close()
            count -= 1
            if count < 0:
                self.send_response_only(response.status)
                self.end_headers()
                self.wfile.write(body)

        do_DELETE = do_POST

        def do_GET(self) -> None:
            self.send_response_only(200)
            self.send_header("Ledgerline-Time", told_time())
            self.end_headers()
            if self.path.startswith("/v1/tables"):
                with closing(http.client.HTTPConnection(ADDRESSES[0])) as node:
                    node.request("GET", self.path)
                    self.wfile.write(node.getresponse().read())

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield f"127.0.0.1:{proxy.server_port}"
        finally:
            proxy.shutdown()


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.db = self.connect(ADDRESSES)
        self.name = self._testMethodName
        self.table = self.db.table(self.name)
        self.table.create(["id"], shards=4)
        self.addCleanup(self.table.drop)

    def test_watch(self) -> None:
        self.table.put({"id": 1})
        self.table.keep_changes(60)
        pages = self.table.watch(start="snapshot")
        first = next(pages)
        self.assertEqual([(c.record, c.time_us) for c in first.changes], [({"id": 1}, None)])
        deleted = self.table.delete({"id": 1})
        (change,) = next(page.changes for page in pages if page.changes)
        self.assertEqual(
            (change.key, change.record, change.old, change.version), ({"id": 1}, None, {"id": 1}, deleted.version)
        )
        self.table.keep_changes(None)
        self.table.keep_changes(60)
        with self.assertRaises(ledgerline.CursorExpired):
            self.table.changes(first.cursor)

    def connect(self, addresses: str | list[str], timeout: float = 15) -> ledgerline.Client:
        client = ledgerline.Client(addresses, timeout=timeout)
        self.addCleanup(client.close)
        return client

    def test_a_transaction_takes_effect_whole_and_once(self) -> None:
        self.table.keep_changes(60)
        self.table.load([{"id": 1, "n": 1}, {"id": 2, "n": 0}])
        transfer = [
            (self.name, ledgerline.Update({"id": 2}, add={"n": 1})),
            (self.name, ledgerline.Update({"id": 1}, add={"n": -1}, condition=("n", "gte", 1))),
            (self.name, ledgerline.Check({"id": 3}, if_absent=True)),
        ]
        with losing_replies(2) as address:
            session = self.connect(address).session()
            results = session.transact(transfer)
        self.assertEqual([r and r.record for r in results], [{"id": 2, "n": 1}, {"id": 1, "n": 0}, None])
        self.assertTrue(session.token)

        async def overdraw() -> list[ledgerline.Row | None]:
            async with ledgerline.AsyncClient(ADDRESSES, timeout=15) as db:
                with self.assertRaises(ledgerline.ConditionFailed) as refusal:
                    await db.transact(transfer)
                self.assertEqual(refusal.exception.item, 1)
                return await db.transact_get((self.name, {"id": n}) for n in (2, 1, 3))

        self.assertEqual([row and row.record for row in asyncio.run(overdraw())], [r and r.record for r in results])
        changes: list[ledgerline.Change] = []
        pages = self.table.watch()
        while len(changes) < 2:
            changes += [change for change in next(pages).changes if change.transaction]
        self.assertEqual(len({(change.transaction, change.time_us) for change in changes}), 1)

    def test_keeps_to_its_cluster(self) -> None:
        self.assertRegex(self.db.cluster or "", "^[0-9a-f]{16}$")
        with ledgerline.Client(ADDRESSES, cluster=self.db.cluster) as same:
            same.table(self.name).put({"id": 1})
        with ledgerline.Client(ADDRESSES, timeout=1, cluster="0123456789abcdef") as other:
            self.assertRaises(ledgerline.Unavailable, other.table(self.name).put, {"id": 2})
        self.assertEqual([row.record["id"] for row in self.table.scan()], [1])

    def test_a_drop_that_was_made_again_spares_the_next_table(self) -> None:
        call, held = self.db._transport.call, []

        def hold(method: str, *args: Any, **more: Any) -> Any:
            if method != "DELETE":
                return call(method, *args, **more)
            held.append(args)
            raise ledgerline.OutcomeUnknown("it is held up")

        with mock.patch.object(self.db._transport, "call", hold):
            self.assertRaises(ledgerline.OutcomeUnknown, self.table.drop)
        self.table.drop()
        self.table.create(["id"], shards=4)
        self.table.put({"id": 1})
        self.db._run(call("DELETE", *held[0]))
        self.assertEqual(self.table.get({"id": 1}).record, {"id": 1})

    def test_values_come_back_exactly(self) -> None:
        record = {
            "id": 10**37 + 1,
            "total": Decimal("0.10000000000000000001"),
            "more": [b"\0\xff", {"é😀": None}, True],
        }
        written = self.table.put(record)
        self.assertEqual(self.table.get({"id": 10**37 + 1}), ledgerline.Row(record, written.version))

    def test_zero_is_read_whatever_its_exponent(self) -> None:
        node = http.client.HTTPConnection(ADDRESSES[0])
        self.addCleanup(node.close)
        numbers = "[0e99999999999999999999, -0.0E-99999999999999999999, 1e+00000000000000000002, 0e5]"
        node.request(
            "POST", f"/v1/tables/{self.name}/put?timeout_ms=15000", f'{{"record": {{"id": 1, "n": {numbers}}}}}'
        )
        self.assertEqual(node.getresponse().status, 200)
        self.assertEqual([row.record["n"] for row in self.table.scan()], [[0, 0, 100, 0]])

    def test_times_ids_and_sets(self) -> None:
        at, id = datetime(2027, 1, 5, 1, 2, 3, 4, timezone(timedelta(hours=1))), uuid.uuid4()
        self.table.put({"id": id, "at": at, "day": at.date(), "tags": {"b", "a"}})
        want = {"id": str(id), "at": "2027-01-05T00:02:03.000004000Z", "day": "2027-01-05", "tags": {"a", "b"}}
        self.assertEqual(self.table.get({"id": id}).record, want)
        self.assertRaisesRegex(TypeError, "time zone", self.table.put, {"id": datetime.now()})

    def test_a_map_that_looks_like_a_set_stays_that_map(self) -> None:
        record = {"id": 1, "a": {"$set": [2, 1, 2]}, "b": {"$set": {"status": "open"}}, "c": {"$set": [[]]}}
        self.table.put(record)
        self.assertEqual(json.loads(json.dumps(self.table.get({"id": 1}).record)), record)

    def test_updates_and_conditions(self) -> None:
        first = self.table.update(
            {"id": 1}, set_if_absent={"meta.os": "x"}, add={"n": Decimal("0.1")}, append={"log": [1]}, upsert=True
        )
        self.assertEqual(first.record, {"id": 1, "meta": {"os": "x"}, "n": Decimal("0.1"), "log": [1]})
        with self.assertRaises(ledgerline.ConditionFailed) as raised:
            self.table.delete(
                {"id": 1}, condition={"or": [("n", "gt", 1), {"not": ("meta.os", "exists")}]}, return_on_failure=True
            )
        self.assertEqual(raised.exception.record, first.record)
        self.assertEqual(
            self.table.delete({"id": 1}, condition=("log", "contains", 1), return_old=True).old, first.record
        )

    def test_a_missing_table_or_index_is_no_missing_record(self) -> None:
        self.assertRaises(ledgerline.NoTable, self.db.table("none").get, {"id": 1})
        self.assertRaises(ledgerline.NoIndex, self.table.index("none").lookup, {"id": 1})
        with self.assertRaises(ledgerline.NotFound) as raised:
            self.table.get({"id": 1})
        self.assertIs(type(raised.exception), ledgerline.NotFound)
        self.assertRaises(ledgerline.NotFound, self.db.table("none").drop)

    def test_totals_are_exact(self) -> None:
        index = self.table.index("worth")
        index.create(["shop"], totals=["n"])
        large, session = Decimal("1234567890123456789012345678901234567.5"), self.db.session()
        for key, n in enumerate([large, Decimal("0.25"), 1, "text"]):
            session.table(self.name).put({"id": key, "shop": 1, "n": n})
        index.wait_until_ready()
        totals = session.table(self.name).index("worth").totals({"shop": 1}, ["n", "id"])
        self.assertEqual(totals.count, 4)
        self.assertEqual(totals.sum, {"n": Decimal("1234567890123456789012345678901234568.75"), "id": 6})
        self.table.put({"id": 9, "shop": 2})
        self.assertEqual(index.totals({"shop": 2}, consistent=True).count, 1)
        self.assertRaises(ledgerline.Invalid, index.totals, {"shop": 1}, "n")

    def test_batches(self) -> None:
        self.assertEqual(self.table.load({"id": i, "odd": i % 2} for i in range(1500)), 1500)
        self.assertEqual(self.table.count(filter=("odd", "eq", 1)), 750)
        self.assertRaisesRegex(ledgerline.Invalid, "the first 0 records", self.table.load, [{}])
        self.table.load({"id": i, "text": "x" * 390_000} for i in range(10))
        updates = self.table.write_all(ledgerline.Update({"id": i}, add={"n": 1}) for i in range(10))
        rows = self.table.get_all({"id": i} for i in range(-1, 10))
        self.assertIsInstance(rows[0], ledgerline.NotFound)
        for result in *updates, *rows[1:]:  # They are too large for one reply.
            self.assertEqual(vars(result)["record"]["n"], 1)

    def test_a_batch_whose_replies_are_lost_takes_effect_once(self) -> None:
        writes = [ledgerline.Update({"id": 1}, add={"n": 1}, upsert=True), ledgerline.Delete({"id": 2})] * 20
        with losing_replies(2) as proxy:
            results = self.connect(proxy).table(self.name).write_all(writes)
        self.assertEqual([type(result) for result in results], [ledgerline.Written, ledgerline.NotFound] * 20)
        with mock.patch("time.time_ns", return_value=time.time_ns() + 3600 * 10**9):
            self.table.write_all(writes)
        self.assertEqual(self.table.get({"id": 1}).record["n"], 40)

    def test_a_batch_that_is_refused_as_a_whole_is_sent_in_parts(self) -> None:
        many_parts = [
            ledgerline.Update({"id": i}, append={"a": [1], "b": [2], "c": [3]}, upsert=True) for i in range(999)
        ]
        results = self.table.write_all([*many_parts, ledgerline.Put({"id": 10**40 + 1})])
        self.assertEqual({type(result) for result in results[:-1]}, {ledgerline.Written})
        self.assertIsInstance(results[-1], ledgerline.Invalid)
        self.assertEqual(self.table.count(filter={"size": "a", "op": "eq", "value": 1}), 999)

    def test_a_batch_returns_every_record_that_failed_its_condition(self) -> None:
        self.table.load({"id": i, "text": "x" * 390_000} for i in range(10))  # They are too large for one reply.
        puts = [ledgerline.Put({"id": i}, if_absent=True, return_on_failure=True) for i in range(10)]
        for i, result in enumerate(self.table.write_all(puts)):
            assert isinstance(result, ledgerline.ConditionFailed) and result.record
            self.assertEqual(result.record["id"], i)

    def test_connections_that_a_node_has_closed_cost_one_try(self) -> None:
        accepted: list[asyncio.StreamWriter] = []

        async def answer_once(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            accepted.append(writer)
            await reader.readuntil(b"\r\n\r\n")
            writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")

        def hang_up() -> None:
            for writer in accepted:
                writer.close()

        async def use() -> None:
            with closing(await asyncio.start_server(answer_once, "127.0.0.1", 0, backlog=256)) as node:
                async with ledgerline.AsyncClient(f"127.0.0.1:{node.sockets[0].getsockname()[1]}", timeout=15) as db:
                    await asyncio.gather(*(db.status() for _ in range(128)))
                    hang_up()
                    self.assertEqual(await db.status(), {})
                    hang_up()

        asyncio.run(use())

    def test_asyncio(self) -> None:
        async def use(addresses: list[str]) -> None:
            async with ledgerline.AsyncClient(addresses, timeout=15) as db:
                table = db.session().table(self.name)
                await asyncio.gather(*(table.update({"id": 1}, add={"n": 1}, upsert=True) for _ in range(50)))
                cancelled = asyncio.ensure_future(table.get({"id": 2}))
                await asyncio.sleep(0)
                cancelled.cancel()
                self.assertEqual([row.record["n"] async for row in table.scan()], [50])
                await table.delete({"id": 1})
                with self.assertRaises(ledgerline.NotFound):
                    await table.get({"id": 1})

        asyncio.run(use(ADDRESSES))
        with losing_replies(3) as proxy:
            asyncio.run(use([proxy]))

    def test_errors_have_types(self) -> None:
        version = self.table.put({"id": 1, "note": "x"}).version
        self.assertRaises(ledgerline.ConditionFailed, self.table.put, {"id": 1}, if_absent=True)
        self.assertRaisesRegex(ledgerline.Invalid, '"id"', self.table.put, {"a": 1})
        self.assertEqual(self.table.update({"id": 1}, {"a": 2}, ["note"], if_version=version).record, {"id": 1, "a": 2})
        self.table.delete({"id": 1})
        self.assertRaises(ledgerline.NotFound, self.table.get, {"id": 1})

    def test_a_key_that_cannot_be_sent_is_refused_and_not_shown(self) -> None:
        for key in "secret\n", "secret\r\n", "secret\u200b":
            with self.assertRaisesRegex(ValueError, "api_key") as raised:
                ledgerline.Client(ADDRESSES, tls=ssl.create_default_context(), api_key=key)
            self.assertNotIn("secret", repr(raised.exception))

    def test_duplicates_keep_to_plain_names(self) -> None:
        self.table.load([{"id": 1, "e[0]": "x"}, {"id": 2, "e[0]": "x"}])
        once, db = self.table.index("once"), self.table._client
        db._run(db._alter("PUT", once._path, partition=["e[0]"], unique=True, plain_names=True, shards=1))
        self.assertRaises(ledgerline.Error, once.wait_until_ready, 60)
        self.assertEqual([found["keys"] for found in once.duplicates()], [[{"id": 1}, {"id": 2}]])

    def test_an_index_that_the_records_do_not_fit_is_refused(self) -> None:
        self.table.load([{"id": i, "at": i} for i in range(3)])
        by_at, types = self.table.index("by_at"), [{"field": "at", "kind": "text"}]
        self.assertEqual(by_at.sample(["at"])["estimated_entries"], 3)
        self.assertEqual(by_at.sample(["at"], types=types)["mistyped"], 3)
        self.assertRaisesRegex(ledgerline.Invalid, "3 of 3", by_at.create, ["at"], types=types, shards=1)
        by_at.create(["at"], types=types, shards=1, skip_sample=True)
        by_at.wait_until_ready(60)

    def test_unique_lookup(self) -> None:
        by_email = self.table.index("by_email")
        by_email.create(["email"], unique=True, case_insensitive=True, shards=2)
        by_email.wait_until_ready(60)
        record = {"id": 1, "email": "Ada@example.com"}
        written = self.table.put(record)
        self.assertRaises(ledgerline.Duplicate, self.table.put, {"id": 2, "email": "ada@example.com"})
        self.assertEqual(by_email.lookup({"email": "ADA@example.com"}), ledgerline.Row(record, written.version))
        self.assertIsNone(by_email.lookup({"email": "bob@example.com"}))

    def test_resharding(self) -> None:
        index = self.table.index("by_email")
        index.create(["email"], unique=True, shards=2)
        self.table.put({"id": 1, "email": "ada@example.com"})
        for what in self.table, index:
            what.reshard(1)
            what.wait_until_resharded()
            self.assertEqual(what.status()["shards"], 1)
        self.assertIsNotNone(index.lookup({"email": "ada@example.com"}))

    def test_a_row_without_a_version_is_no_condition(self) -> None:
        index = self.table.index("open")
        index.create(["merchant"], where={"status": "open"}, shards=1)
        index.wait_until_ready(60)
        token = self.table.put({"id": 1, "merchant": 4, "status": "open"}).token
        missing: Any = index.query({"merchant": 4}, tokens=[token]).rows[0].version
        cancelled = self.table.update({"id": 1}, {"status": "cancelled"})
        with self.assertRaisesRegex(ledgerline.Invalid, "full=True"):
            self.table.update({"id": 1}, {"status": "shipped"}, if_version=missing)
        self.assertRaises(ledgerline.Invalid, self.table.put, {"id": 1}, if_version=missing)
        self.assertRaises(ledgerline.Invalid, self.table.delete, {"id": 1}, if_version=missing)
        writes = [*(ledgerline.Put({"id": i}) for i in range(1500)), ledgerline.Delete({"id": 1}, if_version=missing)]
        self.assertRaises(ledgerline.Invalid, self.table.write_all, writes)
        self.assertEqual(self.table.get({"id": 1}).version, cancelled.version)
        self.table.delete({"id": 1}, if_version=ledgerline.ANY_VERSION)

    def test_a_session_reads_its_writes(self) -> None:
        self.table.index("by_shop").create(["shop"], sort=["at"], shards=2)
        self.table.index("by_shop").wait_until_ready(60)
        session, tokens = self.db.session(), []
        table = session.table(self.name)
        for i in range(30):
            tokens.append(table.put({"id": i, "shop": 1, "at": i, "odd": i % 2}).token)
            self.assertEqual(
                table.index("by_shop").query({"shop": 1}, descending=True, limit=1).rows[0].record["id"], i
            )
        self.assertEqual(session.token, ledgerline.merge_tokens(*reversed(tokens)))
        self.assertEqual(tokens[0], ledgerline.merge_tokens(tokens[0], ""))
        self.assertRaises(ledgerline.Invalid, self.db.session, tokens[0][:-2])

        elsewhere = self.connect(ADDRESSES).session(session.token).table(self.name).index("by_shop")
        rows = elsewhere.rows({"shop": 1}, range={"gte": {"at": 20}}, filter=[("odd", "eq", 1)], limit=2)
        self.assertEqual([row.record["id"] for row in rows], [21, 23, 25, 27, 29])
        self.assertEqual(sorted(row.record["id"] for row in table.scan(page_size=7)), list(range(30)))

    def test_merged_tokens_keep_a_position_for_each_era(self) -> None:
        first = base64.urlsafe_b64decode(self.table.put({"id": 0}).token + "==")[:-4]
        ends = [i + 1 for i in range(9, len(first)) if first[i] < 0x80]  # Of the table, the shard, the era and the LSN.
        head, place = first[:9], first[9 : ends[1]]

        def token(*positions: tuple[int, int]) -> str:
            body = head + b"".join(place + bytes(era_and_lsn) for era_and_lsn in positions)
            return base64.urlsafe_b64encode(body + _crc32c(body)).decode().rstrip("=")

        merged = ledgerline.merge_tokens(token((7, 5)), token((0, 8)), token((7, 4), (0, 9)))
        self.assertEqual(merged, token((0, 9), (7, 5)))

    def test_a_session_of_another_cluster_denies_no_write_that_it_made(self) -> None:
        own = self.table.put({"id": 0}).token
        body = bytearray(base64.urlsafe_b64decode(own + "==")[:-4])
        body[1] ^= 1  # the cluster
        foreign = base64.urlsafe_b64encode(body + _crc32c(bytes(body))).decode().rstrip("=")
        for db in self.db, self.connect(ADDRESSES):  # The second has yet to learn its cluster.
            with self.assertRaisesRegex(ledgerline.Invalid, "another cluster"):
                db.session(foreign).table(self.name).put({"id": 1})
            self.assertRaises(ledgerline.Invalid, db.session(foreign).table(self.name).load, [{"id": 1}])
        self.assertRaises(ledgerline.NotFound, self.table.get, {"id": 1})
        self.connect(ADDRESSES).session(own).table(self.name).put({"id": 2})

        with self.assertRaisesRegex(ledgerline.OutcomeUnknown, "was made"):
            self.db.session(foreign).table(self.name).put({"id": 3}, request_id=ledgerline.new_request_id(), retry=True)
        self.table.get({"id": 3})

    def test_a_failed_build_lists_its_records(self) -> None:
        self.table.put({"id": 1, "profile": {"email": ["a@x"]}})
        index = self.table.index("by_profile")
        index.create(["profile.email"], shards=1)
        with self.assertRaises(ledgerline.IndexNotReady) as raised:
            index.wait_until_ready()
        self.assertEqual([found["key"] for found in raised.exception.unindexable], [{"id": 1}])

    def test_a_write_whose_replies_are_lost_takes_effect_once(self) -> None:
        with losing_replies(2) as proxy:
            written = self.connect(proxy).table(self.name).put({"id": 1}, if_absent=True)
        self.assertEqual(self.table.get({"id": 1}).version, written.version)

    def test_a_drop_whose_reply_is_lost_is_not_a_second_drop(self) -> None:
        with losing_replies(1) as proxy:
            self.connect(proxy).table(self.name).drop()
        self.table.create(["id"], shards=1)

    def test_an_unknown_outcome_can_be_settled(self) -> None:
        with losing_replies(10**6) as proxy, self.assertRaises(ledgerline.OutcomeUnknown) as raised:
            self.connect(proxy, timeout=1).table(self.name).put({"id": 1}, if_absent=True)
        written = self.table.put({"id": 1}, if_absent=True, request_id=raised.exception.request_id, retry=True)
        self.assertEqual(self.table.get({"id": 1}).version, written.version)

    def test_a_clock_that_is_ahead_fails_only_the_callers_own_ids(self) -> None:
        with mock.patch("time.time_ns", return_value=time.time_ns() + 3600 * 10**9):
            self.table.put({"id": 1}, if_absent=True)
            with self.assertRaisesRegex(ledgerline.Invalid, "set the clock"):
                self.table.put({"id": 2}, request_id=ledgerline.new_request_id())
        self.assertRaisesRegex(ledgerline.Invalid, "version 7", self.table.put, {"id": 2}, request_id="order-2")

    def test_the_first_write_by_a_fast_clock_outlives_a_lost_reply(self) -> None:
        with mock.patch("time.time_ns", return_value=time.time_ns() + 3600 * 10**9), losing_replies(1) as proxy:
            self.connect(proxy).table(self.name).put({"id": 1}, if_absent=True)

    def test_a_clock_that_is_ahead_fails_no_change(self) -> None:
        with mock.patch("time.time_ns", return_value=time.time_ns() + 3600 * 10**9):
            self.connect(ADDRESSES).table("ahead").create(["id"], shards=1)
            self.connect(ADDRESSES).table("ahead").drop()

    def test_a_unique_index_over_lists_names_its_duplicates(self) -> None:
        for i in range(50):
            self.table.put({"id": i, "emails": [f"own{i}", f"work{i % 25}"]})
        emails = self.table.index("emails")
        emails.create(["emails"], each="emails", unique=True, shards=1)
        with self.assertRaises(ledgerline.IndexNotReady) as failed:
            emails.wait_until_ready()
        shared = emails.duplicates()
        self.assertEqual((failed.exception.duplicate_count, len(shared)), (25, 25))
        self.assertNotIn("emails.duplicates", self.table.status()["indexes"])
        for duplicate in shared:
            self.table.delete(duplicate["keys"][1])
        emails.create(["emails"], each="emails", unique=True, shards=1)
        emails.wait_until_ready()
        with self.assertRaises(ledgerline.Duplicate) as refused:
            self.table.put({"id": 99, "emails": {"new", "work3"}})
        self.assertEqual(refused.exception.index, "emails")

    def test_a_cursor_goes_back(self) -> None:
        for i in range(5):
            self.table.put({"id": i, "tags": ["a", "b"]})
        tags = self.table.index("tags")
        tags.create(["tags"], each="tags", shards=1)
        tags.wait_until_ready()
        first = tags.query({"tags": "b"}, limit=2)
        second = tags.query({"tags": "b"}, limit=2, cursor=first.cursor)
        again = tags.query({"tags": "b"}, limit=2, cursor=second.previous_cursor)
        self.assertIsNotNone(second.previous_cursor)
        self.assertEqual((again.rows, again.previous_cursor), (first.rows, None))

    def test_a_write_that_was_never_sent_is_not_in_doubt(self) -> None:
        with losing_replies(0) as closed:
            pass
        self.assertRaises(ledgerline.Unavailable, self.connect(closed, timeout=0.2).table(self.name).put, {"id": 1})

    def test_calls_go_on_when_their_node_freezes(self) -> None:
        frozen = NODES[self.db._transport._node]["pid"]
        os.kill(frozen, signal.SIGSTOP)
        self.addCleanup(os.kill, frozen, signal.SIGCONT)
        for i in range(20):
            written = self.table.put({"id": i}, if_absent=True)
            self.assertEqual(self.table.get({"id": i}).version, written.version)

    def test_the_readme_example_runs(self) -> None:
        example = (Path(__file__).parent.parent / "README.md").read_text().split("```")[1].removeprefix("python")
        printed: list[object] = []
        exec(re.sub(r'\["localhost.*?\]', repr(ADDRESSES), example), {"print": printed.append})
        self.assertEqual(printed, [{"id": 1, "merchant_id": 4, "created_at": 1700, "status": "open"}])
