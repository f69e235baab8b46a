/** One class for each of the API's error codes. */

import type { Fields } from "./json.js";

/** A call failed. Unless this is an OutcomeUnknown, it wrote nothing. */
export class LedgerlineError extends Error {
  readonly code: string = "";
  /** How long to wait before trying again. */
  retry_after_ms = 0;
  /** The cluster's time, if a write was refused for the time in its request id. */
  cluster_time_ms?: number;
  /** Which part of a transaction has caused the error, counted from 0. */
  item?: number;
  /** With NotCurrent, and with a standby's NotFound: how far behind the answer is. */
  lag_ms?: number;
  /** The refusals of further parts that were found. */
  others: LedgerlineError[] = [];

  override get name(): string {
    return this.constructor.name;
  }
}

/** Bad input, which the message names. */
export class Invalid extends LedgerlineError {
  override readonly code = "invalid";
}
export class Unauthenticated extends LedgerlineError {
  override readonly code = "unauthenticated";
}
export class Forbidden extends LedgerlineError {
  override readonly code = "forbidden";
}
/** No such record, unless it is a NoTable or a NoIndex. */
export class NotFound extends LedgerlineError {
  override readonly code = "not_found";
}
/** Test for it before NotFound, so that a misspelled name does not pass for a missing record. */
export class NoTable extends NotFound {}
export class NoIndex extends NotFound {}
/** Another record has that value of a unique index. */
export class Duplicate extends LedgerlineError {
  override readonly code = "duplicate";
  index?: string;
}
/** condition, if_version or if_absent did not hold. */
export class ConditionFailed extends LedgerlineError {
  override readonly code = "condition_failed";
  /** With return_on_failure: the record that failed, if there was one. */
  record?: Fields;
  version?: bigint;

  /** The record existed, but is left out for its size. */
  get cut(): boolean {
    return this.record === undefined && this.version !== undefined;
  }
}
/** A feed or a walk cannot go on from its cursor without a gap. Begin again. */
export class CursorExpired extends LedgerlineError {
  override readonly code = "cursor_expired";
}
export class Overloaded extends LedgerlineError {
  override readonly code = "overloaded";
}
/** The index did not reach a token in time. */
export class NotCurrent extends LedgerlineError {
  override readonly code = "not_current";
}
/** The index is being built, or has failed. */
export class IndexNotReady extends LedgerlineError {
  override readonly code = "index_not_ready";
  /** From waitUntilReady: the index's status, which lists the records at fault. */
  status?: Record<string, unknown>;
}
/** No node could answer in time. */
export class Unavailable extends LedgerlineError {
  override readonly code = "unavailable";
}
/** The write may or may not take effect. Send it again with this request_id and retry: true. */
export class OutcomeUnknown extends LedgerlineError {
  override readonly code = "outcome_unknown";
  request_id?: string;
}

type Kind = new (message: string) => LedgerlineError;

const kinds: Kind[] = [
  Invalid,
  Unauthenticated,
  Forbidden,
  NotFound,
  Duplicate,
  ConditionFailed,
  CursorExpired,
  Overloaded,
  NotCurrent,
  IndexNotReady,
  Unavailable,
  OutcomeUnknown,
];
const byCode = new Map(kinds.map((kind) => [new kind("").code, kind]));
const byReason = new Map<string | undefined, Kind>([
  ["no_table", NoTable],
  ["no_index", NoIndex],
]);

/** An error as a reply spells it. */
export interface Refusal {
  code: string;
  message: string;
  reason?: string;
  others?: Refusal[];
}

/** A code that this client does not know says nothing about a write. */
export function fromRefusal({ code, message, others = [], ...details }: Refusal): LedgerlineError {
  const kind = byReason.get(details.reason) ?? byCode.get(code);
  if (!kind) return new OutcomeUnknown(`the node answered ${code}: ${message}`);
  const known = Object.entries(details).filter(([name]) => name !== "cut"); // That follows from the others.
  return Object.assign(new kind(message), Object.fromEntries(known), { others: others.map(fromRefusal) });
}

export function inDoubt(setback: Error, requestId: string | undefined): OutcomeUnknown {
  const error = new OutcomeUnknown(`the write may or may not take effect: ${setback.message}`, { cause: setback });
  error.request_id = requestId;
  return error;
}

export function isOneOf(error: unknown, ...among: Kind[]): error is LedgerlineError {
  return among.some((kind) => error instanceof kind);
}
