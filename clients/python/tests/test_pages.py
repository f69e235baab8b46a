"""Pages that stop early, which a real cluster gives only over thousands of rows."""

import unittest
from collections.abc import Generator
from typing import Any
from unittest import mock

import ledgerline

STOPPED = {"rows": [], "cursor": "further", "stopped_early": True, "lag_ms": 0}
TOKEN = "AgAAAAAAAAABAQ0AAckOm5g"
LAST = {"rows": [{"record": {"id": 1}, "version": 7}], "lag_ms": 0}


def replying(*replies: object) -> Any:
    """Answers the next reads with some replies, in turn."""

    def read(reply: object) -> Generator[None, None, object]:
        yield from ()
        return reply

    return mock.patch.object(ledgerline.Client, "_read", side_effect=map(read, replies))


class PagesTest(unittest.TestCase):
    def test_a_lookup_goes_on_from_a_page_that_stopped_early(self) -> None:
        index = ledgerline.Client(["127.0.0.1:1"]).table("t").index("x")
        with replying(STOPPED, STOPPED, LAST):
            self.assertTrue(index.query({"a": 1}).stopped_early)
            self.assertEqual(index.lookup({"a": 1}), ledgerline.Row({"id": 1}, 7))

    def test_a_sessions_lookup_denies_no_record_that_moves_between_pages(self) -> None:
        db = ledgerline.Client(["127.0.0.1:1"])
        for table in db.table("t"), db.session(TOKEN).table("t"):
            with replying(STOPPED, {"rows": [], "lag_ms": 0}):
                self.assertRaises(ledgerline.NotCurrent, table.index("x").lookup, {"a": 1})

    def test_a_name_is_not_taken_for_its_letters(self) -> None:
        with replying(LAST) as call:
            list(ledgerline.Client(["127.0.0.1:1"]).table("t").scan(project="name"))
        self.assertEqual(call.call_args.kwargs["project"], "name")

    def test_every_page_has_the_options_that_were_given_as_generators(self) -> None:
        index = ledgerline.Client(["127.0.0.1:1"]).table("t").index("x")
        with replying(STOPPED, LAST) as call:
            list(index.rows({"a": 1}, filter=iter([("total", "gt", 10)]), tokens=iter([TOKEN])))
        self.assertEqual(call.call_args.kwargs["filter"], [{"field": "total", "op": "gt", "value": 10}])
        self.assertEqual(call.call_args.kwargs["tokens"], [TOKEN])
