/** The client against a real cluster. */

import assert from "node:assert/strict";
import { test } from "node:test";
import * as ll from "ledgerline";
import { all, node } from "./nodes.js";

const url = process.env.LEDGERLINE_URL ?? "";
const db = new ll.Client(url, { timeoutMs: 60_000 });

async function newTable(name: string, more: Partial<ll.TableDefinition> = {}): Promise<ll.Table> {
  await db.table(name).create({ key: ["id"], shards: 3, ...more });
  return db.table(name);
}

test("every value comes back as it was put", async () => {
  const table = await newTable("values");
  const record = {
    id: 2n ** 70n,
    near: [Number.MAX_SAFE_INTEGER, 2n ** 53n + 1n, -(2n ** 63n), 0.1, 1e-7, 0.30000000000000004, 1e21, -1.5e300],
    long: new ll.Decimal("0.12345678901234567890123456789"),
    text: '12345678901234567890 1e5 \\" \0 😀',
    bytes: Buffer.from([0, 255]),
    set: new Set(["a", "b"]),
    ["__proto__"]: { version: 1, nothing: null },
  };
  const { version } = await table.put(record);
  assert.equal(typeof version, "bigint");
  assert.deepEqual(await table.get({ id: record.id }), { record, version });
  await table.put({ id: 1, at: new Date(0) });
  assert.equal((await table.get({ id: 1 })).record.at, "1970-01-01T00:00:00.000000000Z");
  await table.put({ id: 1, price: { toJSON: () => "5 EUR" } });
  assert.equal((await table.get({ id: 1 })).record.price, "5 EUR");
  for (const bad of [undefined, NaN, new Map(), () => 0, [1, undefined]]) {
    await assert.rejects(table.put({ id: 2, bad }), TypeError);
  }
  await assert.rejects(table.get({ id: 2 }), ll.NotFound);
  await assert.rejects(db.table("missing").get({ id: 2 }), ll.NoTable);
});

test("guards and unique values hold", async () => {
  const table = await newTable("accounts", {
    indexes: [{ name: "by_email", partition: ["email"], unique: true, shards: 1 }],
  });
  const { version } = await table.put({ id: 1, email: "a" });
  await assert.rejects(table.put({ id: 2, email: "a" }), { name: "Duplicate", index: "by_email" });
  await assert.rejects(table.delete({ id: 1 }, { if_version: undefined }), ll.Invalid);
  const stale = { if_version: version + 1n, return_on_failure: true };
  await assert.rejects(table.delete({ id: 1 }, stale), {
    code: "condition_failed",
    record: { id: 1, email: "a" },
    version,
  });
  const condition = { field: "email", op: "eq", value: "a" } as const;
  const { record } = await table.update({ id: 1 }, { add: { n: 1 }, if_version: version, condition });
  assert.deepEqual((await table.index("by_email").lookup({ email: "a" }))?.record, record);
  assert.equal(await table.index("by_email").lookup({ email: "b" }), undefined);
});

test("batches, pages, totals and a session's token", async () => {
  const table = await newTable("orders");
  await table.index("by_shop").create({ partition: ["shop"], sort: ["id"], include: ["total"], shards: 2 });
  await table.index("by_shop").waitUntilReady();
  const session = db.session();
  const orders = Array.from({ length: 2500 }, (_, id) => ({
    id,
    shop: 1,
    total: new ll.Decimal("1000000000000000.01"),
  }));
  assert.equal(await session.table("orders").load(orders), 2500);
  const index = db.session(session.token).table("orders").index("by_shop");
  assert.deepEqual(
    (await all(index.rows({ shop: 1 }, { limit: 700 }))).map((row) => row.record),
    orders,
  );
  const { count, sum } = await index.totals({ shop: 1 }, ["total"]);
  assert.deepEqual([count, sum, await table.count()], [2500, { total: 2500000000000000025n }, 2500]);
  assert.equal((await all(table.scan())).length, 2500);
  const results = await table.writeAll([
    { delete: { key: { id: 0 }, return_old: true } },
    { put: { record: { no: "key" } } },
  ]);
  assert.deepEqual([(results[0] as ll.Written).old, results[1] instanceof ll.Invalid], [orders[0], true]);
  const [gone, kept] = await table.getAll([{ id: 0 }, { id: 1 }]);
  assert.deepEqual([gone instanceof ll.NotFound, (kept as ll.Row).record], [true, orders[1]]);
  assert.throws(() => db.session(session.token.slice(1)), ll.Invalid);
});

