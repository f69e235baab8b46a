/** Nodes that a test scripts. */

import { once } from "node:events";
import { createServer, type IncomingMessage, type Server, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import type { TestContext } from "node:test";

export async function listen(t: TestContext, server: Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

/** A script takes a request's body, and returns the reply's. After undefined it is the script that answers, or nobody. */
export function node(
  t: TestContext,
  script: (body: any, response: ServerResponse, request: IncomingMessage) => unknown,
) {
  const server = createServer(async (request, response) => {
    const body = JSON.parse((await text(request)) || "{}");
    const reply = request.url === "/healthz" ? {} : await script(body, response, request);
    if (reply === undefined) return;
    response.writeHead("error" in (reply as object) ? 404 : 200, {
      "Ledgerline-Time": Date.now(),
      "Ledgerline-Cluster": "first",
    });
    response.end(JSON.stringify(reply));
  });
  return listen(t, server);
}

export async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const found = [];
  for await (const item of items) found.push(item);
  return found;
}
