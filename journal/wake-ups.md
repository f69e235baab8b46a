# Wake-ups, and the node's loop

**The problem.** The first working store used 117 µs of CPU for an operation on 3 saturated nodes, but 1,300 µs on 9 nodes at 12,000 a
second: 16 cores for a light load. Lookups' p99 was 5 ms there, and over 20 ms at 60,000.

**How we knew.** With 380 shards, each sees too few writes to batch anything. An operation was about 25 frames and 4 syncs, and `vmstat`
showed 60 to 80 context switches for each. On these virtual machines a thread that wakes costs 35 to 100 µs, cold caches included. Half of
the profile was the kernel and the Go scheduler. Total CPU hardly moved with the load: the system batched only once it was saturated.

Unless it says otherwise, each figure is one run of `ledgerline bench sweep` of 4 to 5 s with 9 nodes, on machines with other tenants.
Identical runs differed by up to a half in p99, and a twentieth in CPU. `baseline.md` has the repeated comparison of the end result.

| What we tried | µs/op at 12,000 | Login p99, ms | Verdict |
|---|--:|---|---|
| A goroutine for each lane and each link, 4 lanes (32 cores, three runs) | 1,290–1,340 | 6–9 at 12,000; 24–272 at 60,000 | The start. |
| The reader takes an idle lane's turn itself, 1 lane (085573d) | 951 | 32; 301 (a starved host) | Most of the gain is from fewer lanes: without it, and paced, 932. |
| And writes' frames and syncs go at most once a millisecond (085573d) | 905 | 14; 62 | Dropped. A link had under one such frame a millisecond anyway. |
| And the second follower's confirmation waits for other traffic (085573d) | (in the row above) | | Dropped: no gain in CPU that we could see, and it gives up the faster of two answers. |
| **One loop polls all links and naps between cycles** (9c3e21e; figures at 180dff9) | 620–790 | 3.6–6.3; 21–57 at 50,000 | Kept. |
| Huge pages for the heap (22 cores) | 747 → 611 | 8.5 → 6.2 at 12,000 | Kept, on Linux, for nodes with 1 GB or more. |
| A short time slice for the loop's thread | no change | 19.5 → 13.8 at 40,000 once, nothing another time, 20.9 → 16.8 at 45,000 a third | Kept on weak evidence, and later found harmful (`lookups-first.md`). |
| A cycle of 100 µs instead of 200 | 711 → 850 | 16.8 → 11.6 at 45,000; median 1.5 → 1.1 at 12,000 | Kept: the wait matters more than the CPU. |
| A cycle of 500 µs | 617 | 41.5 at 45,000 | No. |
| `sched_yield` after turns; pushing woken goroutines out of the loop's next slot (180dff9); pinning nodes to cores; no garbage collection | | within the noise, or worse | Dropped. |

**Fewer hops.** Every hop is a chance to wait behind something, so the next step was to have fewer (566e0df).

- A login went index → base leader → its follower → base leader → index. Now the index asks the leader and the followers at once
  (`route/attest.go`). In large clusters that would need a link to every follower, so it is done only among neighbours.
- A page's checks now overlap its own confirmation.
- A follower answers a confirmation from the loop, without waiting for a lane.

At 40,000 a second on 22 cores, with a 400 µs cycle, the median login went from 4.5 ms to 3.0, and to 2.5 once lanes sent at once.
Leader leases would remove the round altogether. We did not build them: the design lets only marks lean on clocks.

**What was left then** (`lookups-first.md` goes on from here). We did not reach 100,000 a second within the limits, or 2 ms at 12,000. The nodes do serve 100,000 a second, at about 170 µs
each, but with a p99 of 50 ms and more. `perf sched` at 45,000 a second shows why the tail comes so early: with a third of every CPU idle,
2,000 times a second a thread that was ready waited over 1 ms behind a running one, and 370 times over 3 ms. This kernel packs threads onto busy
CPUs and ticks at 250 Hz. By our count a lookup passes about ten wake-ups, and most are now in gRPC, at the client and at the node.

Next, in order: bring clients' streams into the loop (a framed protocol beside gRPC); let a lane take lookups between slices of its writes;
have clients remember which record owns an email, which makes a repeated login one hop.

**Wrong guesses.** That the gRPC stream between nodes was the cost (`transport.md`: 7%). That the garbage collector made the tail: the live heap
is 30 MB, and with collection off it was worse, since every page was new. That the runtime's monitor thread explained the context switches: it
was an eighth to a fifth of the CPU at low load. That an 8-core machine with 3 nodes predicts 32 cores with 9: each link there carries three times the traffic, so
it batches, and it flattered us by a factor of three.
