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
