/** The calls that tables and indexes share, and those of indexes. */

import { setTimeout as sleep } from "node:timers/promises";
import { type Calls, given, pathOf, pollMs } from "./calls.js";
import { IndexNotReady, Invalid, NotCurrent } from "./errors.js";
import { Decimal, encode, type Fields, numberOf } from "./json.js";
import type { Memory } from "./memory.js";
import type { Body } from "./transport.js";
import type { IndexDefinition, Input, Page, Query, Row, Scan, SharedValue, Status, Totals } from "./types.js";

/** How a table is reached, and by which session. */
export interface Scope {
  calls: Calls;
  memory: Memory | undefined;
  table: string;
}

/** A query or a scan as it was when its call began. */
interface Asked {
  body: Body;
  /** A scan has none. */
  tokens?: string[];
}

function queryOf(match: Input, options: Query, more?: Query): Asked {
  return { body: given(options, { ...more, match }), tokens: [options.tokens ?? []].flat() };
}

/** R is what the caller knows the rows to hold. Nothing checks it. */
export abstract class Source<R> {
  protected readonly path: string;

  protected constructor(
    protected readonly scope: Scope,
    suffix: string,
  ) {
    this.path = `tables/${pathOf(scope.table)}${suffix}`;
  }

  /** Resolves once no shard serves it. OutcomeUnknown names the shards that it waits for; it then ends unaided. */
  drop(): Promise<void> {
    return this.scope.calls.alter("DELETE", this.path);
  }

  async status(): Promise<Status> {
    const status = await this.scope.calls.read<Status>("GET", this.path);
    if (status.unconfirmed) this.scope.calls.transport.turnFrom(); // This node may be cut off, and never hear more.
    return status;
  }

  /** Starts to change its number of shards, and resolves at once. It serves meanwhile. */
  reshard(shards: number): Promise<void> {
    return this.scope.calls.alter("POST", `${this.path}/reshard`, { shards });
  }

  /** The signal ends the wait, and not the resharding. */
  async waitUntilResharded(signal?: AbortSignal): Promise<void> {
    // A node that cannot reach the catalog may not have heard that a resharding has begun.
    await this.poll((status) => !status.resharding && !status.unconfirmed, signal);
  }

  protected async poll(isLast: (status: Status) => boolean, signal?: AbortSignal): Promise<Status> {
    for (;;) {
      const status = await this.status();
      if (isLast(status)) return status;
      await sleep(pollMs, undefined, { signal });
    }
  }

  /** Returns one page. If a row has moved across the cursor it is CursorExpired, or NotCurrent if there are tokens. */
  async query(match: Input, options: Query = {}): Promise<Page<R>> {
    return this.page(queryOf(match, options));
  }

  /** Returns one page of all the rows, or of one of so many segments, which can be read side by side. */
  async scanPage(options: Scan = {}): Promise<Page<R>> {
    return this.page({ body: given(options) });
  }

  /** Yields the rows of every page of a query. */
  rows(match: Input, options: Query = {}): AsyncGenerator<Row<R>> {
    return this.#rows(queryOf(match, options));
  }

  /** Yields the rows of every page of a scan. */
  scan(options: Scan = {}): AsyncGenerator<Row<R>> {
    return this.#rows({ body: given(options) });
  }

  /** Counts the rows of a query, or without any argument those of a scan. Give null to count a scan with options. */
  async count(...[match = null, options = {}]: [] | [Input, Query?] | [null, Scan]): Promise<number> {
    return (await this.#addUp(match === null ? { body: given(options) } : queryOf(match, options))).count;
  }

  /** Counts the rows of a query, and adds up some fields exactly. It reads no row if the index keeps those totals. */
  async totals(match: Input, sum: readonly string[] = [], options: Query = {}): Promise<Totals> {
    return this.#addUp(queryOf(match, options, { sum }));
  }

  protected async page({ body, tokens }: Asked, cursor = body.cursor): Promise<Page<R>> {
    const { calls, memory, table } = this.scope;
    const placed = { ...body, cursor, after: cursor ? undefined : body.after };
    if (!tokens) return calls.read("POST", `${this.path}/scan`, placed);
    const own = (await memory?.tokenFor(table)) ?? "";
    return calls.read("POST", `${this.path}/query`, { ...placed, tokens: [...tokens, own].filter((t) => t !== "") });
  }

  async *#pages(asked: Asked): AsyncGenerator<Page<R>> {
    let cursor: string | undefined;
    do {
      const page: Page<R> = await this.page(asked, cursor);
      cursor = page.cursor;
      yield page;
    } while (cursor);
  }

  async *#rows(asked: Asked): AsyncGenerator<Row<R>> {
    for await (const page of this.#pages(asked)) yield* page.rows;
  }

