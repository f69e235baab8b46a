/** Makes the calls of test/client/alike_test.go, one on each line. */

import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import * as ll from "ledgerline";
import { all } from "./nodes.js";

const [name = "", seconds, ...addresses] = process.argv.slice(2);
const session = new ll.Client(addresses, { timeoutMs: Number(seconds) * 1000 }).session();
const [table, inShop, firstCounter, firstLoaded] = [session.table(name), { shop: 1 }, 1000, 10_000];
const keys = (first: number, length: number) => Array.from({ length }, (_, i) => ({ id: first + i }));
const ok = (call: Promise<unknown>) => call.then(() => "ok");
const setEmail = (id: number, email: string) => ({ table: name, update: { key: { id }, set: { email } } });

function addOne(key: object): Promise<unknown> {
  return table.update(key, { add: { n: 1 }, upsert: true }).catch(async (error: unknown) => {
    if (!(error instanceof ll.Overloaded)) throw error;
    return addOne(await sleep(50, key));
  });
}

/** A call gets its first word as a number, and its last as text. */
const calls: Record<string, (n: number, last: string) => Promise<unknown>> = {
  put: (id, email) => ok(table.put({ id, email })),
  create: (id, email) => ok(table.put({ id, email }, { if_absent: true })),
  get: async (id) => (await table.get({ id })).record.email,
  missing: () => session.table("missing").get({ id: 1 }),
  delete: (id) => ok(table.delete({ id })),
  lookup: async (_, email) => (await table.index("email").lookup({ email }))?.record.id ?? "none",
  swap: (id, other) => ok(session.transact([setEmail(id, "bob"), setEmail(Number(other), "ann")])),
  copy: async (id, to) => ok(table.put({ ...(await table.get({ id })).record, id: Number(to) })),
  load: (n) => ok(table.load(keys(firstLoaded, n).map((key) => ({ ...key, ...inShop })))),
  rows: async (limit) => (await all(table.index("shop").rows(inShop, { limit }))).length,
  count: () => table.index("shop").count(inShop),
  reshard: (shards) => ok(table.reshard(shards).then(() => table.waitUntilResharded())),
  add: (n) => ok(Promise.all(keys(firstCounter, n).map(addOne))),
  sum: async (n) =>
    (await table.getAll(keys(firstCounter, n))).reduce((sum, row) => sum + Number((row as ll.Row).record.n), 0),
};

for await (const line of createInterface(process.stdin)) {
  const [call = "", ...words] = line.split(" ");
  try {
    console.log(String(await calls[call]?.(Number(words[0]), words.at(-1) ?? "")));
  } catch (error) {
    if (!(error instanceof ll.LedgerlineError)) throw error;
    console.error(name, line, error.message);
    console.log(error instanceof ll.NoTable ? "no_table" : error.code);
  }
}
