/** What a session remembers of its writes. */

import { type Calls, pathOf } from "./calls.js";
import { inDoubt, Invalid } from "./errors.js";
import { nameHash, Positions } from "./tokens.js";

export class Memory extends Positions {
  /** The last token that was asked for. To spell one of many shards costs as much as a page does. */
  #last?: { name: bigint; token: string };

  override add(token: string): void {
    this.#last = undefined;
    super.add(token);
  }

  /** Stands for the writes that may be to a table. */
  async tokenFor(table: string): Promise<string> {
    const name = await nameHash(table);
    if (this.#last?.name !== name) this.#last = { name, token: this.token(name) };
    return this.#last.token;
  }

  /** Refuses a write beforehand if the session could not take its token afterwards. To refuse a retry would deny its earlier tries. */
  async checkCluster(calls: Calls, table: string): Promise<void> {
    if (!this.cluster) return;
    // The reply names the cluster, and the client then keeps to it.
    if (!calls.transport.cluster) await calls.read("GET", `tables/${pathOf(table)}`);
    if ((calls.transport.cluster ?? this.cluster) !== this.cluster) {
      throw new Invalid("the session's token is from another cluster: begin a new session");
    }
  }

  /** Adds the token of a write that was made. Any error but OutcomeUnknown would deny that write. */
  note(token: string, requestId?: string): void {
    try {
      this.add(token);
    } catch (error) {
      throw inDoubt(new Error(`it was made, but the session cannot take its token: ${String(error)}`), requestId);
    }
  }
}
