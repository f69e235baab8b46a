/** JSON that keeps every digit, and bytes and sets. */

import { randomUUID } from "node:crypto";
import { isDate, isSet, isUint8Array } from "node:util/types";
import { Decimal as AnyDecimal } from "decimal.js";

/** A number of any length. Its sums and products are never rounded. */
export const Decimal = AnyDecimal.clone({ precision: 1e5 });
export type Decimal = AnyDecimal;

/** A number comes back as a number if that keeps its value, else as a bigint if it is written whole, else as a Decimal. */
export type Numeric = number | bigint | Decimal;
type Member = string | Numeric | Uint8Array;
export type Value = null | boolean | Member | Set<Member> | Value[] | Fields;
export interface Fields {
  [name: string]: Value;
}

/** Is JSON already. */
export class Encoded {
  constructor(readonly text: string) {}
}

/**
 * Throws a TypeError for what has no JSON, where JSON.stringify would drop it or write null.
 * A value may come from another realm, such as a test runner's sandbox, where instanceof does not know it.
 */
export function encode(value: unknown): string {
  if (value === null || typeof value === "string" || typeof value === "boolean") return JSON.stringify(value);
  if (typeof value === "bigint" || Number.isFinite(value)) return String(value);
  if (Array.isArray(value)) return `[${Array.from(value, encode).join(",")}]`;
  if (value instanceof Encoded) return value.text;
  if (isUint8Array(value)) return `{"$bytes":"${Buffer.from(value).toString("base64")}"}`;
  // The members are sorted, so that a retry from another process is the same request.
  if (isSet(value) || value instanceof Set) return `{"$set":[${Array.from(value, encode).sort().join(",")}]}`;
  // A time has the fixed width that the other clients write, so that times sort as text.
  if (isDate(value)) return `"${value.toISOString().replace("Z", "000000Z")}"`;
  if (Decimal.isDecimal(value) && value.isFinite()) return value.toString();
  // As JSON.stringify does, since the fields of such an object may be private.
  const { toJSON } = Object(value) as { toJSON?: unknown };
  if (typeof toJSON === "function" && !Decimal.isDecimal(value)) return encode(toJSON.call(value));
  if (Object.prototype.toString.call(value) !== "[object Object]") {
    throw new TypeError(`a record cannot hold ${typeof value === "object" ? value.constructor.name : String(value)}`);
  }
  const fields = Object.entries(whole(value as object));
  if (fields.length === 0 && prototypesOf(value as object).length > 0)
    throw hides(value as object, "all that it holds");
  return `{${fields.map(([name, inner]) => `${JSON.stringify(name)}:${encode(inner)}`).join(",")}}`;
}

/** Returns an object, or throws a TypeError if a copy of its own fields would lack a getter's value or an inherited field. */
export function whole<T extends object>(object: T): T {
  for (const prototype of prototypesOf(object)) {
    for (const [name, { get, enumerable, value }] of Object.entries(Object.getOwnPropertyDescriptors(prototype))) {
      const isField = get !== undefined || (enumerable && typeof value !== "function");
      if (isField && !Object.hasOwn(object, name)) throw hides(object, JSON.stringify(name));
    }
  }
  return object;
}

/** Leaves out the Object.prototype of any realm, so a plain object has none. */
function prototypesOf(object: object): object[] {
  const prototype: object | null = Object.getPrototypeOf(object);
  const isRoot = prototype === null || prototype === Object.prototype || Object.hasOwn(prototype, "isPrototypeOf");
  return isRoot ? [] : [prototype, ...prototypesOf(prototype)];
}

function hides(object: object, what: string): TypeError {
  const kind = object.constructor?.name ?? "object";
  return new TypeError(`this ${kind} would lose ${what}, which is no field of its own: pass a plain object instead`);
}

// Before Node.js 22, JSON.parse does not show a number's digits. So a number that it might round is first made a text with this mark.
const mark = `\0${randomUUID()}`;
const mayBeLong = /\d[\d.]{15}|\d[eE]/;
const textOrNumber = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;
/** The fields of a reply that hold documents. */
const documents = new Set(["record", "old", "key", "keys", "match", "where", "isolated", "sum"]);

export function decode(text: string): unknown {
  const markLong = (token: string) =>
    token[0] !== '"' && mayBeLong.test(token) ? JSON.stringify(mark + token) : token;
  return inReply(JSON.parse(mayBeLong.test(text) ? text.replace(textOrNumber, markLong) : text), "");
}

/** A document is no special map itself, whatever its only field is called. */
function inReply(part: unknown, name: string): unknown {
  if (Array.isArray(part)) return part.map((item) => inReply(item, name));
  if (part !== null && typeof part === "object") return replaceFields(part, documents.has(name) ? inDocument : inReply);
  const value = exact(part);
  // A version has one type, though most would fit a number.
  return name === "version" && typeof value === "number" ? BigInt(value) : value;
}

function inDocument(value: unknown): unknown {
  if (Array.isArray(value)) return value.map(inDocument);
  if (value === null || typeof value !== "object") return exact(value);
  const fields = replaceFields(value, inDocument);
  if (Object.keys(fields).length !== 1) return fields;
  if (typeof fields.$bytes === "string") return Buffer.from(fields.$bytes, "base64");
  if (!Array.isArray(fields.$set) || !fields.$set.every(isMember)) return fields;
  const members = new Set(fields.$set);
  return members.size === fields.$set.length ? members : fields;
}

function isMember(value: unknown): boolean {
  return ["string", "number", "bigint"].includes(typeof value) || isUint8Array(value) || Decimal.isDecimal(value);
}

function replaceFields(map: object, replace: (value: unknown, name: string) => unknown): Record<string, unknown> {
  const fields = map as Record<string, unknown>;
  for (const name of Object.keys(fields)) fields[name] = replace(fields[name], name);
  return fields;
}

function exact(value: unknown): unknown {
  return typeof value === "string" && value.startsWith(mark) ? numberOf(value.slice(mark.length)) : value;
}

export function numberOf(digits: string): Numeric {
  const near = Number(digits);
  if (/^-?\d+$/.test(digits)) return Number.isSafeInteger(near) ? near : BigInt(digits);
  const precise = new Decimal(digits);
  return precise.eq(near) ? near : precise;
}