  async #addUp({ body, tokens }: Asked): Promise<Totals> {
    let count = 0;
    let lag_ms: number | null = 0;
    const sums = new Map<string, Decimal>();
    // Pages of a given size would not add up, since rows move between them.
    for await (const page of this.#pages({ body: { ...body, limit: undefined, count: true }, tokens })) {
      count += page.count ?? 0;
      lag_ms = lag_ms === null || page.lag_ms === null ? null : Math.max(lag_ms, page.lag_ms ?? 0);
      for (const [name, part] of Object.entries(page.sum ?? {}))
        sums.set(name, Decimal.add(sums.get(name) ?? 0, String(part)));
      if (page.inexact) process.emitWarning("until the upgrade ends, this count may miss or double a row that moves");
    }
    return { count, lag_ms, sum: Object.fromEntries([...sums].map(([name, sum]) => [name, numberOf(sum.toFixed())])) };
  }
}

export class Index<R = Fields> extends Source<R> {
  constructor(
    scope: Scope,
    readonly name: string,
  ) {
    super(scope, `/indexes/${pathOf(name)}`);
  }

  /** Starts the build, and resolves at once. It is Invalid if a sample of the records does not fit, unless skip_sample is set. */
  create(definition: IndexDefinition & { skip_sample?: boolean }): Promise<void> {
    return this.scope.calls.alter("PUT", this.path, definition);
  }

  /** Returns what such an index would hold, by a sample of the records. It makes nothing. */
  async sample(definition: IndexDefinition): Promise<Status> {
    return this.scope.calls.read("POST", `${this.path}/sample`, definition, this.scope.calls.longClock());
  }

  /** Is IndexNotReady if the build fails. The signal ends the wait, and not the build. */
  async waitUntilReady(signal?: AbortSignal): Promise<void> {
    const status = await this.poll(({ state }) => state === "ready" || state === "failed", signal);
    if (status.state === "failed") throw Object.assign(new IndexNotReady(String(status.failure)), { status });
  }

  /** Returns the whole record that has a value of a unique index, if any has. */
  async lookup(match: Input): Promise<Row<R> | undefined> {
    const asked = queryOf(match, { limit: 1, full: true });
    let page = await this.page(asked);
    while (page.rows.length === 0 && page.cursor) {
      // Its record could move past the pages unseen.
      if (await this.scope.memory?.tokenFor(this.scope.table)) {
        throw new NotCurrent("the index has too many stale entries for a lookup to reflect the session's writes");
      }
      page = await this.page(asked, page.cursor);
      // A record may have moved into the pages that were passed.
      if (page.rows.length === 0 && !page.cursor) {
        throw new NotCurrent("the index has too many stale entries for a lookup to be sure; try again");
      }
    }
    return page.rows[0];
  }

  /**
   * Returns every value that several records share. A unique build that has failed keeps no entries. For such an index
   * this builds one like it that is not unique, under its name with ".duplicates" added, and drops that at the end.
   */
  async duplicates(): Promise<SharedValue[]> {
    const status = await this.status();
    if (status.state !== "failed" || !(status.duplicates as unknown[] | undefined)?.length)
      return this.#scanDuplicates();
    const twin = new Index({ ...this.scope, memory: undefined }, `${this.name}.duplicates`);
    const kept = ["partition", "each", "where", "types", "case_insensitive", "plain_names", "shards"];
    const definition = Object.fromEntries(kept.map((name) => [name, status[name] ?? undefined]));
    // Records that its types leave out would refuse the twin too.
    const skip_sample = status.types !== undefined;
    await this.scope.calls.alter("PUT", twin.path, { ...definition, skip_sample }).catch((error: unknown) => {
      if (!skip_sample || !(error instanceof Invalid)) throw error;
      return this.scope.calls.alter("PUT", twin.path, definition); // Nodes that do not know the option take no sample.
    });
    try {
      await twin.waitUntilReady();
      return await twin.#scanDuplicates();
    } finally {
      await twin.drop();
    }
  }

  async #scanDuplicates(): Promise<SharedValue[]> {
    const found: SharedValue[] = [];
    let page: { duplicates: SharedValue[]; cursor?: string } | undefined;
    do {
      page = await this.scope.calls.read<NonNullable<typeof page>>("POST", `${this.path}/duplicates`, {
        limit: 1000,
        cursor: page?.cursor,
      });
      for (const shared of page.duplicates) {
        const last = found.at(-1); // The end of a page may divide a value.
        if (last && encode(last.match) === encode(shared.match)) last.keys.push(...shared.keys);
        else found.push(shared);
      }
    } while (page.cursor);
    return found;
  }
}
