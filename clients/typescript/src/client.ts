/** The client, its sessions, and their transactions. */

import { Calls, given, guarded } from "./calls.js";
import { fromRefusal, inDoubt, type Refusal, Unavailable } from "./errors.js";
import { Connections } from "./http.js";
import { type Fields, whole } from "./json.js";
import { Memory } from "./memory.js";
import { Table } from "./table.js";
import { Transport } from "./transport.js";
import { type TLS, Trust } from "./trust.js";
import type { Guards, Identity, Input, Part, Row, Status, Written } from "./types.js";

export interface Options {
  /** How long a call may go on trying nodes. The default is 5000. */
  timeoutMs?: number;
  /** Give it whenever the nodes have --certs. It is off since a cluster without them speaks no TLS: see journal/cluster/access.md. */
  tls?: TLS;
  apiKey?: string;
  /** The id of the only cluster to talk to. By default it is that of the first table that answers. */
  cluster?: string;
}

/** What a client and a session share. */
abstract class Caller {
  protected constructor(
    protected readonly calls: Calls,
    private readonly ownWrites: Memory | undefined,
  ) {}

  table<R = Fields>(name: string): Table<R> {
    return new Table({ calls: this.calls, memory: this.ownWrites, table: name });
  }

  /** Makes all of up to 100 writes and checks at one instant, or none. A check's result is undefined. An error's item names its part. */
  async transact(parts: Iterable<Part>, identity: Identity = {}): Promise<(Written | undefined)[]> {
    const writes = Array.from(parts, (part) => {
      const { table, ...ops } = whole(part);
      return { table, ...Object.fromEntries(Object.entries<Guards>(ops).map(([op, write]) => [op, guarded(write)])) };
    });
    const body = { ...guarded(identity), writes };
    if (writes[0] && !body.retry) await this.ownWrites?.checkCluster(this.calls, writes[0].table);
    return this.calls.underId(body.request_id, async (request_id) => {
      type Reply = { results: (Written | null)[]; tokens: Record<string, string>; cut?: boolean };
      const sent = { ...body, request_id };
      const reply = await this.calls.transport.call<Reply>("POST", "transact", sent, this.calls.clock(), true);
      for (const token of Object.values(reply.tokens)) this.ownWrites?.note(token, request_id);
      // Only a node of version 0.1.0 leaves records out, and they would pass for absent.
      if (reply.cut)
        throw inDoubt(new Unavailable("it was made, but the node has left out some of its records"), request_id);
      return reply.results.map((result) => (result?.version === undefined ? undefined : result));
    });
  }

  /** Reads up to 100 records at one instant. One that is absent is undefined. */
  async transactGet(gets: Iterable<{ table: string; key: Input }>): Promise<(Row | undefined)[]> {
    type Reply = { results: (Row & { error?: Refusal })[] };
    const { results } = await this.calls.read<Reply>("POST", "transact_get", {
      gets: Array.from(gets, (get) => given(get)),
    });
    return results.map((result) => {
      if (result.error && result.error.code !== "not_found") throw fromRefusal(result.error);
      return result.error ? undefined : result;
    });
  }
}

/** Makes each query reflect the writes made through it before, or be NotCurrent. Give each user one. */
export class Session extends Caller {
  constructor(
    calls: Calls,
    private readonly memory: Memory,
  ) {
    super(calls, memory);
  }

  /** Stands for all of the session's writes, or is empty. */
  get token(): string {
    return this.memory.token();
  }

  /** Makes the session's queries reflect a token's writes too. */
  add(token: string): void {
    this.memory.add(token);
  }
}

/** Talks to one cluster, through any of the nodes at the given HTTP addresses, each host:port or a URL. */
export class Client extends Caller {
  constructor(addresses: string | readonly string[], { timeoutMs = 5000, tls, apiKey, cluster }: Options = {}) {
    const nodes = [addresses].flat().map((address) => urlOf(address, tls !== undefined));
    if (nodes.length === 0) throw new TypeError("name at least one node");
    if (!(timeoutMs > 0)) throw new TypeError("timeoutMs must be above 0");
    if (apiKey && tls === undefined) throw new TypeError("an API key is sent only over TLS: give tls too");
    for (const [name, value] of Object.entries({ apiKey, cluster })) {
      if (/[^ -~]/.test(value ?? "")) {
        throw new TypeError(`${name} has a character that cannot be sent, such as the newline that ends a file`);
      }
    }
    const headers = given({
      "Content-Type": "application/json",
      Authorization: apiKey ? `Bearer ${apiKey}` : undefined,
    });
    const connections = new Connections(tls === undefined ? undefined : new Trust(tls));
    const transport = new Transport(connections, nodes, headers as Record<string, string>, cluster || undefined);
    super(new Calls(transport, timeoutMs), undefined);
  }

  get cluster(): string | undefined {
    return this.calls.transport.cluster;
  }

  /** Returns a new session, or takes up the one that had this token. */
  session(token = ""): Session {
    const session = new Session(this.calls, new Memory());
    session.add(token);
    return session;
  }

  status(): Promise<Status> {
    return this.calls.read("GET", "status");
  }

  /** Ends the calls that are under way too, so their writes are OutcomeUnknown. */
  close(): void {
    this.calls.transport.close();
  }
}

/** A URL's scheme must agree with tls, so that no https:// address is ever called in the clear. */
function urlOf(address: string, hasTLS: boolean): URL {
  const scheme = hasTLS ? "https:" : "http:";
  const text = address.includes("://") ? address : `${scheme}//${address}`;
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (url?.href !== `${url?.origin}/`) {
    throw new TypeError("an address is host:port, or a URL with no more than that, such as http://localhost:7101");
  }
  if (url.protocol !== scheme) {
    throw new TypeError(`${url.origin} must begin with ${scheme}//, since tls is ${hasTLS ? "" : "not "}given`);
  }
  return url;
}
