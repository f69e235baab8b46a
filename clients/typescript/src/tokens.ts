/** Merging of commit tokens, whose format internal/meta/token defines. */

import crc32c from "crc-32/crc32c.js";
import xxhash from "xxhash-wasm";
import { Invalid } from "./errors.js";

const format = 2;
/** The format and the cluster. */
const headBytes = 1 + 8;
const checksumBytes = 4;

let hasher: ReturnType<typeof xxhash> | undefined;

/** Returns the hash by which a token names a table. */
export async function nameHash(name: string): Promise<bigint> {
  hasher ??= xxhash();
  return (await hasher).h64(name) >> 8n;
}

/** A position of shard 0 names its table: its era is the hash of that name. */
type Position = [table: bigint, shard: bigint, era: bigint, lsn: bigint];

function compare(a: Position, b: Position): number {
  return Number(a[0] - b[0] || a[1] - b[1] || a[2] - b[2]);
}

/** The highest LSN of each era of each shard. No era stands for another, since a restore may have lost the end of any. */
export class Positions {
  #head?: Buffer;
  readonly #positions = new Map<string, Position>();
  readonly #names = new Map<bigint, bigint>();

  /** The cluster's id, as its nodes spell it. */
  get cluster(): string | undefined {
    return this.#head?.subarray(1).toString("hex");
  }

  add(token: string): void {
    if (token === "") return;
    const data = Buffer.from(token, "base64url");
    const body = data.subarray(0, -checksumBytes);
    if (body.length <= headBytes || body[0] !== format || !checksum(body).equals(data.subarray(-checksumBytes))) {
      throw new Invalid("the token is damaged, or in a format that this client does not know");
    }
    const head = body.subarray(0, headBytes);
    if (this.#head && !this.#head.equals(head)) throw new Invalid("the tokens are from different clusters");
    this.#head = head;
    const numbers = readVarints(body.subarray(headBytes));
    const named = new Set<bigint>();
    for (let at = 0; at + 4 <= numbers.length; at += 4) {
      const position = numbers.slice(at, at + 4) as Position;
      const [table, shard, era, lsn] = position;
      const known = this.#positions.get(keyOf(position));
      if (!known || known[3] < lsn) this.#positions.set(keyOf(position), position);
      if (shard === 0n) {
        this.#names.set(table, era);
        named.add(era);
      }
    }
    for (const name of named) this.#dropSuperseded(name);
  }

  /** Of the tables of one name, keeps the last, and a trace of the first. Go's Token.DropSuperseded says why. */
  #dropSuperseded(name: bigint): void {
    const tables = [...this.#names].filter(([, other]) => other === name).map(([table]) => table);
    const earlier = tables.sort((a, b) => Number(a - b)).slice(0, -1);
    if (earlier.length === 0) return;
    const theirs = [...this.#positions.values()].filter(([table]) => earlier.includes(table)).sort(compare);
    for (const position of theirs.slice(2)) this.#positions.delete(keyOf(position));
    for (const table of earlier.slice(1)) this.#names.delete(table);
  }

  /** Given the hash of a table's name, leaves out the tables that are known to have another. */
  token(name?: bigint): string {
    const all = [...this.#positions.values()];
    const chosen = name === undefined ? all : all.filter(([table]) => (this.#names.get(table) ?? name) === name);
    if (!this.#head || chosen.length === 0) return "";
    const body = Buffer.concat([this.#head, Buffer.from(chosen.sort(compare).flat().flatMap(varint))]);
    return Buffer.concat([body, checksum(body)]).toString("base64url");
  }
}

/** Returns one token that stands for all the given ones. "" stands for none. */
export function mergeTokens(...tokens: string[]): string {
  const positions = new Positions();
  for (const token of tokens) positions.add(token);
  return positions.token();
}

function keyOf([table, shard, era]: Position): string {
  return `${table} ${shard} ${era}`;
}

function checksum(body: Buffer): Buffer {
  const sum = Buffer.alloc(checksumBytes);
  sum.writeInt32BE(crc32c.buf(body));
  return sum;
}

function readVarints(data: Buffer): bigint[] {
  const numbers = [];
  let [n, shift] = [0n, 0n];
  for (const byte of data) {
    n |= BigInt(byte & 0x7f) << shift;
    shift += 7n;
    if (byte < 0x80) {
      numbers.push(n);
      [n, shift] = [0n, 0n];
    }
  }
  return numbers;
}

function varint(n: bigint): number[] {
  return n < 0x80n ? [Number(n)] : [Number(n & 0x7fn) | 0x80, ...varint(n >> 7n)];
}
