"""Reads streams with boto3. Run it with tools/with-cluster."""

import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import boto3
from test_tools import URL, eventually, key, types

Json = dict[str, Any]
db = boto3.client("dynamodb", endpoint_url=URL)
streams = boto3.client("dynamodbstreams", endpoint_url=URL)


def create(name: str, **more: object) -> Any:
    return db.create_table(
        TableName=name, BillingMode="PAY_PER_REQUEST", KeySchema=key("id"), AttributeDefinitions=types(id="S"), **more
    )["TableDescription"]


def view(kind: str) -> Json:
    return {"StreamSpecification": {"StreamEnabled": True, "StreamViewType": kind}}


def iterators(arn: str, kind: str, **more: str) -> list[str]:
    shards = streams.describe_stream(StreamArn=arn)["StreamDescription"]["Shards"]
    return [
        streams.get_shard_iterator(StreamArn=arn, ShardId=s["ShardId"], ShardIteratorType=kind, **more)["ShardIterator"]
        for s in shards
    ]


def read(places: list[str], count: int, limit: int = 1000) -> list[Json]:
    records: list[Json] = []

    def enough() -> bool:
        for i, place in enumerate(places):
            page = streams.get_records(ShardIterator=place, Limit=limit)
            records.extend({"event": r["eventName"], **r["dynamodb"]} for r in page["Records"])
            places[i] = page["NextShardIterator"]
        return len(records) >= count

    eventually(enough)
    return records


class Streams(unittest.TestCase):
    def test_events_on_several_shards(self) -> None:
        tags = [{"Key": "ledgerline:shards", "Value": "2"}]
        arn = create("events", Tags=tags, **view("NEW_AND_OLD_IMAGES"))["LatestStreamArn"]
        self.assertEqual([s["StreamArn"] for s in streams.list_streams(TableName="events")["Streams"]], [arn])
        one, two = ({"id": {"S": "a"}, "n": {"N": n}} for n in "12")
        for item in one, one, two:
            db.put_item(TableName="events", Item=item)
        latest = iterators(arn, "LATEST")
        self.assertEqual(len(latest), 2)
        db.delete_item(TableName="events", Key={"id": {"S": "a"}})
        self.assertEqual(
            [(r["event"], r.get("OldImage"), r.get("NewImage")) for r in read(iterators(arn, "TRIM_HORIZON"), 3)],
            [("INSERT", None, one), ("MODIFY", one, two), ("REMOVE", two, None)],
        )
        self.assertEqual([r["event"] for r in read(latest, 1)], ["REMOVE"])
        with self.assertRaisesRegex(streams.exceptions.ClientError, "has not reached"):
            iterators(arn, "AT_SEQUENCE_NUMBER", SequenceNumber="9" + "0" * 35)
        with self.assertRaises(streams.exceptions.TrimmedDataAccessException):
            iterators(arn, "AT_SEQUENCE_NUMBER", SequenceNumber="1" + "0" * 20)
        with self.assertRaisesRegex(streams.exceptions.ClientError, "Invalid ShardIterator"):
            streams.get_records(ShardIterator="nonsense")

        db.update_table(TableName="events", StreamSpecification={"StreamEnabled": False})
        again = db.update_table(TableName="events", **view("KEYS_ONLY"))["TableDescription"]["LatestStreamArn"]
        with self.assertRaises(streams.exceptions.ResourceNotFoundException):
            streams.get_records(ShardIterator=latest[0])
        db.put_item(TableName="events", Item=one)
        (only,) = read(iterators(again, "TRIM_HORIZON"), 1)
        self.assertEqual((only["Keys"], only.get("NewImage")), ({"id": {"S": "a"}}, None))

    def test_one_order_over_a_table_of_several_shards(self) -> None:
        table = create("counters", Tags=[{"Key": "ledgerline:shards", "Value": "4"}])
        db.untag_resource(ResourceArn=table["TableArn"], TagKeys=["ledgerline:shards"])
        arn = db.update_table(TableName="counters", **view("NEW_IMAGE"))["TableDescription"]["LatestStreamArn"]

        def count(name: str) -> None:
            for n in range(10):
                items = [{"id": {"S": name + half}, "n": {"N": str(n)}} for half in "12"]
                db.transact_write_items(TransactItems=[{"Put": {"TableName": "counters", "Item": i}} for i in items])

        # The three idle shards must not hold this record back.
        db.put_item(TableName="counters", Item={"id": {"S": "first"}})
        records = read(iterators(arn, "TRIM_HORIZON"), 1)
        with ThreadPoolExecutor() as pool:
            writers = pool.map(count, "abc")
            while len(records) < 61:
                places = iterators(arn, "AFTER_SEQUENCE_NUMBER", SequenceNumber=records[-1]["SequenceNumber"])
                records += read(places, 1, limit=3)
            list(writers)
        numbers = [int(r["SequenceNumber"]) for r in records]
        self.assertEqual(numbers, sorted(set(numbers)))
        for name in "a1", "a2", "b1", "b2", "c1", "c2":
            counts = [int(r["NewImage"]["n"]["N"]) for r in records if r["Keys"]["id"]["S"] == name]
            self.assertEqual(counts, list(range(10)))
        self.assertEqual(read(iterators(arn, "AT_SEQUENCE_NUMBER", SequenceNumber=str(numbers[2])), 59), records[2:])
