"""Drives a cluster with boto3 and the AWS CLI. Run it with tools/with-cluster."""

import json
import os
import subprocess
import time
import unittest
from decimal import Decimal

import boto3
from boto3.dynamodb.conditions import Attr, Key
from botocore.exceptions import ClientError

os.environ.update(AWS_ACCESS_KEY_ID="any", AWS_SECRET_ACCESS_KEY="any", AWS_DEFAULT_REGION="us-east-1", AWS_PAGER="")
os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
URL = os.environ["LEDGERLINE_URL"]


def aws(*arguments):
    done = subprocess.run(["aws", "dynamodb", *arguments, "--endpoint-url", URL], capture_output=True, text=True)
    return json.loads(done.stdout or "{}") if done.returncode == 0 else done.stderr


def eventually(holds):
    deadline = time.monotonic() + 120
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def key(*names):
    return [{"AttributeName": name, "KeyType": kind} for name, kind in zip(names, ["HASH", "RANGE"])]


def types(**by_name):
    return [{"AttributeName": name, "AttributeType": kind} for name, kind in by_name.items()]


class Tools(unittest.TestCase):
    def test_transactions(self) -> None:
        resource = boto3.resource("dynamodb", endpoint_url=URL)
        resource.create_table(
            TableName="wallets", BillingMode="PAY_PER_REQUEST", KeySchema=key("id"), AttributeDefinitions=types(id="S")
        )
        db = resource.meta.client

        def part(action: str, name: str, **more: object) -> dict[str, object]:
            return {action: {"TableName": "wallets", "Key": {"id": name}, **more}}

        pay = part("Update", "ann", UpdateExpression="ADD n :one", ExpressionAttributeValues={":one": 1})
        for _ in range(2):
            db.transact_write_items(TransactItems=[pay, part("Delete", "bob")], ClientRequestToken="once")
        with self.assertRaises(db.exceptions.IdempotentParameterMismatchException):
            db.transact_write_items(TransactItems=[pay], ClientRequestToken="once")

        absent = {"ConditionExpression": "attribute_not_exists(n)", "ReturnValuesOnConditionCheckFailure": "ALL_OLD"}
        put = {"Put": {"TableName": "wallets", "Item": {"id": "bob"}}}
        with self.assertRaises(db.exceptions.TransactionCanceledException) as cancelled:
            db.transact_write_items(TransactItems=[put, part("ConditionCheck", "ann", **absent)])
        reasons = cancelled.exception.response["CancellationReasons"]
        self.assertEqual([reason["Code"] for reason in reasons], ["None", "ConditionalCheckFailed"])
        self.assertEqual(reasons[1]["Item"]["n"], {"N": "1"})
        found = db.transact_get_items(TransactItems=[part("Get", "ann"), part("Get", "bob")])
        self.assertEqual(found["Responses"], [{"Item": {"id": "ann", "n": 1}}, {}])

    def test_the_guides_unique_email(self):
        aws(
            "create-table",
            "--table-name",
            "users",
            "--billing-mode",
            "PAY_PER_REQUEST",
            "--attribute-definitions",
            "AttributeName=id,AttributeType=S",
            "AttributeName=email,AttributeType=S",
            "--key-schema",
            "AttributeName=id,KeyType=HASH",
            "--global-secondary-indexes",
            "IndexName=by_email,KeySchema=[{AttributeName=email,KeyType=HASH}],Projection={ProjectionType=ALL}",
            "--tags",
            "Key=ledgerline:unique,Value=by_email",
        )
        self.assertEqual(
            aws(
                "put-item",
                "--table-name",
                "users",
                "--item",
                '{"id": {"S": "ann"}, "email": {"S": "ann@example.com"}}',
            ),
            {},
        )
        self.assertIn(
            "ConditionalCheckFailedException",
            aws(
                "put-item",
                "--table-name",
                "users",
                "--item",
                '{"id": {"S": "bob"}, "email": {"S": "ann@example.com"}}',
            ),
        )
        found = aws(
            "query",
            "--table-name",
            "users",
            "--index-name",
            "by_email",
            "--consistent-read",
            "--key-condition-expression",
            "email = :e",
            "--expression-attribute-values",
            '{":e": {"S": "ann@example.com"}}',
        )
        self.assertEqual([item["id"] for item in found["Items"]], [{"S": "ann"}])
        self.assertEqual(aws("execute-statement", "--statement", "SELECT * FROM users")["Items"], found["Items"])

    def test_a_table_through_its_life(self):
        table = boto3.resource("dynamodb", endpoint_url=URL).create_table(
            TableName="orders",
            BillingMode="PAY_PER_REQUEST",
            KeySchema=key("shop", "id"),
            AttributeDefinitions=types(shop="S", id="N", total="N"),
            LocalSecondaryIndexes=[
                {
                    "IndexName": "by_total",
                    "KeySchema": key("shop", "total"),
                    "Projection": {"ProjectionType": "KEYS_ONLY"},
                }
            ],
        )
        table.wait_until_exists()
        with table.batch_writer() as batch:
            for i in range(1200):
                # Every hundredth has a buyer of the wrong type for the index that comes later.
                batch.put_item(
                    {"shop": "a", "id": i, "total": Decimal(-i) / 4, "buyer": "b" if i % 100 else i, "tags": {"x"}}
                )

        everything = table.query(KeyConditionExpression=Key("shop").eq("a"), FilterExpression=Attr("total").gt(-1))
        self.assertEqual(
            (everything["Count"], everything["ScannedCount"], everything.get("LastEvaluatedKey")), (4, 1200, None)
        )
        rest = table.query(KeyConditionExpression=Key("shop").eq("a"), ExclusiveStartKey={"shop": "a", "id": 9})
        self.assertEqual([item["id"] for item in rest["Items"]], list(range(10, 1200)))
        self.assertEqual(table.scan(ExclusiveStartKey={"shop": "a", "id": 9}, Select="COUNT")["Count"], 1190)
        cheapest = table.query(IndexName="by_total", KeyConditionExpression=Key("shop").eq("a"), Limit=1)
        self.assertEqual(cheapest["Items"], [{"shop": "a", "id": 1199, "total": Decimal("-299.75")}])
        changed = table.update_item(
            Key={"shop": "a", "id": 1},
            UpdateExpression="ADD tags :t SET #t = #t + :d",
            ReturnValues="UPDATED_NEW",
            ExpressionAttributeNames={"#t": "total"},
            ExpressionAttributeValues={":t": {"y"}, ":d": Decimal("0.35")},
        )
        self.assertEqual(changed["Attributes"], {"tags": {"x", "y"}, "total": Decimal("0.1")})

        table.update_item(Key={"shop": "c", "id": 1}, UpdateExpression="REMOVE tags")
        self.assertNotIn("Item", table.get_item(Key={"shop": "c", "id": 1}))

        client = table.meta.client
        table.update(
            AttributeDefinitions=types(buyer="S"),
            GlobalSecondaryIndexUpdates=[
                {
                    "Create": {
                        "IndexName": "by_buyer",
                        "KeySchema": key("buyer"),
                        "Projection": {"ProjectionType": "ALL"},
                    }
                }
            ],
        )
        eventually(
            lambda: (
                client.describe_table(TableName="orders")["Table"]["GlobalSecondaryIndexes"][0]["IndexStatus"]
                == "ACTIVE"
            )
        )
        pages = [
            page
            for segment in range(3)
            for page in client.get_paginator("scan").paginate(
                TableName="orders", IndexName="by_buyer", Segment=segment, TotalSegments=3, Limit=500
            )
        ]
        self.assertEqual(
            sorted(item["id"] for page in pages for item in page["Items"]), [i for i in range(1200) if i % 100]
        )
        with self.assertRaisesRegex(ClientError, "ValidationException"):
            table.update_item(Key={"shop": "a", "id": 1}, UpdateExpression="SET buyer = id")

        client.update_time_to_live(
            TableName="orders", TimeToLiveSpecification={"AttributeName": "until", "Enabled": True}
        )
        table.put_item(Item={"shop": "b", "id": 0, "until": int(time.time())})
        eventually(lambda: "Item" not in table.get_item(Key={"shop": "b", "id": 0}))
        table.delete()
        table.wait_until_not_exists()
