"""What both clients tell their callers, against scripted nodes that cut, stall and refuse."""

import asyncio
import base64
import http.server
import json
import threading
import time
import unittest
from collections.abc import Callable
from contextlib import suppress
from typing import Any
from unittest import mock

import ledgerline
from ledgerline import Delete, Put
from ledgerline._names import name_hash
from ledgerline._tokens import _crc32c, _varint

Script = Callable[[Any], Any]
"""Takes a request's body, and returns the reply's. After None the node stays silent."""

WRITTEN = {"version": 1, "token": ""}
UNAVAILABLE = {"error": {"code": "unavailable", "message": "no leader"}}
KEY = {"id": 1}


def token_of(table: int, name: str, shards: int) -> str:
    numbers = [table, 0, name_hash(name), table] + [n for at in range(shards) for n in (table, 100 * table + at, 0, 1)]
    body = b"\2" + bytes(8) + b"".join(map(_varint, numbers))
    return base64.urlsafe_b64encode(body + _crc32c(body)).decode().rstrip("=")


class NamesTest(unittest.TestCase):
    def test_a_name_is_hashed_as_a_node_does(self) -> None:
        hashes = [name_hash(("abcdefg" * 20)[:size]) for size in (1, 15, 32, 77)]
        self.assertEqual(hashes, [59196352884214894, 71879223794574393, 43269880224459240, 23931277256254522])


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 1024


