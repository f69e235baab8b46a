# HTTP on the lanes' loops

**The problem.** At 60,000 operations a second on 32 cores, lookups by HTTP had a p99 of 41 to 65 ms, where the Go client's took about one ([http-cost](http-cost.md)).
In a trace, calls were runnable for 1 ms on average while the CPUs were 40% idle ([long-runs](long-runs.md)). A call needed its connection's goroutine twice, and the reader of the second hop once.
The loops keep their processors, so those goroutines shared the few that are left with the syncer, compactions and the collector.

We had decided three times against serving HTTP on the loops, each time by what it would save in CPU. **That was the wrong measure.** It saves little CPU, and most of the tail.

## The design

A connection that carries gets, puts, updates, deletes or queries is lent to a lane (`httpconn/loop.go`). The lane reads a request, runs the handler, and starts an asynchronous call of the gateway.
The lanes also read the gateway's links to other nodes, and whichever lane gets the answer writes the reply. The connection's goroutine sleeps meanwhile.

| How a handler that waits can run on a loop | |
|---|---|
| As a coroutine | No handler would change. But Go ties a coroutine to the locked thread that made it, so another lane could not finish it, and nor could the goroutine that takes over a stuck loop. Not built. |
| As a coroutine of further loops, whose threads are not locked | Six lanes on seven CPUs leave them no CPU, and each call would still cross between threads twice. Not built. |
| A second, small server for the five calls | The cheapest. But rights, limits and two protocols' checks would be written twice. Not built. |
| **The same handlers, in steps** (`sys/task`) | What follows a wait is a function. On a goroutine that runs at once, and on a loop it is queued. Three handlers of each protocol changed, and the three functions that release what a call holds. |

The goroutine still does all that waits or is long: a throttled caller's delay, a reply of over 16 KB, a reply that the socket has no room for, a filter or a second part of one of DynamoDB's pages, and every other kind of call.
Three waits lie deep in a handler and are rare, such as for a fresh catalog. There a call that has had no effect is *declined*, and is served again from its bytes.
A connection that is slow, sends ahead of its replies, or has a request for net/http goes back to the Go runtime.

The generator's calls by HTTP moved to its own loops too (`bench/httploop.go`), since the two ways in were not timed alike. `--blocking` gives the old way.

## What it gains

One node of six CPUs at 20,000 a second, for 10 s, each under the new generator. The machine had a load of about 100, and bare round trips had a p99 of about 4 ms.

| | Slower lookup's p99, ms | In the median second | Slowest write's | The node's µs |
|---|--:|--:|--:|--:|
| HTTP on goroutines (4f2335ca) | 82 | 72 | 239 | 217 |
| **HTTP on the loops** | 17 | 7.6 | 99 | 214 |
| The Go client | 5.1 | 3.9 | 39 | 158 |

Three nodes of two CPUs were overloaded at that rate either way, and refused writes. There the loops did worse, in one run each on a machine as busy, each under its own generator: 144 ms and 289 µs against 36 and 267.
The first had a profile on, and one second of 200 ms. The Go client's run had 123 ms.

### On 32 cores

6054514c with and without the gateway's `Lanes`, in turn, under the new generator. No answer was wrong.

    ledgerline bench sweep --nodes 3 --generator-cpus 11 --accounts 60000 --orders 240000 --rates 30000,60000,90000 --duration 4s --warmup 1s --audit=false --http

| Slower lookup's p99, ms; the nodes' µs | At 30,000 | At 60,000 | At 90,000 |
|---|--:|--:|--:|
| The Go client | 0.78, 0.65; 261, 248 | 1.1, 1.2; 178, 173 | 1.1, 1.1; 131, 128 |
| HTTP on goroutines | 5.5, 2.6, 2.4; 463, 391, 399 | 36, 34, 33; 273, 249, 255 | errors, 55; 215, 185 |
| **HTTP on the loops** | 1.6, 1.7; 351, 353 | 4.9, 8.9; 229, 232 | 14, 14; 178, 174 |
| DynamoDB's protocol on the loops | 2.1, 1.9; 394, 385 | 4.1, 12; 257, 258 | errors, 33; 236, 205 |

