/** Gets and writes of any number of records, a request at a time. */

import type { Backoff } from "./backoff.js";
import { guarded, maxDraws, pathOf } from "./calls.js";
import {
  fromRefusal,
  inDoubt,
  Invalid,
  isOneOf,
  LedgerlineError,
  OutcomeUnknown,
  Overloaded,
  type Refusal,
  Unavailable,
} from "./errors.js";
import { encode, Encoded } from "./json.js";
import type { Scope } from "./source.js";
import type { Body } from "./transport.js";
import type { Input, Row, Write, Written } from "./types.js";

/** One request has at most so many gets or writes, and about so many bytes of them. */
const maxItems = 1000;
const maxBytes = 1 << 19;

/** An error whose record was cut stays a reply, so that it can be told from a whole one. */
type Answer<T> = LedgerlineError | (T & { cut?: boolean; error?: Refusal });

/** A write of a batch, until it has its last result. */
export interface Pending {
  op: string;
  body: Body;
  size: number;
  id: string | undefined;
  hasOwnId: boolean;
  retry: boolean;
  draws: number;
  /** A reply has said so, but its records were cut. */
  made?: boolean;
  result?: Written | LedgerlineError;
}

export function pendingOf(write: Write): Pending {
  const [first, ...others] = Object.entries(write);
  if (!first || others.length > 0) throw new TypeError("a write has one of put, update and delete");
  const { request_id, retry, ...body } = guarded(first[1]);
  const id = request_id || undefined;
  return { op: first[0], body, size: encode(body).length, id, hasOwnId: Boolean(id), retry: Boolean(retry), draws: 1 };
}

export async function* inBatches<T extends { size: number }>(
  items: Iterable<T> | AsyncIterable<T>,
): AsyncGenerator<T[]> {
  let [batch, bytes]: [T[], number] = [[], 0];
  for await (const item of items) {
    batch.push(item);
    bytes += item.size;
    if (batch.length === maxItems || bytes >= maxBytes) {
      yield batch;
      [batch, bytes] = [[], 0];
    }
  }
  if (batch.length > 0) yield batch;
}

export async function getAll<R>(scope: Scope, keys: Iterable<Input>): Promise<(Row<R> | LedgerlineError)[]> {
  const gets = Array.from(keys, encode).map((text) => ({
    key: new Encoded(text),
    size: text.length,
    result: undefined as Row<R> | LedgerlineError | undefined,
  }));
  for await (let batch of inBatches(gets)) {
    for (let clock = scope.calls.clock(); batch.length > 0 && clock.leftMs > 0;) {
      const answers = await send<Row<R>>(scope, "keys", { keys: batch.map((get) => get.key) }, clock);
      batch.forEach((get, i) => (get.result = answers[i]));
      const left = batch.filter((get) => isOneOf(get.result, Unavailable, Overloaded));
      // A reply holds only so many large records, and the rest are no worse off.
      if (left.length < batch.length) clock = scope.calls.clock();
      else await clock.pause(0);
      batch = left;
    }
  }
  return gets.map((get) => get.result ?? new Unavailable("no time to try"));
}

