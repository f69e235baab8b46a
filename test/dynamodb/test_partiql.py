"""Runs PartiQL with boto3. Run it with tools/with-cluster."""

import unittest
from typing import Any

import boto3
from test_tools import URL, eventually, key, types

db = boto3.resource("dynamodb", endpoint_url=URL).meta.client


def run(statement: str, *parameters: object, **more: object) -> list[Any]:
    """Returns the items of all the pages."""
    if parameters:
        more["Parameters"] = list(parameters)
    items = []
    while True:
        page = db.execute_statement(Statement=statement, **more)
        items += page["Items"]
        if "NextToken" not in page:
            return items
        more["NextToken"] = page["NextToken"]


def statements(*texts: str) -> list[dict[str, str]]:
    return [{"Statement": text} for text in texts]


class PartiQL(unittest.TestCase):
    @classmethod
    def setUpClass(cls) -> None:
        db.create_table(
            TableName="songs",
            BillingMode="PAY_PER_REQUEST",
            KeySchema=key("band", "n"),
            AttributeDefinitions=types(band="S", n="N", mood="S"),
            GlobalSecondaryIndexes=[
                {"IndexName": "by_mood", "KeySchema": key("mood"), "Projection": {"ProjectionType": "KEYS_ONLY"}}
            ],
        )

    def test_writes(self) -> None:
        insert = "INSERT INTO songs VALUE {'band': ?, 'n': 1, 'tags': <<'a'>>, 'l': [{'x': 1}], 'gone': NULL}"
        where = " WHERE band = 'w' AND n = 1"
        run(insert, "w")
        with self.assertRaises(db.exceptions.DuplicateItemException):
            run(insert, "w")
        update = "UPDATE songs SET tags = set_add(tags, <<'b'>>) SET l = list_append(l, [2]) REMOVE gone" + where
        changed = {"tags": {"a", "b"}, "l": [{"x": 1}, 2]}
        self.assertEqual(run(update + " RETURNING MODIFIED NEW *"), [changed])
        self.assertEqual(run("SELECT l[0].x, l[1], gone FROM songs" + where), [{"x": 1, "l[1]": 2}])
        with self.assertRaises(db.exceptions.ConditionalCheckFailedException):
            run("DELETE FROM songs" + where + " AND gone IS NOT MISSING")
        with self.assertRaisesRegex(db.exceptions.ClientError, "equality on all key attributes"):
            run("DELETE FROM songs WHERE band = 'w'")
        self.assertEqual(run("DELETE FROM songs" + where + " RETURNING ALL OLD *"), [{"band": "w", "n": 1, **changed}])
        self.assertEqual(run("DELETE FROM songs" + where), [])
        with self.assertRaises(db.exceptions.ConditionalCheckFailedException):
            run(update)

    def test_pages(self) -> None:
        for band in "abc":
            for n in range(3):
                run("INSERT INTO songs VALUE ?", {"band": band, "n": n, "mood": "calm"})

        def found(rest: str, limit: int) -> list[str]:
            return [f"{item['band']}{item['n']}" for item in run("SELECT * FROM " + rest, Limit=limit)]

        eventually(lambda: len(found('"songs"."by_mood" WHERE mood = \'calm\'', 2)) == 9)
        for limit in 1, 3, 100:
            ordered = "songs WHERE band IN ['a', 'bb', 'c', 'a'] AND n > 0 ORDER BY band DESC, n DESC"
            self.assertEqual(found(ordered, limit), ["c2", "c1", "a2", "a1"])
            self.assertEqual(found("songs WHERE band = 'a' AND n = 2 OR band = 'b' AND n = 0", limit), ["a2", "b0"])
            self.assertEqual(found("songs WHERE band = 'b' AND n = 1", limit), ["b1"])
            scanned = found("songs WHERE band = 'a' OR mood = 'calm' AND n = 0", limit)
            self.assertEqual(sorted(scanned), ["a0", "a1", "a2", "b0", "c0"])
        with self.assertRaisesRegex(db.exceptions.ClientError, "ORDER BY"):
            found("songs WHERE band = 'a' ORDER BY mood", 1)

    def test_batches(self) -> None:
        def batch(*texts: str) -> list[Any]:
            responses = db.batch_execute_statement(Statements=statements(*texts))["Responses"]
            return [r["Error"]["Code"] if "Error" in r else r.get("Item") for r in responses]

        first, second = (f"INSERT INTO songs VALUE {{'band': 'x', 'n': {n}}}" for n in (1, 2))
        run(first)
        self.assertEqual(
            batch(first, second, "DELETE FROM nowhere WHERE a = 1", "DELETE"),
            ["DuplicateItem", None, "ResourceNotFound", "ValidationError"],
        )
        select = "SELECT n FROM songs WHERE band = 'x'"
        self.assertEqual(
            batch(select + " AND n = 2", select + " AND n = 1 AND a = 1", select), [{"n": 2}, None, "ValidationError"]
        )
        with self.assertRaisesRegex(db.exceptions.ClientError, "cannot be mixed"):
            batch(first, select)

    def test_transactions_and_retries(self) -> None:
        insert = "INSERT INTO songs VALUE {'band': 't', 'n': 2}"
        where = " WHERE band = 't' AND n = "
        play = f"UPDATE songs SET plays = plays + 1 {where} 1"
        check = f"EXISTS(SELECT * FROM songs {where} 2 AND plays IS MISSING)"
        run("INSERT INTO songs VALUE {'band': 't', 'n': 1, 'plays': 0}")
        with self.assertRaisesRegex(db.exceptions.TransactionCanceledException, "None, ConditionalCheckFailed"):
            db.execute_transaction(TransactStatements=statements(play, check))
        run(insert)
        with self.assertRaisesRegex(db.exceptions.TransactionCanceledException, "None, DuplicateItem"):
            db.execute_transaction(TransactStatements=statements(play, insert))
        for _ in range(2):
            db.execute_transaction(TransactStatements=statements(play, check), ClientRequestToken="play")

        # This client sends every call twice, as if the first reply had been lost.
        twice = boto3.client("dynamodb", endpoint_url=URL)
        twice.meta.events.register_first("needs-retry.dynamodb", lambda attempts, **_: 0 if attempts == 1 else None)
        replies = [
            twice.execute_statement(Statement=play),
            twice.batch_execute_statement(Statements=statements(play)),
            twice.execute_transaction(TransactStatements=statements(play, check)),
        ]
        self.assertTrue(all(reply["ResponseMetadata"]["RetryAttempts"] for reply in replies))
        reads = statements(*(f"SELECT plays FROM songs {where} {n}" for n in (1, 3)))
        self.assertEqual(db.execute_transaction(TransactStatements=reads)["Responses"], [{"Item": {"plays": 4}}, {}])
