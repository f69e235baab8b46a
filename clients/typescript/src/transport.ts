/** Takes a request to whichever node can answer it, and retries until a deadline. */

import { randomInt } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import {
  ConditionFailed,
  Duplicate,
  Forbidden,
  fromRefusal,
  inDoubt,
  Invalid,
  isOneOf,
  type LedgerlineError,
  NotCurrent,
  NotFound,
  OutcomeUnknown,
  type Refusal,
  Unauthenticated,
  Unavailable,
} from "./errors.js";
import type { Connections, Response } from "./http.js";
import { decode, encode } from "./json.js";

/** All tries of a write fall well within the ten minutes for which a shard can always answer them. */
const maxMs = 180_000;
/** A frozen node may use up only this share of a call's time. */
const shareOfOneTry = 1 / 3;
/** A node gives up sooner than we do, so that its reason arrives in time. */
const shareOfTheNode = 0.8;
const maxTimeTries = 3;
/** A node refuses a call that it lacks as not_found, and only these words tell that from a missing record. */
const unknownPath = "no such path";

export type Body = Record<string, unknown>;

interface Reply {
  error?: Refusal;
  results?: (Reply | null)[];
}

/** The time that a call has left, and its pauses between tries. */
export class Backoff {
  readonly timeoutMs: number;
  #deadline: number;
  #pauseMs = 5;

  constructor(timeoutMs: number) {
    this.timeoutMs = Math.min(timeoutMs, maxMs);
    this.#deadline = performance.now() + this.timeoutMs;
  }

  get leftMs(): number {
    return this.#deadline - performance.now();
  }

  pause(atLeastMs: number): Promise<void> {
    this.#pauseMs = Math.min(2 * this.#pauseMs, 200);
    return sleep(Math.max(0, Math.min(atLeastMs + (this.#pauseMs * (1 + Math.random())) / 2, this.leftMs)));
  }

  /** The timeout then only says how long a node may be silent. */
  withoutEnd(): this {
    this.#deadline = Infinity;
    return this;
  }
}

export class Transport {
  #node: number;
  #closed = false;

  constructor(
    private readonly connections: Connections,
    private readonly nodes: readonly URL[],
    private readonly headers: Record<string, string>,
    public cluster: string | undefined,
  ) {
    this.#node = randomInt(nodes.length);
  }

  get closed(): boolean {
    return this.#closed;
  }

  close(): void {
    this.#closed = true;
    this.connections.close();
  }

  /** A request that writes must have request ids. Its body is marked as a retry once a try may have arrived. */
  async call<T>(method: string, path: string, body: Body, clock: Backoff, writes = false): Promise<T> {
    let setback: LedgerlineError = new Unavailable(this.#closed ? "the client is closed" : "no time to try");
    while (clock.leftMs > 0 && !this.#closed) {
      const node = this.#node;
      try {
        const reply = await this.#try(node, method, path, body, clock);
        // A node answers a batch though it may be cut off.
        const outOfReach = reply.results?.some((r) =>
          ["unavailable", "outcome_unknown"].includes(r?.error?.code ?? ""),
        );
        if (outOfReach) this.turnFrom(node);
        return reply as T;
      } catch (error) {
        // A refusal of credentials says nothing of the earlier tries.
        if (body.retry && isOneOf(error, Unauthenticated, Forbidden)) throw inDoubt(error, idOf(body));
        if (!isOneOf(error, OutcomeUnknown, Unavailable, NotCurrent)) throw error;
        // A row has moved behind the cursor, and no further try can bring it back.
        if (error.code === "not_current" && body.cursor && !error.retry_after_ms) throw error;
        if (error.code === "outcome_unknown" && writes) body.retry = true;
        setback = error;
      }
      this.turnFrom(node);
      await clock.pause(setback.retry_after_ms);
    }
    if (body.retry) throw inDoubt(setback, idOf(body));
    throw setback instanceof OutcomeUnknown ? new Unavailable(setback.message, { cause: setback }) : setback;
  }

  turnFrom(node = this.#node): void {
    this.#node = (node + 1) % this.nodes.length;
  }

  /** Asks a few nodes in turn, each for so long at most. */
  async clusterTimeMs(ms: number): Promise<number | undefined> {
    for (let tries = Math.min(this.nodes.length, maxTimeTries); tries > 0 && !this.#closed; tries--) {
      const node = this.#node;
      const response = await this.#exchange(node, "GET", "/healthz", undefined, ms, ms).catch(() => undefined);
      const told = Number(response?.headers["ledgerline-time"]);
      if (told > 0) return told;
      this.turnFrom(node);
    }
    return undefined;
  }

  #exchange(
    node: number,
    method: string,
    path: string,
    payload: string | undefined,
    silenceMs: number,
    leftMs: number,
  ) {
    const headers = this.cluster ? { ...this.headers, "Ledgerline-Cluster": this.cluster } : this.headers;
    return this.connections.exchange({
      url: new URL(path, this.nodes[node]),
      method,
      headers,
      payload,
      silenceMs,
      leftMs,
    });
  }

  async #try(node: number, method: string, path: string, body: Body, clock: Backoff): Promise<Reply> {
    const ms = Math.max(1, Math.min(clock.leftMs, clock.timeoutMs * shareOfOneTry));
    const target = `/v1/${path}?timeout_ms=${Math.ceil(ms * shareOfTheNode)}`;
    const payload = Object.keys(body).length > 0 ? encode(body) : undefined;
    const response = await this.#exchange(node, method, target, payload, ms, clock.leftMs);
    const reply = replyOf(response);
    const refusal = reply.error && fromRefusal(reply.error);
    if (refusal instanceof NotFound && refusal.message.startsWith(unknownPath)) {
      throw new Invalid(`the node does not know this call, and may need an upgrade: ${refusal.message}`);
    }
    // A cluster without tables may be a mistake.
    if (!this.cluster && isFromATable(path, reply)) this.cluster = response.headers["ledgerline-cluster"]?.toString();
    if (refusal) throw refusal;
    return reply;
  }
}

function idOf(body: Body): string | undefined {
  return body.request_id as string | undefined;
}

function replyOf({ status, body }: Response): Reply {
  try {
    const reply = decode(body) as Reply;
    if ((status === 200) === (reply.error === undefined)) return reply;
  } catch {
    // A proxy may have answered.
  }
  throw new OutcomeUnknown(`no usable reply: status ${status}, ${JSON.stringify(body.slice(0, 100))}`);
}

/** A batch is answered though its table is missing, so that takes a result, or an error that is about a record. */
function isFromATable(path: string, reply: Reply): boolean {
  const ofARecord: unknown[] = [NotFound, ConditionFailed, Duplicate];
  return (
    /^(tables\/|transact)/.test(path) &&
    (reply.results ?? [reply]).some((r) => !r?.error || ofARecord.includes(fromRefusal(r.error).constructor))
  );
}
