/** One exchange with one node, over connections that are kept. */

import http from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { TLSSocket } from "node:tls";
import { OutcomeUnknown, Unavailable } from "./errors.js";
import type { Trust } from "./trust.js";

export interface Exchange {
  url: URL;
  method: string;
  headers: Record<string, string>;
  payload?: string;
  /** How long the node may neither take nor send a byte. A slow link is no reason to try another node. */
  silenceMs: number;
  leftMs: number;
}

export interface Response {
  status: number | undefined;
  headers: http.IncomingHttpHeaders;
  body: string;
}

export class Connections {
  readonly #agent: http.Agent;

  constructor(private readonly trust: Trust | undefined) {
    const options = { keepAlive: true }; // Turns bounds the connections, since a request in the agent's queue keeps its node.
    // A resumed session would not show the node's certificate.
    this.#agent = trust
      ? new https.Agent({ ...trust.options, ...options, maxCachedSessions: 0 })
      : new http.Agent(options);
  }

  close(): void {
    this.#agent.destroy();
  }

  /** Rejects with Unavailable if nothing was sent, and with OutcomeUnknown if the reply was lost. */
  exchange({ url, method, headers, payload = "", silenceMs, leftMs }: Exchange): Promise<Response> {
    const request = (this.trust ? https : http).request(url, {
      method,
      agent: this.#agent,
      timeout: Math.ceil(silenceMs),
      headers: { ...headers, "Content-Length": Buffer.byteLength(payload) },
    });
    let sent = false;
    let deadline: NodeJS.Timeout | undefined;
    return new Promise<Response>((resolve, reject) => {
      const fail = (cause: Error) => {
        reject(
          sent
            ? new OutcomeUnknown(`no usable reply from ${url.host}: ${cause.message}`, { cause })
            : new Unavailable(`cannot reach ${url.host}: ${cause.message || String(cause)}`, { cause }),
        );
        request.destroy();
      };
      const timeOut = () => fail(new Error("timed out"));
      if (Number.isFinite(leftMs)) deadline = setTimeout(timeOut, Math.max(leftMs, 1));
      request.on("error", fail).on("timeout", timeOut);
      request.on("socket", (socket) => {
        const send = () => {
          if (socket instanceof TLSSocket && this.trust?.refuses(socket)) {
            fail(new Error("its certificate has been revoked"));
          } else if (!request.destroyed) {
            sent = true;
            request.end(payload);
          }
        };
        if (socket.connecting) socket.once(this.trust ? "secureConnect" : "connect", send);
        else send();
      });
      request.on("response", (response) => {
        text(response).then((body) => resolve({ status: response.statusCode, headers: response.headers, body }), fail);
      });
    }).finally(() => clearTimeout(deadline));
  }
}
