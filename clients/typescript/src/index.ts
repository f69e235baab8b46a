export { newRequestId } from "./calls.js";
export { Client, type Options, type Session } from "./client.js";
export {
  ConditionFailed,
  CursorExpired,
  Duplicate,
  Forbidden,
  IndexNotReady,
  Invalid,
  LedgerlineError,
  NoIndex,
  NotCurrent,
  NoTable,
  NotFound,
  OutcomeUnknown,
  Overloaded,
  Unauthenticated,
  Unavailable,
} from "./errors.js";
export { Decimal, type Fields, type Numeric, type Value } from "./json.js";
export type { Index } from "./source.js";
export type { Table } from "./table.js";
export { mergeTokens } from "./tokens.js";
export type { TLS } from "./trust.js";
export type * from "./types.js";
