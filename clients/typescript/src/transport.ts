/** Takes a request to whichever node can answer it, and retries until a deadline. */

import type { Backoff } from "./backoff.js";
import {
  ConditionFailed,
  CursorExpired,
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
import { Turns } from "./turns.js";

/** A frozen node may use up only this share of a call's time. */
const shareOfOneTry = 1 / 3;
/** A node gives up sooner than we do, so that its reason arrives in time. */
const shareOfTheNode = 0.8;
const maxTimeTries = 3;
/** A node refuses a call that it lacks as not_found, and only these words tell that from a missing record. */
const unknownPath = "no such path";
const replaced =
  "another cluster has taken the place of this feed's; make a new client, and begin again with a snapshot";

export type Body = Record<string, unknown>;

interface Reply {
  error?: Refusal;
  results?: (Reply | null)[];
}

export class Transport {
  readonly #turns: Turns;
  /** The nodes whose last answer named another cluster. */
  readonly #strangers = new Set<number>();
  #closed = false;

  constructor(
    private readonly connections: Connections,
    private readonly nodes: readonly URL[],
    private readonly headers: Record<string, string>,
    public cluster: string | undefined,
  ) {
    this.#turns = new Turns(nodes.length);
  }

  get closed(): boolean {
    return this.#closed;
  }

  close(): void {
    this.#closed = true;
    this.#turns.dismiss();
    this.connections.close();
  }

  /** A request that writes must have request ids. Its body is marked as a retry once a try may have arrived. */
  async call<T>(method: string, path: string, body: Body, clock: Backoff, writes = false): Promise<T> {
    let setback: LedgerlineError | undefined;
    while (clock.leftMs > 0 && !this.#closed) {
      const node = await this.#turns.take(clock, !setback);
      if (node === undefined) break;
      try {
        if (this.#closed) break;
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
        if (clock.isEndless && this.#strangers.size === this.nodes.length) throw new CursorExpired(replaced);
        if (error.code === "outcome_unknown" && writes) body.retry = true;
        setback = error;
        this.turnFrom(node); // It comes first, or the next in the line would take this one's place at the same node.
      } finally {
        this.#turns.release(node);
      }
      await clock.pause(setback.retry_after_ms);
    }
    this.#turns.noteTimeout();
    setback ??= new Unavailable(this.#closed ? "the client is closed" : "no time to try");
    if (body.retry) throw inDoubt(setback, idOf(body));
    throw setback instanceof OutcomeUnknown ? new Unavailable(setback.message, { cause: setback }) : setback;
  }

  turnFrom(node?: number): void {
    this.#turns.turnFrom(node);
  }

  /** Asks a few nodes in turn, each for so long at most. */
  async clusterTimeMs(ms: number): Promise<number | undefined> {
    for (let tries = Math.min(this.nodes.length, maxTimeTries); tries > 0 && !this.#closed; tries--) {
      const { node } = this.#turns;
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
    const named = response.headers["ledgerline-cluster"]?.toString();
    if (named && this.cluster && named !== this.cluster) this.#strangers.add(node);
    else this.#strangers.delete(node);
    const reply = replyOf(response);
    const refusal = reply.error && fromRefusal(reply.error);
    if (refusal instanceof NotFound && refusal.message.startsWith(unknownPath)) {
      throw new Invalid(`the node does not know this call, and may need an upgrade: ${refusal.message}`);
    }
    // A cluster without tables may be a mistake.
    if (!this.cluster && isFromATable(path, reply)) this.cluster = named;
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
