/** What calls take and return. The fields have the names and meanings of docs/api.md. */

import type { Fields, Numeric } from "./json.js";

/** A record, a key or some fields of one. It may also hold a Date, which is stored as text. */
export type Input = object;
export type Path = string | readonly (string | number)[];
type Test = "eq" | "ne" | "lt" | "lte" | "gt" | "gte" | "between" | "in" | "exists" | "is" | "begins_with" | "contains";
/** A list holds if all of its terms do. */
export type Condition =
  | { field?: Path; size?: Path; op: Test; value?: unknown; other?: Input }
  | readonly Condition[]
  | { and: readonly Condition[] }
  | { or: readonly Condition[] }
  | { not: Condition };

/** Names a write, so that it takes effect once however often it is sent. */
export interface Identity {
  request_id?: string;
  /** An earlier try under that id may have arrived. Set it whenever you send an id again: see journal/features/late-tries.md. */
  retry?: boolean;
}

export interface Guards {
  /** The version of a get, a lookup, or a query with full. To give undefined, as other rows have, is Invalid. */
  if_version?: bigint;
  if_absent?: boolean;
  condition?: Condition;
  return_old?: boolean;
  /** Has ConditionFailed come with the record. */
  return_on_failure?: boolean;
}

export interface Changes {
  set?: Input;
  remove?: readonly Path[];
  /** To numbers, or sets to sets. */
  add?: Input;
  discard?: Input;
  append?: Input;
  set_if_absent?: Input;
  compute?: Input;
  upsert?: boolean;
}

export type Write<More = Identity> =
  | { put: { record: Input } & Guards & More }
  | { update: { key: Input } & Changes & Guards & More }
  | { delete: { key: Input } & Guards & More };
/** A check changes nothing, but its guards must hold. */
export type Part = { table: string } & (Write<unknown> | { check: { key: Input } & Guards });

export interface Written {
  version: bigint;
  token: string;
  /** The new record, after an update. */
  record?: Fields;
  /** The record as it was, if that was asked for and there was one. */
  old?: Fields;
}

export interface Row<R = Fields> {
  record: R;
  /** Absent if the record has only an index's fields. */
  version?: bigint;
  /** How far behind a standby was. */
  lag_ms?: number;
}

export interface Reading {
  filter?: Condition;
  /** The most rows of one page. */
  limit?: number;
  max_bytes?: number;
  cursor?: string;
  after?: Input;
  project?: readonly string[];
  count?: boolean;
  full?: boolean;
  /** Go on though a row has moved across the cursor, and perhaps miss or repeat it. */
  inexact?: boolean;
}

export interface Query extends Reading {
  range?: { gt?: Input; gte?: Input; lt?: Input; lte?: Input };
  prefix?: Input;
  order?: "asc" | "desc";
  tokens?: readonly string[];
  sum?: readonly string[];
  /** Reflect every write that was acknowledged before the call. */
  consistent?: boolean;
}

export interface Scan extends Reading {
  segment?: number;
  segments?: number;
}

export interface Page<R = Fields> {
  rows: Row<R>[];
  /** Absent on the last page. */
  cursor?: string;
  previous_cursor?: string;
  lag_ms?: number | null;
  /** The page has examined as much as one may. It may be short or empty, and is not the last. */
  stopped_early?: boolean;
  count?: number;
  sum?: Record<string, Numeric>;
  /** The pages of this count may miss or double a row that moves. That is so only during an upgrade. */
  inexact?: boolean;
}

export interface Totals {
  count: number;
  sum: Record<string, Numeric>;
  lag_ms: number | null;
}

export interface FieldType {
  field: string;
  kind: "text" | "number" | "bytes";
  max_bytes?: number;
}

export interface IndexDefinition {
  partition: readonly string[];
  each?: string;
  sort?: readonly string[];
  where?: Input;
  include?: readonly string[];
  include_all?: boolean;
  totals?: readonly string[];
  types?: readonly FieldType[];
  unique?: boolean;
  case_insensitive?: boolean;
  no_spreading?: boolean;
  check_on_read?: boolean;
  shards?: number;
}

export interface TableDefinition {
  key: readonly string[];
  partition?: readonly string[];
  expires?: string;
  indexes?: readonly (IndexDefinition & { name: string; local?: boolean })[];
  types?: readonly FieldType[];
  labels?: Record<string, string>;
  changes?: { keep_s: number; max_shard_bytes?: number };
  shards?: number;
  replicas?: number;
}

export interface Feed {
  cursor?: string;
  /** Counts only without a cursor. */
  start?: "oldest" | "now" | "snapshot";
  segment?: number;
  segments?: number;
  limit?: number;
  consumer?: string;
}

export interface ChangePage<R = Fields> {
  changes: {
    key: Fields;
    version: bigint;
    record: R | null;
    old: R | null;
    time_us: number | null;
    transaction?: string;
  }[];
  /** Goes on after these changes. Save it once they have been dealt with. */
  cursor: string;
  more: boolean;
  lag_ms: number;
  in_snapshot: boolean;
}

export interface SharedValue {
  match: Fields;
  keys: Fields[];
}

/** The description of a table, an index or the cluster. */
export type Status = Record<string, unknown>;
