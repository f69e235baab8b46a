/** What is done for every call: its options, its timeout and its request id. */

import { v7 } from "uuid";
import { Backoff } from "./backoff.js";
import { Invalid, Unavailable } from "./errors.js";
import { encode, Encoded, whole } from "./json.js";
import type { Body, Transport } from "./transport.js";
import type { Guards, Identity } from "./types.js";

export const pollMs = 200;
/** The time that a refusal names may be forgotten, or clocks be set, before the next id gets there. */
export const maxDraws = 5;

const alterMs = 60_000;
/** A node may take this share of a call's time to tell the cluster's. A clock that is nearly right is the better guide. */
const shareForTheTime = 0.1;
const clockToleranceMs = 5000;

/** Returns a UUID of version 7. */
export function newRequestId(): string {
  return v7();
}

/**
 * Leaves out the options that are off, since a node of the last release refuses one that it does not know.
 * It encodes the objects at once. Every call passes its arguments through here before its first await, and uses only the
 * result, since its caller may go on to change them for the next call.
 */
export function given(options: object, more?: object): Body {
  const on = Object.entries({ ...whole(options), ...more }).filter(
    ([, value]) => value !== undefined && value !== false,
  );
  // A null stays itself, since callers test a cursor or a request id for its truth.
  return Object.fromEntries(on.map(([name, v]) => [name, v && typeof v === "object" ? new Encoded(encode(v)) : v]));
}

/** Is given for the body of a write. */
export function guarded(write: Guards & Identity, more?: object): Body & Identity {
  if (write.retry && !write.request_id) throw new TypeError("retry needs the request_id of the earlier try");
  if (typeof write.if_version === "string") {
    throw new Invalid("if_version is a string; give it as a bigint, as in BigInt(text)");
  }
  if ("if_version" in write && !["bigint", "number"].includes(typeof write.if_version)) {
    throw new Invalid(
      `if_version is ${write.if_version}, which is no version. A row of an index has one only if it was queried ` +
        "with full. To write whatever the version, leave if_version out",
    );
  }
  return given(write, more);
}

export function pathOf(name: string): string {
  if (/^\.{0,2}$/.test(name)) throw new Invalid(`${JSON.stringify(name)} is no name`); // A URL would resolve it away.
  return encodeURIComponent(name);
}

export class Calls {
  #clockErrorMs = 0;
  #learning?: Promise<void>;

  constructor(
    readonly transport: Transport,
    readonly timeoutMs: number,
  ) {}

  clock(): Backoff {
    return new Backoff(this.timeoutMs);
  }

  read<T>(method: string, path: string, options: object = {}, clock = this.clock()): Promise<T> {
    return this.transport.call(method, path, given(options), clock);
  }

  /** A clock for the calls that take longer than those of data. */
  longClock(): Backoff {
    return new Backoff(Math.max(this.timeoutMs, alterMs));
  }

  /** The id and the version keep a late try, or a call that was left in doubt and made again, from dropping what has since been given the name. */
  async alter(method: string, path: string, options: object = {}): Promise<void> {
    const body = { ...given(options), seen_version: await this.#catalogVersion() };
    await this.underId(undefined, (request_id) =>
      this.transport.call(method, path, { ...body, request_id }, this.longClock(), true),
    );
  }

  async #catalogVersion(): Promise<bigint> {
    for (const clock = this.longClock(); clock.leftMs > 0; await clock.pause(pollMs)) {
      const { version } = await this.transport.call<{ version?: bigint }>("GET", "tables", {}, clock);
      if (version) return version;
      this.transport.turnFrom(); // This one may be cut off.
    }
    throw new Unavailable("the catalog does not answer, so nothing was changed");
  }

  /** Sends a request under its caller's id, or else under a new one, and another if the cluster names a better time. */
  async underId<T>(own: string | undefined, send: (requestId: string) => Promise<T>): Promise<T> {
    if (own) return send(own);
    await this.learnTime();
    for (let draws = 1, id = this.newId(); ; draws++) {
      try {
        return await send(id);
      } catch (error) {
        const redrawn = draws < maxDraws && this.redraw(error);
        if (!redrawn) throw error;
        id = redrawn;
      }
    }
  }

  /** Asks once. Under an id from far ahead, a lost reply would leave the request in doubt. */
  learnTime(): Promise<void> {
    this.#learning ??= this.transport.clusterTimeMs(this.clock().timeoutMs * shareForTheTime).then((told) => {
      // A cluster whose clocks are fast is not followed unasked.
      if (told && Date.now() - told > clockToleranceMs) this.#clockErrorMs = Date.now() - told;
    });
    return this.#learning;
  }

  newId(): string {
    return v7({ msecs: Math.max(0, Date.now() - this.#clockErrorMs) });
  }

  /** Returns an id of the time that a refusal names, if it names one. After Invalid no try of the old id can take effect. */
  redraw(error: unknown): string | undefined {
    if (!(error instanceof Invalid) || error.cluster_time_ms === undefined) return undefined;
    this.#clockErrorMs = Date.now() - error.cluster_time_ms;
    return v7({ msecs: error.cluster_time_ms });
  }
}
