/** The calls of a table. */

import { setTimeout as sleep } from "node:timers/promises";
import { isSet } from "node:util/types";
import { getAll, inBatches, type Pending, pendingOf, settle } from "./batches.js";
import { given, guarded, pollMs } from "./calls.js";
import { isOneOf, LedgerlineError, Overloaded, Unavailable } from "./errors.js";
import type { Fields } from "./json.js";
import { Index, type Scope, Source } from "./source.js";
import type { Body } from "./transport.js";
import type {
  ChangePage,
  Changes,
  Feed,
  Guards,
  Identity,
  Input,
  Row,
  TableDefinition,
  Write,
  Written,
} from "./types.js";

const watchMs = 2000;

function putOf(record: Input): Pending {
  return pendingOf({ put: { record } });
}

export class Table<R = Fields> extends Source<R> {
  constructor(scope: Scope) {
    super(scope, "");
  }

  /** Unless a query is full, its rows have only the index's fields. */
  index<IndexRow = Partial<R>>(name: string): Index<IndexRow> {
    return new Index(this.scope, name);
  }

  /** Resolves once the table serves. It may exist already, if it is alike. */
  create(definition: TableDefinition): Promise<void> {
    return this.scope.calls.alter("PUT", this.path, definition);
  }

  /** Has each record deleted soon after the time in a field, in seconds since 1970. With null, none is. */
  expireBy(field: string | null): Promise<void> {
    return this.scope.calls.alter("POST", `${this.path}/expiry`, { field: field ?? undefined });
  }

  label(change: { set?: Record<string, string>; remove?: readonly string[] }): Promise<void> {
    return this.scope.calls.alter("POST", `${this.path}/labels`, change);
  }

  /** Gives the table a change feed, changes what that keeps, or with null ends it. */
  keepChanges(retention: { keep_s: number; max_shard_bytes?: number } | null): Promise<void> {
    return this.scope.calls.alter(retention === null ? "DELETE" : "PUT", `${this.path}/changes`, retention ?? {});
  }

  /** Is NotFound if there is no such record. */
  async get(key: Input): Promise<Row<R> & { version: bigint }> {
    return this.scope.calls.read("POST", `${this.path}/get`, { key });
  }

  put(record: Input, options: Guards & Identity = {}): Promise<Written> {
    return this.#write("put", options, { record });
  }

  update(key: Input, changes: Changes & Guards & Identity): Promise<Written> {
    return this.#write("update", changes, { key });
  }

  delete(key: Input, options: Guards & Identity = {}): Promise<Written> {
    return this.#write("delete", options, { key });
  }

  async #write(op: string, options: Guards & Identity, target: { key: Input } | { record: Input }): Promise<Written> {
    const { calls, memory, table } = this.scope;
    const body = guarded(options, target);
    if (!body.retry) await memory?.checkCluster(calls, table);
    return calls.underId(body.request_id, async (request_id) => {
      const sent = { ...body, request_id };
      const written = await calls.transport.call<Written>("POST", `${this.path}/${op}`, sent, calls.clock(), true);
      memory?.note(written.token, request_id);
      return written;
    });
  }

  /** Returns a row or an error, such as NotFound, for each of any number of keys. */
  getAll(keys: Iterable<Input>): Promise<(Row<R> | LedgerlineError)[]> {
    return getAll(this.scope, keys);
  }

  /** Returns a result or an error for each of any number of writes. It is no transaction, and has no order. */
  async writeAll(writes: Iterable<Write>): Promise<(Written | LedgerlineError)[]> {
    const results = [];
    // All are encoded first, since to throw for a bad one later would lose the results of those that were made.
    for await (const batch of inBatches(Array.from(writes, pendingOf)))
      results.push(...(await settle(this.scope, batch)));
    return results;
  }

  /**
   * Puts any number of records, in no order, and returns how many. It stops at the end of the batch that has the first error.
   * An array or a set is read at once, and any other iterable as its records are sent.
   */
  async load(records: Iterable<Input> | AsyncIterable<Input>): Promise<number> {
    async function* asTheyCome(): AsyncGenerator<Pending> {
      for await (const record of records) yield putOf(record);
    }
    const puts =
      Array.isArray(records) || isSet(records) ? Array.from(records as Iterable<Input>, putOf) : asTheyCome();
    let total = 0;
    for await (const batch of inBatches(puts)) {
      const error = (await settle(this.scope, batch)).find((result) => result instanceof LedgerlineError);
      if (error) {
        error.message += ` (the first ${total} records were written, and some of the next ${batch.length} may be)`;
        throw error;
      }
      total += batch.length;
    }
    return total;
  }

  /** Returns one page of the change feed. If there is nothing new it waits for wait_ms, and less than the client's timeout. */
  async changes(options: Feed & { wait_ms?: number } = {}): Promise<ChangePage<R>> {
    return this.scope.calls.read("POST", `${this.path}/changes`, { start: "oldest", ...given(options) });
  }

  /**
   * Yields pages as changes commit, until the loop is left or the client is closed, and waits through outages.
   * The first comes at once. An empty one comes every few seconds, since a cursor that is not renewed expires.
   */
  watch(options: Feed = {}): AsyncGenerator<ChangePage<R>> {
    return this.#watch({ start: "oldest", ...given(options), wait_ms: 0 });
  }

  async *#watch(asked: Body): AsyncGenerator<ChangePage<R>> {
    const { calls } = this.scope;
    while (!calls.transport.closed) {
      let page: ChangePage<R>;
      try {
        page = await calls.read("POST", `${this.path}/changes`, asked, calls.clock().withoutEnd());
      } catch (error) {
        if (!isOneOf(error, Unavailable, Overloaded)) throw error;
        await sleep(pollMs);
        continue;
      }
      asked = { ...asked, cursor: page.cursor, wait_ms: watchMs };
      yield page;
    }
  }
}
