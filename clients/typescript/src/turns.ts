/** Which node takes the next request, and when. */

import { randomInt } from "node:crypto";
import type { Backoff } from "./backoff.js";

/** One node has at most so many requests under way, each on a connection of its own. */
const maxRequests = 128;

interface Waiter {
  /** It is unset once the waiter has left the line. */
  admit?: (node: number | undefined) => void;
  next?: Waiter;
}

/**
 * Further requests wait in one line, and get their node only as they leave it. So none stays behind for a node that the
 * client has turned from.
 *
 * A first try's wait counts against its call's time only if another call runs out of its own meanwhile. So a healthy
 * cluster serves any number of calls that are made at once, and no line builds up in an outage.
 */
export class Turns {
  readonly #underWay: number[];
  #node: number;
  #first?: Waiter;
  #last?: Waiter;
  #timeouts = 0;

  constructor(nodes: number) {
    this.#underWay = Array.from({ length: nodes }, () => 0);
    this.#node = randomInt(nodes);
  }

  get node(): number {
    return this.#node;
  }

  /** Returns a node, which must be released, or undefined if the call's time is up or the line is dismissed. */
  take(clock: Backoff, isFirstTry: boolean): Promise<number | undefined> {
    const [arrived, timeouts] = [performance.now(), this.#timeouts];
    const isExcused = () => isFirstTry && this.#timeouts === timeouts;
    return new Promise((resolve) => {
      let timer: NodeJS.Timeout | undefined;
      const admit = (node: number | undefined) => {
        waiter.admit = undefined;
        clearTimeout(timer);
        if (isExcused()) clock.extend(performance.now() - arrived);
        if (node === undefined || clock.leftMs <= 0) return resolve(undefined);
        this.#underWay[node]!++;
        resolve(node);
      };
      const expire = () => (isExcused() ? timer?.refresh() : admit(undefined));
      const waiter: Waiter = { admit };
      this.#join(waiter, isFirstTry);
      this.#advance();
      if (waiter.admit && !clock.isEndless) timer = setTimeout(expire, Math.max(clock.leftMs, 1));
    });
  }

  release(node: number): void {
    this.#underWay[node]!--;
    this.#advance();
  }

  turnFrom(node = this.#node): void {
    this.#node = (node + 1) % this.#underWay.length;
    this.#advance();
  }

  noteTimeout(): void {
    this.#timeouts++;
  }

  dismiss(): void {
    for (; this.#first; this.#first = this.#first.next) this.#first.admit?.(undefined);
  }

  /** A further try goes to the front, since its time is running. */
  #join(waiter: Waiter, atTheBack: boolean): void {
    if (!this.#first || !this.#last) this.#first = this.#last = waiter;
    else if (atTheBack) this.#last = this.#last.next = waiter;
    else [waiter.next, this.#first] = [this.#first, waiter];
  }

  #advance(): void {
    for (; this.#first && this.#underWay[this.#node]! < maxRequests; this.#first = this.#first.next)
      this.#first.admit?.(this.#node);
  }
}