In the third round the host kept our CPUs waiting for 435 and 724 s. Every way in then broke the limits, the Go client too, and the table has only the two steps before that began.
At 60,000 the slowest write's p99 by HTTP was 30 and 61 ms, against 60 to 87 before, so it still broke its limit.

**So HTTP costs 1.3 to 1.4 times the Go client's CPU, and DynamoDB's protocol 1.45 to 1.55 below overload. The goal of an equal tail is missed.**
A lookup waits for a lane three times where the Go client's waits once, and the lanes are fuller, so their cycles are longer. In runs on one node, the worst seconds came about as often as collections do.
HTTP makes those more frequent: the gateway and its handlers leave about a third of a node's garbage, in dozens of small pieces.

## Connections drift to lanes that have time

A pool uses its last connection first, so most lookups come on a few, and to deal connections out in turn is a lottery. Now each asks after 32 calls whether another lane, drawn at random, has more time (`gateway/loops.go`).
The lanes hand the socket over themselves. To add a socket no longer takes the poller's lock, since a lane does not poll while a goroutine holds that.

On one node at 19,000 a second, four lanes used 79, 75, 60 and 58% of a CPU in one run without this, and 64 to 66% in another. Lookups took 28 and 3.7 ms. With it they used 62 to 64%, and lookups took 5.2;
a second run lost its CPUs to other work. Two more runs of each at 21,000 showed no gain: 8.7 and 14 ms without, and 15 twice with it. The machine had a load of 150 throughout.

A quiet machine of 32 cores then ran 89dfb52e with and without the drift, three times in turn, for 9 s at each rate. The command is otherwise the one above. Waits are p99s in ms.

| By HTTP | Slower lookup | A page, in the median second | Slowest write | The nodes' µs | Runs that held |
|---|--:|--:|--:|--:|--:|
| 60,000, without | 9.8, 3.4, 3.0 | 5.4, 2.6, 2.5 | 45, 21, 22 | 252, 230, 228 | 2 |
| **60,000, with** | 2.6, 3.6, 3.1 | 2.2, 2.3, 2.3 | 16, 24, 22 | 224, 227, 228 | 3 |
| 80,000, without | 19, 9.4, 9.1 | 12, 3.6, 3.3 | 91, 54, 74 | 209, 196, 193 | 0 |
| **80,000, with** | 9.5, 8.3, 8.6 | 3.2, 3.3, 3.1 | 71, 61, 68 | 196, 192, 192 | 0 |

So the drift gains about a tenth in a usual second, and may prevent bad runs like the first. At 80,000 every run had a second of 24 to 34 ms, which largely decides its p99. We take that for a collection, but did not match the times.
Plain gRPC keeps its goroutines, and does not mind that the lanes read its second hop: at 25,000 it took 3.3 to 3.7 ms and 479 to 493 µs, against 3.0 to 4.1 and 478 to 486.

## Tried, and not kept

The profiles of the gateway and of the Go client are flat, and mostly cache misses. 5971b71f fetches a call's memory ahead in both, keeps an asynchronous call's callbacks in fields instead of closures,
and copies the values that each request looks up in its connection's context. One run each, with profiles:

| | Before | With it |
|---|--:|--:|
| The generator and Go client at 36,000 a second: µs; the share outside system calls | 66; 63% | 69; 60% |
| A node by HTTP at 20,000: µs; the share that reads requests and writes replies | 212; 48% | 219; 47% |

That is at most 3%, and within the noise. **The goal of 40 µs for the generator is missed.** Two fifths of its time are the kernel's, and no part of ours has over 8%.

## A bug on the way

A query of an index that was being built stopped a node that checks its invariants. The dispatcher gave the call a goroutine, but left the task in its context, so its wait looked like one on a loop.
