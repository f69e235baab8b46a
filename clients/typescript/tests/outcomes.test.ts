/** What the client tells its callers, against scripted nodes that cut, stall and refuse. */

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { copyFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import * as ll from "ledgerline";
import { listen, node } from "./nodes.js";

const key = { id: 1 };
const written = { version: 1, token: "" };
const refusal = (code: string, more = {}) => ({ error: { code, message: "no", ...more } });
const tableAt = (addresses: string | string[], timeoutMs = 30_000) =>
  new ll.Client(addresses, { timeoutMs }).table("t");

test("only a write that may have arrived is in doubt", async (t) => {
  await assert.rejects(tableAt("127.0.0.1:1", 200).put(key), ll.Unavailable);
  const tries: ll.Identity[] = [];
  const silent = await node(t, (body) => void tries.push(body));
  const error = await tableAt(silent, 3000)
    .put(key)
    .catch((e: unknown) => e);
  assert.ok(error instanceof ll.OutcomeUnknown);
  assert.deepEqual(
    tries.slice(0, 2).map((sent) => [sent.request_id, sent.retry]),
    [
      [error.request_id, undefined],
      [error.request_id, true],
    ],
  );
  await assert.rejects(tableAt(silent, 200).get(key), ll.Unavailable);
  for (const second of [refusal("forbidden"), refusal("unavailable"), refusal("from_the_future")]) {
    const address = await node(t, (body) => (body.retry ? second : refusal("outcome_unknown")));
    await assert.rejects(tableAt(address, 1000).put(key), ll.OutcomeUnknown);
    assert.ok((await tableAt(address, 1000).writeAll([{ put: { record: key } }]))[0] instanceof ll.OutcomeUnknown);
  }
});

test("a caller that changes its record changes no try", async (t) => {
  const [record, sent]: [{ id: number }, number[]] = [{ id: 1 }, []];
  const address = await node(t, (body) => (sent.push(body.record.id) < 2 ? refusal("outcome_unknown") : written));
  const put = tableAt(address).put(record);
  record.id = 2;
  await put;
  assert.deepEqual(sent, [1, 1]);
});

test("writeAll fetches old records for as long as some come, and none passes for absent", async (t) => {
  const writes = Array.from({ length: 50 }, (_, id) => ({ delete: { key: { id }, return_old: true } }));
  const oneAtATime = await node(t, async (body) => {
    await sleep(50);
    return {
      results: body.writes.map((_: unknown, i: number) => ({ ...written, ...(i ? { cut: true } : { old: key }) })),
    };
  });
  const results = await tableAt(oneAtATime, 2000).writeAll(writes);
  assert.deepEqual(
    results.map((result) => (result as ll.Written).old),
    Array(50).fill(key),
  );
  const never = await node(t, (body) => ({
    results: [body.retry ? refusal("unavailable") : { ...written, cut: true }],
  }));
  const [result] = await tableAt(never, 1000).writeAll(writes.slice(0, 1));
  assert.ok(result instanceof ll.OutcomeUnknown && result.request_id);
});

test("a load goes on for as long as a rate lets some through", async (t) => {
  const busy = refusal("overloaded", { retry_after_ms: 400 });
  const address = await node(t, (body) => ({
    results: body.writes.map((_: unknown, i: number) => (i ? busy : written)),
  }));
  const began = performance.now();
  assert.equal(await tableAt(address, 3000).load(Array(10).fill(key)), 10);
  assert.ok(performance.now() - began > 9 * 400);
});

test("the wait for a resharding moves on from a node that is cut off", async (t) => {
  let cutOff: number | undefined;
  const nodes = [0, 1].map((i) => node(t, () => ({ unconfirmed: (cutOff ??= i) === i })));
  await tableAt(await Promise.all(nodes)).waitUntilResharded(AbortSignal.timeout(20_000));
});

test("duplicates are listed by a node that takes no samples", async (t) => {
  const duplicates = [{ match: key, keys: [key] }];
  const old = await node(t, (body, _, { url }) => {
    const state = url?.includes("x.duplicates") ? "ready" : "failed";
    return body.skip_sample ? refusal("invalid") : { version: 1, state, types: [{ field: "id" }], duplicates };
  });
  assert.deepEqual(await tableAt(old).index("x").duplicates(), duplicates);
});

test("a watch ends once every node is of another cluster", { timeout: 60_000 }, async (t) => {
  const stranger = await node(t, () => refusal("unavailable"));
  const db = new ll.Client(stranger, { cluster: "earlier" });
  t.after(() => db.close());
  await assert.rejects(db.table("t").watch().next(), ll.CursorExpired);
});

test("a call that a node lacks denies no record", async (t) => {
  const address = await node(t, () => refusal("not_found", { message: "no such path: see docs/api.md" }));
  assert.ok((await tableAt(address).getAll([key]))[0] instanceof ll.Invalid);
});

test("batches move on from a node that is cut off", async (t) => {
  const nodes = [refusal("unavailable"), { ...written, record: key }].map((result) =>
    node(t, () => ({ results: [result] })),
  );
  for (let i = 0; i < 10; i++) {
    const results = await tableAt(await Promise.all(nodes)).getAll([key]);
    results.push(...((await tableAt(await Promise.all(nodes)).writeAll([{ put: { record: key } }])) as ll.Row[]));
    assert.ok(!results.some((result) => result instanceof Error));
  }
});

test("any answer of a table binds the client to its cluster", async (t) => {
  for (const [reply, cluster] of [
    [refusal("not_found"), "first"],
    [refusal("not_found", { reason: "no_table" }), undefined],
  ]) {
    const db = new ll.Client(await node(t, () => reply));
    await assert.rejects(db.table("t").get(key), ll.NotFound);
    assert.equal(db.cluster, cluster);
  }
});

test("a slow reply may take all of the timeout and no more", async (t) => {
  const address = await node(t, async (_, response) => {
    for (const letter of JSON.stringify({ record: key, version: 1 })) await sleep(80, response.write(letter));
    response.end();
  });
  assert.deepEqual((await tableAt(address, 6000).get(key)).record, key);
  await assert.rejects(tableAt(address, 1000).get(key), ll.Unavailable);
});

test("only a map inside a record stands for bytes", async (t) => {
  const spelled = { $bytes: "AP8=" };
  const table = tableAt(await node(t, (body) => ({ record: body.key, version: 1 })));
  assert.deepEqual((await table.get(spelled)).record, spelled);
  assert.deepEqual((await table.get({ list: [spelled] })).record, { list: [Buffer.from([0, 255])] });
});

test("closing ends a watch", async (t) => {
  const db = new ll.Client(await node(t, () => void db.close()));
  assert.equal((await db.table("t").watch().next()).done, true);
});

test("doubtful settings are refused", () => {
  for (const address of ["https://a:1", "a:1/path", "user:secret@a:1", "", "ftp://a"])
    assert.throws(() => new ll.Client(address), TypeError);
  assert.throws(() => new ll.Client("a:1", { apiKey: "secret" }), /only over TLS/);
  assert.throws(() => new ll.Client("http://a:1", { tls: {} }), /https/);
  assert.throws(() => new ll.Client("a:1", { tls: {}, apiKey: "secret\n" }), /newline/);
});

test("a running client heeds a list of revocations that is put beside its certificate", async (t) => {
  const own = mkdtempSync(join(tmpdir(), "trust"));
  t.after(() => rmSync(own, { recursive: true }));
  const authority = join(own, "authority");
  const [first] = JSON.parse(readFileSync(process.env.LEDGERLINE_CLUSTER_JSON ?? "", "utf8")).nodes;
  const certs = (...args: string[]) =>
    spawnSync(first.argv[0], ["certs", ...args, authority], { encoding: "utf8" }).stdout;
  certs("127.0.0.1", "other", "--dir");
  copyFileSync(join(authority, "ca.crt"), join(own, "ca.crt"));
  const [ofOther, ofBoth] = ["other", "127.0.0.1"].map((name) => {
    const line = certs("list", "--dir")
      .split("\n")
      .find((text) => text.includes(name));
    // It writes the list, and then fails to tell that node, which has no TLS.
    const serial = line?.match(/[0-9a-f]{10,}/)?.[0] ?? "";
    certs("revoke", serial, "--force", "--addr", first.grpc, "--timeout", "100ms", "--certs");
    return readFileSync(join(authority, "revoked.crl"), "utf8");
  });
  const [cert, secret] = ["crt", "key"].map((kind) => readFileSync(join(authority, `nodes/127.0.0.1/node.${kind}`)));
  const heard: unknown[] = [];
  const server = createServer({ cert, key: secret }, (request, response) =>
    response.end(`{"n":${heard.push(request.headers.authorization)}}`),
  );
  const address = await listen(t, server);
  await assert.rejects(new ll.Client(address, { tls: {}, timeoutMs: 500 }).status(), ll.Unavailable);
  const db = new ll.Client(address, { tls: own, apiKey: "secret", timeoutMs: 2000 });
  let connections = 0;
  server.on("secureConnection", () => connections++);
  for (const [lists, refused] of [
    [ofOther, false],
    [ofOther, false],
    [ofBoth, true],
    [ofOther, true],
  ] as const) {
    writeFileSync(join(own, "revoked.crl"), lists ?? "");
    await sleep(1100);
    await (refused ? assert.rejects(db.status(), /revoked|timed out/) : db.status());
    if (!refused) assert.equal(connections, 1, "a sound node keeps its connection");
  }
  assert.deepEqual(heard, ["Bearer secret", "Bearer secret"]);
});