test("transactions and the feed", async () => {
  const table = await newTable("stock", { changes: { keep_s: 600 } });
  const put = { table: "stock", put: { record: { id: 1 } } };
  await assert.rejects(db.transact([put, { table: "stock", check: { key: { id: 2 }, if_version: 5n } }]), { item: 1 });
  const [written, checked] = await db
    .session()
    .transact([put, { table: "stock", check: { key: { id: 2 }, if_absent: true } }]);
  assert.equal(checked, undefined);
  const rows = await db.transactGet([1, 2].map((id) => ({ table: "stock", key: { id } })));
  assert.deepEqual(rows, [{ record: { id: 1 }, version: written?.version }, undefined]);
  const seen = [];
  for await (const page of table.watch()) {
    seen.push(...page.changes.map((change) => change.record));
    if (seen.length === 2) break;
    if (page.changes.length > 0) await table.delete({ id: 1 });
  }
  assert.deepEqual(seen, [{ id: 1 }, null]);
});

test("a failed build names its duplicates", async () => {
  const table = await newTable("twice");
  await table.load(Array.from({ length: 50 }, (_, id) => ({ id, email: `e${id % 25}` })));
  const [index, unique] = [table.index("once"), { partition: ["email"], unique: true, shards: 1 }];
  assert.equal((await index.sample(unique)).duplicates, 25);
  await index.create(unique);
  await assert.rejects(index.waitUntilReady(), ll.IndexNotReady);
  assert.equal((await index.duplicates()).length, 25);
  await table.drop();
  await assert.rejects(table.status(), ll.NoTable);
});

test("each write takes effect once, though replies are lost and a node is dead", async (t) => {
  const table = await newTable("counters");
  let replies = 0;
  const lossy = await node(t, async (body, response, request) => {
    const reply = await (await fetch(url + request.url, { method: "POST", body: JSON.stringify(body) })).text();
    if (replies++ % 2 === 0) response.destroy();
    else response.writeHead(reply.startsWith('{"error"') ? 503 : 200).end(reply);
  });
  const far = new ll.Client([lossy, "127.0.0.1:1"], { timeoutMs: 60_000 });
  const update = { key: { id: 1 }, add: { n: 1 }, upsert: true };
  for (let i = 0; i < 10; i++) {
    await far.table("counters").update(update.key, update);
    await far.table("counters").writeAll([{ update }]);
    await far.transact([{ table: "counters", update }]);
  }
  assert.deepEqual([(await table.get({ id: 1 })).record.n, replies >= 60], [30, true]);
});

test("a clock that is an hour off does no harm", async (t) => {
  await newTable("clocks");
  const now = Date.now;
  for (const hours of [1, -1]) {
    t.mock.method(Date, "now", () => now() + hours * 3_600_000);
    const table = new ll.Client(url, { timeoutMs: 60_000 }).table("clocks");
    assert.equal((await table.put({ id: hours }, { if_absent: true })).token === "", false);
    assert.equal(await new ll.Client(url, { timeoutMs: 60_000 }).table("clocks").load([{ id: 2 }]), 1);
  }
});

test("a session sends a table only its own part of the token", async (t) => {
  const session = db.session();
  const tokens: string[] = [];
  for (const name of ["left", "right"]) {
    await newTable(name);
    tokens.push((await session.table(name).put({ id: 1 })).token);
  }
  assert.equal(session.token, ll.mergeTokens(...tokens));
  const spy = await node(t, (body) => ({ rows: [], cursor: body.tokens?.join() }));
  const page = await new ll.Client(spy).session(session.token).table("left").index("x").query({ id: 1 });
  assert.equal(page.cursor, tokens[0]);
  await assert.rejects(new ll.Client(spy).session(session.token).table("left").put({ id: 2 }), /another cluster/);
});
