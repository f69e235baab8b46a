# Wake-ups, and the node's loop

**The problem.** The first working store used 117 µs of CPU for an operation on 3 saturated nodes, but 1,300 µs on 9 nodes at 12,000 a
second: 16 cores for a light load. Lookups' p99 was 5 ms there, and over 20 ms at 60,000.

**How we knew.** With 380 shards, each sees too few writes to batch anything. An operation was about 25 frames and 4 syncs, and `vmstat`
showed 60 to 80 context switches for each. On these virtual machines a thread that wakes costs 35 to 100 µs, cold caches included. Half of
the profile was the kernel and the Go scheduler. Total CPU hardly moved with the load: the system batched only once it was saturated.

Unless it says otherwise, each figure is one run of `ledgerline bench sweep` of 4 to 5 s with 9 nodes, on machines with other tenants.
Identical runs differed by up to a half in p99, and a twentieth in CPU. [baseline](baseline.md) has the repeated comparison of the end result.

| What we tried | µs/op at 12,000 | Login p99, ms | Verdict |
|---|--:|---|---|
| A goroutine for each lane and each link, 4 lanes (32 cores, three runs) | 1,290–1,340 | 6–9 at 12,000; 24–272 at 60,000 | The start. |
| The reader takes an idle lane's turn itself, 1 lane (085573d) | 951 | 32; 301 (a starved host) | Most of the gain is from fewer lanes: without it, and paced, 932. |
| And writes' frames and syncs go at most once a millisecond (085573d) | 905 | 14; 62 | Dropped. A link had under one such frame a millisecond anyway. |
| And the second follower's confirmation waits for other traffic (085573d) | (in the row above) | | Dropped: no gain in CPU that we could see, and it gives up the faster of two answers. |
| **One loop polls all links and naps between cycles** (9c3e21e; figures at 180dff9) | 620–790 | 3.6–6.3; 21–57 at 50,000 | Kept. |
| Huge pages for the heap (22 cores) | 747 → 611 | 8.5 → 6.2 at 12,000 | Kept, on Linux, for nodes with 1 GB or more. |
| A short time slice for the loop's thread | no change | 19.5 → 13.8 at 40,000 once, nothing another time, 20.9 → 16.8 at 45,000 a third | Kept on weak evidence, and later found harmful ([lookups-first](lookups-first.md)). |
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

**What was left then** ([lookups-first](lookups-first.md) goes on from here). We did not reach 100,000 a second within the limits, or 2 ms at 12,000. The nodes do serve 100,000 a second, at about 170 µs
each, but with a p99 of 50 ms and more. `perf sched` at 45,000 a second shows why the tail comes so early: with a third of every CPU idle,
2,000 times a second a thread that was ready waited over 1 ms behind a running one, and 370 times over 3 ms. This kernel packs threads onto busy
CPUs and ticks at 250 Hz. By our count a lookup passes about ten wake-ups, and most are now in gRPC, at the client and at the node.

[lookups-first.md](lookups-first.md) has what we did about that.

**Wrong guesses.** That the gRPC stream between nodes was the cost ([transport](transport.md): 7%). That the garbage collector made the tail: the live heap
is 30 MB, and with collection off it was worse, since every page was new. That the runtime's monitor thread explained the context switches: it
was an eighth to a fifth of the CPU at low load. That an 8-core machine with 3 nodes predicts 32 cores with 9: each link there carries three times the traffic, so
it batches, and it flattered us by a factor of three.

## The second pass: own CPUs, and the constants

These figures are from the full 1.3 million records, on 32 AMD EPYC cores that ran nothing else of ours. Waits are p99, in milliseconds.

**The kernel's packing was real.** At 12,000 a second, `/proc/*/task/*/schedstat` showed 7 threads waiting for a CPU on average, while 21 CPUs idled.
So `bench` and `dev` now give each node CPUs of its own (`--cpus`), three of 32, and the generator runs anywhere. Three runs of 4 s each, in turn
(8fdfaf8, `bench sweep` with and without `--share-cpus`):

| Offered | Login, shared | Login, own | Slowest write, shared | Slowest write, own | µs/op, shared | µs/op, own |
|--:|--:|--:|--:|--:|--:|--:|
| 12,000 | 6.2–7.9 | 3.2–3.7 | 18–22 | 12 | 676–764 | 649–692 |
| 50,000 | 8.8–11 | 5.8–6.4 | 28–38 | 19–21 | 240–259 | 225–238 |
| 70,000 | 12 | 7.5–8.8 | 41–47 | 25–31 | 226–240 | 202–218 |
| 90,000 | 14–21 | 11–16 | 51–101 | 39, 52, errors | 203–205 | 191–199 |

The price is that a busy node cannot borrow, which shows at 90,000. A node on a machine of its own gains nothing by this. We had dropped pinning
once, above. Probably larger causes hid its gain then.

**Nothing else won.** The rest was switched while one cluster ran, by knobs that we did not keep, for 2 or 3 s each and mostly once. Later steps of a run
are slower, as compactions begin: the same 80,000 a second went from 210 to 249 µs, and the login from 11 to 26. So each is set against its neighbours.

| What we tried | What we saw | Verdict |
|---|---|---|
| The generator kept to the five CPUs left over | Login 2.7 to 3.8 at 12,000, against 3.2 | No: it needs more than five at 100,000. |
| All 32 CPUs dealt to the nodes | Login 4.4 against 3.2 at 12,000; close 39–42 against 31–35 at 80,000 | No. |
| A CPU for the loop's thread alone | Login 2.3 against 2.7 to 3.8 at 12,000. At 80,000, a tenth more CPU, and worse in two runs of three | No, but it is the best that we saw at a light load. |
| `ownTurns` 1,000 µs, not 300 | At 60,000, 11 to 14% less CPU; close 35–38 against 21–24 | No. |
| `ownTurns` 100 µs | 16 to 19% more CPU, and no shorter waits | No. |
| `cycle` 200 µs, not 100 | At 10,000, 12% less CPU; the median login 1.2 against 0.9, and the same p99 | No. |
| `slice` 50 or 500 µs; `emptyCycles` 1 or 10; `GOMAXPROCS` 4 or 10; short time slices for all threads | Within the noise | No. |
| One lane, not two | Refuses writes at 70,000 | No. |
| Three lanes | At 60,000, up to a tenth more CPU and no shorter waits. At 130,000, with refusing off, login 33 against 342 | No: the gain is only beyond the limits. |
| A busy syncer syncs once a millisecond at most (b83c0f4) | 2 to 6% less CPU. At 10,000 the median create 2.0 against 1.7; at 60,000 close 28 against 21–32 | Dropped. |
| 1.5 GB of headroom for every collector, so that none of the generator's fell in a run | The generator was less late (1.6–2.3 against 2.5). The waits were not shorter | No. |
| The generator on 4 to 8 threads | Within the noise | No. |
| Compactions at nice 5 (23b1fc6) or 10, or one at a time; three runs of 12 s each | The host was short of CPU in two rounds. In the third, at 65,000: login 7.2, 8.3 and 7.6 against 7.1. At 12,000: 3.3, 4.2 and 3.8 against 4.1 | Dropped. |

**Does admission control refuse too early?** Not at rates that would hold. In the steps in which it refused writes, the login's p99 was nearly always over its limit too, and with
`--shed-after 1s` a close took 49 to 94 ms at 100,000. It does cost throughput: offered 130,000, the nodes answered 99,000 to 105,000 (532577e), where they had answered up to 127,000 without it.

**Not explained.** In about one step of twelve near saturation, the generator's schedule fell 150 ms or more behind, at times with no stolen time and no long collection.
