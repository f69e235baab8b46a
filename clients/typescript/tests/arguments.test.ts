/** A call sends what its arguments held when it began, or refuses them. */

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { runInNewContext } from "node:vm";
import * as ll from "ledgerline";
import { all, node } from "./nodes.js";

const written = { version: 1, token: "" };

/** Its node has two pages for every query, and notes each request's body. */
async function spy(t: TestContext): Promise<[ll.Client, any[]]> {
  const heard: any[] = [];
  const address = await node(t, (body) => {
    heard.push(body);
    const page = body.cursor ? { rows: [{ record: {} }] } : { rows: [], cursor: "next" };
    return { ...written, ...page, results: (body.writes ?? body.keys ?? body.gets)?.map(() => written), tokens: {} };
  });
  return [new ll.Client(address, { timeoutMs: Infinity }), heard];
}

type Fields = { id: string };
const filterOf = (value: Fields) => ({ field: "f", op: "eq", value }) as const;
const calls: Record<string, (db: ll.Session, fields: Fields, options: any) => Promise<unknown>> = {
  get: (db, key) => db.table("t").get(key),
  getAll: (db, key) => db.table("t").getAll([key]),
  put: (db, record, options) => db.table("t").put(record, options),
  update: (db, key, options) => db.table("t").update(key, options),
  delete: (db, key, options) => db.table("t").delete(key, options),
  writeAll: (db, record) => db.table("t").writeAll([{ put: { record } }]),
  load: (db, record) => db.table("t").load([{}, record]),
  transact: (db, record, options) => db.transact([{ table: "t", put: { record } }], options),
  transactGet: (db, key) => db.transactGet([{ table: "t", key }]),
  query: (db, match, options) => db.table("t").query(match, options),
  lookup: (db, match) => db.table("t").index("i").lookup(match),
  count: (db, match, options) => db.table("t").count(match, options),
  totals: (db, match, options) => db.table("t").totals(match, ["n"], options),
  rows: (db, match, options) => all(db.table("t").rows(match, options)),
  scan: (db, value) => all(db.table("t").scan({ filter: filterOf(value) })),
  scanPage: (db, value) => db.table("t").scanPage({ filter: filterOf(value) }),
  watch: (db, _, options) => db.table("t").watch(options).next(),
  create: (db, where) =>
    db
      .table("t")
      .index("i")
      .create({ partition: ["p"], where }),
};

for (const [name, call] of Object.entries(calls)) {
  test(`${name} has read its arguments when it returns`, async (t) => {
    const [db, heard] = await spy(t);
    const [fields, options] = [{ id: "first" }, { request_id: "first", tokens: ["first"] }];
    const made = call(db.session(), fields, options);
    fields.id = options.request_id = options.tokens[0] = "second";
    await made;
    assert.match(JSON.stringify(heard.at(-1)), /first/);
    assert.doesNotMatch(JSON.stringify(heard), /second/);
  });
}

test("an object whose fields are not all its own is refused", async (t) => {
  class Price {
    currency = "EUR";
    readonly #cents = 1990;
    get cents(): number {
      return this.#cents;
    }
  }
  class Secret {
    readonly #word = "a";
    reveal(): string {
      return this.#word;
    }
  }
  const [db, heard] = await spy(t);
  const table = db.table("t");
  const heirs = [{ days: 2 }, Object.assign(Object.create(null), { days: 2 })].map((usual) => Object.create(usual));
  for (const bad of [new Price(), new Secret(), ...heirs]) {
    await assert.rejects(table.put({ id: 1, list: [bad] }), TypeError);
    await assert.rejects(table.update({ id: 1 }, { set: bad }), TypeError);
    await assert.rejects(table.index("i").create({ partition: ["p"], where: bad }), TypeError);
  }
  await assert.rejects(table.delete({ id: 1 }, Object.create({ if_version: 1n })), /if_version/);
  assert.equal(heard.length, 0);
  class Order {
    id = 1;
    ship(): void {}
  }
  await table.put({ order: new Order(), bare: Object.create(null) });
  assert.deepEqual(heard[0].record, { order: { id: 1 }, bare: {} });
});

test("values of another realm are stored as ours are", async (t) => {
  const [db, heard] = await spy(t);
  await db.table("t").put(runInNewContext("({ at: new Date(0), set: new Set([new Uint8Array([1])]), none: {} })"));
  assert.deepEqual(heard[0].record, {
    at: "1970-01-01T00:00:00.000000000Z",
    set: { $set: [{ $bytes: "AQ==" }] },
    none: {},
  });
});

test("a request id or a cursor that is null or empty is none", async (t) => {
  const [db, heard] = await spy(t);
  const table = db.table("t");
  for (const none of [null, ""] as any[]) {
    const identity = { request_id: none, retry: none };
    await table.put({ id: 1 }, identity);
    await db.transact([{ table: "t", put: { record: {} } }], identity);
    await table.writeAll([{ put: { record: {}, ...identity } }]);
    await table.query({ id: 1 }, { cursor: none, after: { n: 3 } });
    const [put, transaction, batch, query] = heard.splice(0);
    for (const write of [put, transaction, batch.writes[0].put]) assert.match(write.request_id, /^[-0-9a-f]{36}$/);
    assert.deepEqual(query.after, { n: 3 });
  }
});
