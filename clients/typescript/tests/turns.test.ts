/** More calls at once than a node is sent. */

import assert from "node:assert/strict";
import http, { type ServerResponse } from "node:http";
import { test } from "node:test";
import * as ll from "ledgerline";
import { node } from "./nodes.js";

const row = { record: {}, version: 1 };
const gets = (db: ll.Client, length: number) =>
  Promise.allSettled(Array.from({ length }, (_, id) => db.table("t").get({ id })));

test("no call stays in line for a node that the client has turned from", async (t) => {
  let bad: number | undefined;
  const held: ServerResponse[] = [];
  // The node that is called first answers nothing, and drops its connections once it has all that it may get.
  const nodes = [0, 1].map((i) =>
    node(t, (_, response) => {
      if ((bad ??= i) !== i) return row;
      if (held.push(response) >= 128) for (const lost of held) lost.destroy();
      return undefined;
    }),
  );
  const results = await gets(new ll.Client(await Promise.all(nodes), { timeoutMs: 180_000 }), 600);
  assert.deepEqual([results.filter(({ status }) => status === "rejected"), held.length], [[], 128]);
});

test("no call stays in line for a frozen node, whose connections remain open", async (t) => {
  const requests = t.mock.method(http, "request").mock;
  let frozen: number | undefined;
  let lost = 0;
  // Mocked timers do not reach a socket's. So once the node has all that it may get, those that the client has set run out.
  const passTime = (port: number | undefined) => {
    for (const { result } of requests.calls) {
      if (result?.socket?.timeout && result.socket.remotePort === port) result.socket.setTimeout(1);
    }
  };
  const nodes = [0, 1].map((i) =>
    node(t, (_, response) => {
      if ((frozen ??= i) !== i || ++lost > 128) return row; // One too many fails the test, which need not wait.
      if (lost === 128) passTime(response.socket?.localPort);
      return undefined;
    }),
  );
  const results = await gets(new ll.Client(await Promise.all(nodes), { timeoutMs: 180_000 }), 600);
  assert.deepEqual([results.filter(({ status }) => status === "rejected"), lost], [[], 128]);
});

test("a healthy node serves a line that is longer than the timeout", async (t) => {
  let answers = 0;
  const now = performance.now.bind(performance);
  t.mock.method(performance, "now", () => now() + 50 * answers); // So the last call waits for over three minutes.
  const db = new ll.Client(await node(t, () => (answers++, row)), { timeoutMs: 180_000 });
  const results = await gets(db, 4000);
  assert.equal(results.filter(({ status }) => status === "rejected").length, 0);
});

test("in an outage the line ends with the calls ahead of it", async (t) => {
  let heard = 0;
  const results = await gets(new ll.Client(await node(t, () => void heard++), { timeoutMs: 600 }), 5000);
  assert.ok(results.every((result) => result.status === "rejected" && result.reason instanceof ll.Unavailable));
  assert.ok(heard < 2500, `${heard} requests`);
});

test("closing ends the calls in the line, and sends none", async (t) => {
  let heard = 0;
  const db = new ll.Client(await node(t, () => void (++heard === 128 && db.close())), { timeoutMs: 60_000 });
  assert.ok((await gets(db, 200)).every(({ status }) => status === "rejected"));
  assert.equal(heard, 128);
});
