/** The time that a call has left, and its pauses between tries. */

import { setTimeout as sleep } from "node:timers/promises";

/** All tries of a write fall well within the ten minutes for which a shard can always answer them. */
const maxMs = 180_000;

export class Backoff {
  readonly timeoutMs: number;
  #deadline: number;
  #pauseMs = 5;

  constructor(timeoutMs: number) {
    this.timeoutMs = Math.min(timeoutMs, maxMs);
    this.#deadline = performance.now() + this.timeoutMs;
  }

  get leftMs(): number {
    return this.#deadline - performance.now();
  }

  get isEndless(): boolean {
    return this.#deadline === Infinity;
  }

  pause(atLeastMs: number): Promise<void> {
    this.#pauseMs = Math.min(2 * this.#pauseMs, 200);
    return sleep(Math.max(0, Math.min(atLeastMs + (this.#pauseMs * (1 + Math.random())) / 2, this.leftMs)));
  }

  extend(ms: number): void {
    this.#deadline += ms;
  }

  /** The timeout then only says how long a node may be silent. */
  withoutEnd(): this {
    this.#deadline = Infinity;
    return this;
  }
}