class BlockingTest(unittest.TestCase):
    def node(self, script: Script, seconds_per_byte: float = 0, cluster: str = "first") -> str:
        self.paths = paths = list[str]()

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def handle(self) -> None:
                with suppress(OSError):
                    super().handle()

            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
                paths.append(self.path)
                reply = {} if self.path == "/healthz" else script(body)
                if reply is None:
                    return
                text = json.dumps(reply).encode()
                self.send_response_only(404 if "error" in reply else 200)
                self.send_header("Ledgerline-Time", str(time.time_ns() // 10**6))
                self.send_header("Ledgerline-Cluster", cluster)
                self.send_header("Content-Length", str(len(text)))
                self.end_headers()
                step = 1 if seconds_per_byte else len(text)
                for at in range(0, len(text), step):
                    time.sleep(seconds_per_byte)
                    self.wfile.write(text[at : at + step])

            do_GET = do_PUT = do_DELETE = do_POST

        server = Server(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"127.0.0.1:{server.server_port}"

    def call(self, addresses: str | list[str], use: Callable[[Any], Any], timeout: float = 30) -> Any:
        with ledgerline.Client(addresses, timeout=timeout) as db:
            return use(db)

    def test_a_standbys_get_says_how_far_behind_it_is(self) -> None:
        def get(reply: Any) -> Any:
            return self.call(self.node(lambda _: reply), lambda db: db.table("t").get(KEY))

        self.assertEqual(get({"record": KEY, "version": 1, "lag_ms": 700}).lag_ms, 700)
        self.assertIsNone(get({"record": KEY, "version": 1}).lag_ms)
        with self.assertRaises(ledgerline.NotFound) as absent:
            get({"error": {"code": "not_found", "message": "none", "lag_ms": 700}})
        self.assertEqual(absent.exception.lag_ms, 700)

    def test_write_all_fetches_old_records_for_as_long_as_some_come(self) -> None:
        def one_at_a_time(body: Any) -> Any:
            time.sleep(0.05)
            return {"results": [{**WRITTEN, "old": KEY}] + [{**WRITTEN, "cut": True}] * (len(body["writes"]) - 1)}

        writes = [Delete({"id": i}, return_old=True) for i in range(50)]
        results = self.call(self.node(one_at_a_time), lambda db: db.table("t").write_all(writes), timeout=2)
        self.assertEqual([result.old for result in results], [KEY] * 50)

    def test_an_old_record_that_cannot_be_fetched_does_not_pass_for_absent(self) -> None:
        node = self.node(lambda body: {"results": [UNAVAILABLE if body["retry"] else {**WRITTEN, "cut": True}]})
        (result,) = self.call(node, lambda db: db.table("t").write_all([Delete(KEY, return_old=True)]), timeout=1)
        self.assertIsInstance(result, ledgerline.OutcomeUnknown)
        self.assertTrue(result.request_id)

    def test_what_an_older_node_cuts_from_a_transaction_is_marked(self) -> None:
        reply = {"results": [WRITTEN, {**WRITTEN, "old": KEY}, WRITTEN, WRITTEN], "tokens": {}, "cut": True}
        parts = [("t", Put({"id": i}, return_old=i != 2)) for i in range(4)]
        results = self.call(self.node(lambda _: reply), lambda db: db.transact(parts))
        self.assertEqual([result.cut for result in results], [False, False, False, True])

    def test_dropped_tables_do_not_weigh_on_a_session(self) -> None:
        own, queries = token_of(1, "t", 1), []
        jobs = [token_of(table, "staging", 100) for table in range(10, 40)]

        def use(db: Any) -> Any:
            session = db.session(own)
            for token in jobs:
                session.add(token)
            self.assertEqual(session.token, ledgerline.merge_tokens(own, token_of(10, "staging", 1), jobs[-1]))
            return session.table("t").index("x").query(KEY)

        def answer(body: Any) -> Any:
            queries.append(body["tokens"])
            return {"rows": [], "lag_ms": 0}

        self.call(self.node(answer), use)
        self.assertEqual(queries, [[own]])

    def test_a_call_that_a_node_lacks_denies_no_record(self) -> None:
        node = self.node(lambda _: {"error": {"code": "not_found", "message": "no such path: see docs/api.md"}})
        (result,) = self.call(node, lambda db: db.table("t").get_all([KEY]))
        self.assertIsInstance(result, ledgerline.Invalid)
        self.assertRaises(ledgerline.Invalid, self.call, node, lambda db: db.transact_get([("t", KEY)]))

    def test_a_table_that_is_unconfirmed_is_not_taken_for_resharded(self) -> None:
        node = self.node(lambda _: {"unconfirmed": True})
        self.assertRaises(TimeoutError, self.call, node, lambda db: db.table("t").wait_until_resharded(0))

    def test_the_wait_for_a_resharding_moves_on_from_a_node_that_is_cut_off(self) -> None:
        nodes = [self.node(lambda _: {"unconfirmed": True}), self.node(lambda _: {"shards": 4})]
        with mock.patch("ledgerline._transport._random.randrange", return_value=0):
            self.call(nodes, lambda db: db.table("t").wait_until_resharded(20))

    def test_a_load_goes_on_for_as_long_as_a_rate_lets_some_through(self) -> None:
        busy = {"error": {"code": "overloaded", "message": "over its rate", "retry_after_ms": 400}}
        node = self.node(lambda body: {"results": [WRITTEN] + [busy] * (len(body["writes"]) - 1)})
        began = time.monotonic()
        self.assertEqual(self.call(node, lambda db: db.table("t").load([KEY] * 10), timeout=3), 10)
        self.assertGreater(time.monotonic() - began, 9 * 0.4)

    def test_duplicates_are_listed_by_a_node_that_takes_no_samples(self) -> None:
        shared = [{"match": KEY, "keys": [KEY]}]

        def old(body: Any) -> Any:
            if "skip_sample" in body:
                return {"error": {"code": "invalid", "message": 'unknown field "skip_sample"'}}
            state = "ready" if "x.duplicates" in self.paths[-1] else "failed"
            return {"version": 1, "state": state, "types": [{"field": "id"}], "duplicates": shared}

        self.assertEqual(self.call(self.node(old), lambda db: db.table("t").index("x").duplicates()), shared)

    def test_a_sample_has_the_time_to_learn_the_size_of_its_table(self) -> None:
        self.call(self.node(lambda _: {}), lambda db: db.table("t").index("x").sample(["id"]), timeout=5)
        self.assertGreater(int(self.paths[-1].split("timeout_ms=")[1]), 10_000)

    def test_a_caller_that_changes_its_record_changes_no_try(self) -> None:
        record, sent = {"id": 1}, []

        def lose_the_first(body: Any) -> Any:
            sent.append(body["record"])
            record["id"] = 2
            return WRITTEN if body["retry"] else {"error": {"code": "outcome_unknown", "message": "lost"}}

        self.call(self.node(lose_the_first), lambda db: db.table("t").put(record))
        self.assertEqual(sent, [KEY, KEY])

    def test_the_timeout_may_be_infinite(self) -> None:
        self.call(self.node(lambda _: WRITTEN), lambda db: db.table("t").put(KEY), timeout=float("inf"))

    def test_a_watch_ends_once_every_node_is_of_another_cluster(self) -> None:
        def first_page(db: Any) -> Any:
            db._transport.cluster = "first"
            watch = db.table("t").watch()
            return next(watch) if isinstance(db, ledgerline.Client) else anext(watch)

        page = {"changes": [], "cursor": "next", "more": False, "lag_ms": 0, "in_snapshot": False}
        replies = iter([UNAVAILABLE] * 3 + [page])
        stranger = self.node(lambda _: UNAVAILABLE, cluster="second")
        self.assertEqual(self.call([stranger, self.node(lambda _: next(replies))], first_page).cursor, "next")
        self.assertRaises(ledgerline.CursorExpired, self.call, stranger, first_page)

    def test_batches_move_on_from_a_node_that_is_cut_off(self) -> None:
        nodes = [self.node(lambda _: {"results": [UNAVAILABLE]})]
        nodes.append(self.node(lambda _: {"results": [{**WRITTEN, "record": KEY}]}))
        with mock.patch("ledgerline._transport._random.randrange", return_value=0):
            results = self.call(nodes, lambda db: db.table("t").get_all([KEY]), timeout=5)
            results += self.call(nodes, lambda db: db.table("t").write_all([Put(KEY)]), timeout=5)
        self.assertEqual([type(result) for result in results], [ledgerline.Row, ledgerline.Written])

    def test_a_condition_from_an_iterator_guards_every_write_that_it_is_given_to(self) -> None:
        sent = []

        def note(body: Any) -> Any:
            sent.append(body["writes"][0]["delete"]["condition"])
            return {"results": [WRITTEN], "tokens": {}}

        terms: Any = iter([("a", "exists")])
        node, write = self.node(note), Delete(KEY, condition=[{"and": terms}])
        self.call(node, lambda db: db.transact([("t", write)]))
        self.call(node, lambda db: db.table("t").write_all([write]))
        self.assertEqual(sent, [[{"and": [{"field": "a", "op": "exists"}]}]] * 2)
        self.assertRaises(ledgerline.Invalid, self.call, node, lambda db: db.table("t").delete(KEY, condition=terms))

    def test_any_answer_of_a_table_binds_the_client_to_its_cluster(self) -> None:
        absent = {"code": "not_found", "message": "none"}
        clients = []

        def read(db: Any) -> Any:
            clients.append(db)
            return db.transact_get([("t", KEY)])

        replies = [{"results": [{"error": absent}]}, {"error": absent}, {"error": {**absent, "reason": "no_table"}}]
        node = self.node(lambda _: replies.pop(0))
        while replies:
            with suppress(ledgerline.NotFound):
                self.call(node, read)
        self.assertEqual([db.cluster for db in clients], ["first", "first", None])

    def test_a_slow_reply_may_take_all_of_the_timeout_and_no_more(self) -> None:
        node = self.node(lambda _: {"record": KEY, "version": 1}, seconds_per_byte=0.06)
        self.assertEqual(self.call(node, lambda db: db.table("t").get(KEY), timeout=6).record, KEY)
        self.assertRaises(ledgerline.Unavailable, self.call, node, lambda db: db.table("t").get(KEY), 1)

    def test_only_a_map_inside_a_record_stands_for_bytes(self) -> None:
        spelled = {"$bytes": "AP8="}
        records = iter([spelled, {"record": spelled, "list": [spelled]}])
        node = self.node(lambda _: {"record": next(records), "version": 1})
        for record in spelled, {"record": b"\0\xff", "list": [b"\0\xff"]}:
            self.assertEqual(self.call(node, lambda db: db.table("t").get(KEY)).record, record)

    def test_a_watch_lets_a_slow_page_take_longer_than_the_timeout(self) -> None:
        page = {"changes": [], "cursor": "next", "more": False, "lag_ms": 0, "in_snapshot": False}
        pages = iter([page])
        node = self.node(lambda _: next(pages, {}), seconds_per_byte=0.06)

        def first_page(db: Any) -> Any:
            watch = db.table("t").watch()
            return next(watch) if isinstance(db, ledgerline.Client) else anext(watch)

        self.assertEqual(self.call(node, first_page, timeout=4).cursor, "next")


class AsyncTest(BlockingTest):
    def call(self, addresses: str | list[str], use: Callable[[Any], Any], timeout: float = 30) -> Any:
        async def run() -> Any:
            async with ledgerline.AsyncClient(addresses, timeout=timeout) as db:
                return await use(db)

        return asyncio.run(run())

    def test_a_call_ends_whenever_it_is_cancelled(self) -> None:
        async def survivors(db: ledgerline.AsyncClient) -> list[int]:
            survived = []
            for turns in list(range(30)) * 3:
                await db.table("t").put(KEY)
                if turns % 3 == 0:
                    await db.close()  # The next call must connect.
                put = asyncio.create_task(db.table("t").put(KEY))
                for _ in range(turns):
                    threading.Event().wait(0.001)  # The node answers between two turns of the loop.
                    await asyncio.sleep(0)
                pending = put.cancel()
                await asyncio.wait([put])
                if pending and not put.cancelled():
                    survived.append(turns)
            return survived

        self.assertEqual(self.call(self.node(lambda _: WRITTEN), survivors), [])

    @mock.patch("ledgerline._async._MAX_CONNECTIONS", 1)
    def test_a_call_that_waits_for_its_turn_keeps_its_arguments(self) -> None:
        async def calls(db: ledgerline.AsyncClient) -> None:
            record, table = {"id": 1}, db.table("t")
            made = asyncio.gather(table.put(record), table.get(record), table.write_all([Put(record)]))
            await asyncio.sleep(0)
            record["id"] = 2
            await made

        def note(body: Any) -> Any:
            sent.append(body.get("record") or body.get("key") or body["writes"][0]["put"]["record"])
            return {**WRITTEN, "record": KEY, "results": [WRITTEN]}

        sent: list[Any] = []
        self.call(self.node(note), calls)
        self.assertEqual(sent, [KEY] * 3)

    @mock.patch("ledgerline._async._MAX_CONNECTIONS", 1)
    def test_the_wait_for_a_turn_counts_only_behind_calls_that_time_out(self) -> None:
        async def puts(db: ledgerline.AsyncClient) -> list[type]:
            calls = [db.table("t").put(KEY) for _ in range(29)]
            calls.append(db.table("t").put(KEY, request_id=ledgerline.new_request_id(), retry=True))
            return [type(result) for result in await asyncio.gather(*calls, return_exceptions=True)]

        def slowly(_: Any) -> Any:
            time.sleep(0.08)
            return WRITTEN

        self.assertEqual(self.call(self.node(slowly), puts, timeout=2), [ledgerline.Written] * 30)
        began = time.monotonic()
        self.assertEqual(self.call(self.node(lambda _: None), puts, timeout=1)[-1], ledgerline.OutcomeUnknown)
        self.assertLess(time.monotonic() - began, 15)  # One after another, they would take 30 s.