/** Sends a batch, and then again whichever of its writes may yet succeed. */
export async function settle(scope: Scope, batch: Pending[]): Promise<(Written | LedgerlineError)[]> {
  const { calls } = scope;
  await calls.learnTime();
  let [left, most, clock] = [batch, maxItems, calls.clock()];
  while (left[0] && clock.leftMs > 0) {
    // A new id does not go as a retry, for which a wrong clock would leave it in doubt.
    const { retry } = left[0];
    const alike = left.filter((p) => p.retry === retry);
    const sent = alike.slice(0, most);
    const held = [...left.filter((p) => p.retry !== retry), ...alike.slice(most)];
    for (const p of sent) p.id ??= calls.newId();
    const body = { writes: sent.map((p) => ({ [p.op]: { ...p.body, request_id: p.id } })), retry };
    const answers = await send<Written>(scope, "writes", body, clock);
    const again = sent.filter((p, i) => take(scope, p, answers[i] ?? new OutcomeUnknown("no result"), body.retry));
    left = [...held, ...again];
    const cut = answers.filter((answer) => !(answer instanceof LedgerlineError) && answer.cut).length;
    const progressed = again.length < sent.length;
    if (progressed && (cut > 0 || most < maxItems)) {
      // The node reads all that it is asked for, so the next request has not many more than have fitted.
      most = Math.min(2 * (sent.length - cut), maxItems);
    } else if (again.length > 0) {
      await clock.pause(
        Math.max(...again.map((p) => (p.result instanceof LedgerlineError ? p.result.retry_after_ms : 0))),
      );
    }
    // A reply holds only so many large records, and a key's rate lets only so many through. The rest are no worse off.
    if (progressed) clock = calls.clock();
  }
  const unsent = new Unavailable("no time to try");
  return batch.map((p) => p.result ?? (p.retry ? inDoubt(unsent, p.id) : unsent));
}

/** Notes the answer to one try, and says whether to send another. */
function take({ calls }: Scope, p: Pending, answer: Answer<Written>, wasRetry: boolean): boolean {
  if (!(answer instanceof LedgerlineError)) {
    if (answer.error) {
      // The record that failed its condition did not fit, and would pass for absent.
      [p.result, p.retry] = [fromRefusal(answer.error), wasRetry];
    } else if (answer.cut) {
      // A retry brings the records that did not fit.
      const unfetched = new Unavailable("it was made, but there was no time to fetch its records");
      [p.result, p.retry, p.made] = [inDoubt(unfetched, p.id), true, true];
    } else {
      p.result = answer;
    }
    return p.result !== answer;
  }
  const denied = ["unauthenticated", "forbidden"].includes(answer.code);
  const passing = ["unavailable", "overloaded"].includes(answer.code);
  if (p.made || answer.code === "outcome_unknown" || (wasRetry && (denied || passing))) {
    [p.result, p.retry] = [inDoubt(answer, p.id), true];
    return !denied;
  }
  p.result = answer;
  const redrawn = !p.hasOwnId && p.draws < maxDraws && calls.redraw(answer);
  if (redrawn) [p.id, p.retry, p.draws] = [redrawn, false, p.draws + 1];
  return Boolean(redrawn) || passing;
}

/** Returns an answer for each of a request's gets or writes, even if it fails as a whole. */
async function send<T>(scope: Scope, kind: "keys" | "writes", body: Body, clock: Backoff): Promise<Answer<T>[]> {
  const [items, writes] = [body[kind] as unknown[], kind === "writes"];
  const memory = writes ? scope.memory : undefined;
  const path = `tables/${pathOf(scope.table)}/${writes ? "batch_write" : "batch_get"}`;
  try {
    if (!body.retry) await memory?.checkCluster(scope.calls, scope.table);
    type Reply = { token?: string; results: (T & { cut?: boolean; error?: Refusal })[] };
    const reply = await scope.calls.transport.call<Reply>("POST", path, body, clock, writes);
    memory?.note(reply.token ?? "");
    return reply.results.map((result) => (result.error && !result.cut ? fromRefusal(result.error) : result));
  } catch (error) {
    if (!(error instanceof LedgerlineError)) throw error;
    if (!(error instanceof Invalid) || items.length === 1) return items.map(() => error);
  }
  // The request may have had too many parts, or a single malformed item. So it goes again as two.
  const answers: Answer<T>[] = [];
  const middle = items.length >> 1;
  for (const half of [items.slice(0, middle), items.slice(middle)]) {
    const part = { ...body, [kind]: half };
    answers.push(...(await send<T>(scope, kind, part, scope.calls.clock())));
    if (part.retry) body.retry = true;
  }
  return answers;
}
