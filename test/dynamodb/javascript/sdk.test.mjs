// Drives a cluster with AWS's SDK for JavaScript. Run it with `./test.sh dynamodb`.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { DynamoDB } from "@aws-sdk/client-dynamodb";
import { DynamoDBStreams } from "@aws-sdk/client-dynamodb-streams";
import { DynamoDBDocument, paginateQuery } from "@aws-sdk/lib-dynamodb";

const endpoint = process.env.LEDGERLINE_URL;
assert.ok(endpoint, "LEDGERLINE_URL must be set, or the SDK would address Amazon");
const config = { endpoint, region: "us-east-1", credentials: { accessKeyId: "any", secretAccessKey: "any" } };
const raw = new DynamoDB({ ...config, maxAttempts: 10 });
const streams = new DynamoDBStreams({ ...config, maxAttempts: 10 });
const db = DynamoDBDocument.from(raw);

async function create(TableName, more = {}) {
  const { TableDescription } = await raw.createTable({
    TableName,
    BillingMode: "PAY_PER_REQUEST",
    KeySchema: [{ AttributeName: "pk", KeyType: "HASH" }, { AttributeName: "sk", KeyType: "RANGE" }],
    AttributeDefinitions: [{ AttributeName: "pk", AttributeType: "S" }, { AttributeName: "sk", AttributeType: "N" }],
    ...more,
  });
  return TableDescription;
}

const key = (sk) => ({ pk: "a", sk });

test("every type comes back as it was put, and a failed condition has its exception", async () => {
  const { TableName } = await create("js_items");
  const Item = { ...key(1), bytes: Uint8Array.of(0, 255), set: new Set(["x"]), map: { list: [1.5, null, true, "é"] } };
  const put = () => db.put({ TableName, Item, ConditionExpression: "attribute_not_exists(pk)" });
  await put();
  await assert.rejects(put, { name: "ConditionalCheckFailedException" });
  assert.deepEqual((await db.get({ TableName, Key: key(1) })).Item, Item);
});

test("the paginator and PartiQL read what a batch wrote", async () => {
  const { TableName } = await create("js_pages");
  const items = Array.from({ length: 25 }, (_, sk) => key(sk));
  let RequestItems = { [TableName]: items.map((Item) => ({ PutRequest: { Item } })) };
  while (RequestItems[TableName]) {
    RequestItems = (await db.batchWrite({ RequestItems })).UnprocessedItems;
  }
  const query = { TableName, KeyConditionExpression: "pk = :pk", ExpressionAttributeValues: { ":pk": "a" } };
  const read = [];
  for await (const page of paginateQuery({ client: db, pageSize: 7 }, query)) {
    read.push(...page.Items);
  }
  assert.deepEqual(read, items);
  const select = { Statement: `SELECT * FROM ${TableName} WHERE pk = ? AND sk >= ?`, Parameters: ["a", 20] };
  assert.deepEqual((await db.executeStatement(select)).Items, items.slice(20));
});

test("a transaction takes effect once, or is cancelled whole", async () => {
  const { TableName } = await create("js_transactions");
  await db.put({ TableName, Item: { ...key(0), stock: 1 } });
  const Update = {
    TableName,
    Key: key(0),
    UpdateExpression: "SET stock = stock - :one",
    ConditionExpression: "stock >= :one",
    ExpressionAttributeValues: { ":one": 1 },
  };
  const buy = (order) => db.transactWrite({
    ClientRequestToken: `order-${order}`,
    TransactItems: [{ Put: { TableName, Item: key(order) } }, { Update }],
  });
  await buy(1);
  await buy(1);
  await assert.rejects(buy(2), (error) => {
    assert.deepEqual(error.CancellationReasons.map((reason) => reason.Code), ["None", "ConditionalCheckFailed"]);
    return error.name === "TransactionCanceledException";
  });
  const TransactItems = [0, 1, 2].map((sk) => ({ Get: { TableName, Key: key(sk) } }));
  const { Responses } = await db.transactGet({ TransactItems });
  assert.deepEqual(Responses.map((response) => response.Item), [{ ...key(0), stock: 0 }, key(1), undefined]);
});

test("a stream has an item's changes in order", async () => {
  const StreamSpecification = { StreamEnabled: true, StreamViewType: "NEW_IMAGE" };
  const { TableName, LatestStreamArn: StreamArn } = await create("js_streams", { StreamSpecification });
  const { Shards } = (await streams.describeStream({ StreamArn })).StreamDescription;
  const places = await Promise.all(
    Shards.map(({ ShardId }) => streams.getShardIterator({ StreamArn, ShardId, ShardIteratorType: "TRIM_HORIZON" })),
  );
  await db.put({ TableName, Item: key(1) });
  await db.put({ TableName, Item: { ...key(1), seen: true } });
  await db.delete({ TableName, Key: key(1) });
  const events = [];
  for (const deadline = Date.now() + 120_000; events.length < 3 && Date.now() < deadline; await sleep(50)) {
    for (const place of places) {
      const page = await streams.getRecords({ ShardIterator: place.ShardIterator });
      events.push(...page.Records.map((record) => record.eventName));
      place.ShardIterator = page.NextShardIterator;
    }
  }
  assert.deepEqual(events, ["INSERT", "MODIFY", "REMOVE"]);
});
