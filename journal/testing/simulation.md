# The simulation

**The problem.** Faults on real processes come a few dozen a minute, and a failure cannot be run again. The bugs that matter need three
or four things to coincide. `internal/lab/sim` runs the real host, Raft, log, catalog, base and index code in one goroutine, from a seed.

**Choices.**

- *The real host, not a model of Raft under the real machines.* It costs about 90 ms of one core for each schedule of some twelve
  simulated seconds, spread evenly over the product's own code. Nine of the first thirteen bugs were in replication, below the machines.
- *Each schedule draws a few kinds of fault, and its own sizes and delays.* Durations are drawn evenly over eight powers of two.
- *Replicas are compared as they apply,* entry by entry, besides the check of the clients' history. A lost command shows at the next election, even
  if no client would have read it.
- *A cluster that does not settle is a failure.* That check found more bugs than all the promises together.
- *One disk is lost at a time.* At first that meant one in a schedule, which hid four bugs ([bugs](../bugs/how-they-were-found.md)). Now about a third of the schedules go on once the cluster is
  repaired, and lose another. In 8%, each machine in turn gets an empty disk, until the last gets an old one. That raised the cost to about 140 ms. An old copy may be from any instant, and meets cuts of one link, staggered cuts and resets. While
  the gate relied on witnesses, the simulation steered around the window that they left, and so missed two losses that real processes found.
- *Two machines take turns at being away,* since a pledge matters only if it is given, outlived and then leaned on. The gate's and the pledges'
  messages may also come seconds late, twice, or to a later run, which is worse than the transport does.

**Planted bugs** (`./test.sh planted`) measure the schedules, and changed them five times.

| Planted bug | First seed that caught it | What was changed | Afterwards |
|---|---|---|---|
| A backfill without versions | 8,104 | A fault is aimed at a build that has just begun. | 86 |
| A frozen witness vouches | none in 20,000 | A thawed node read all that it had missed, and so knew better. Now that is lost half the time. | 184 |
| A token is lost in a refill | none in 8 minutes of a busy machine | Some clients move the same few orders about, and ask for filtered pages. | 169 |
| A floor outlives its store | 5,867 | Machines are lost during restarts and moves. | 68 |
| A removed replica returns | none in 20,000, once pledges had replaced witnesses | Each start looks for a replica that would be made again. | 4 |

The fourth change also found five real bugs in the next 12,000 schedules, after 8,000 had passed.

A pledge that sets no floor was planted too, and dropped: several thousand schedules did not show it, since a witness that can take a
pledge mostly has the entries a moment later. Three bugs in unlogged marks went the same way, after 45 s of
schedules each: a mark that is not confirmed, one that counts though it is from an earlier term, and a lease granted over such a mark. `model/lease.pml`
finds all three, and so do `TestAMarkCountsOnlyAfterABarrier` and `TestAMarkThatDiedWithItsLeaderLetsNoRowThrough`.

All four are now planted again, and caught. For the pledge, a fault sets the disk back at the instant that a witness which is behind gets it (seed 9). For the marks
we stopped waiting for a client to ask for the very row: every removal of an entry is held to every lease, and every mark to the latest term 
(seeds 69, 139 and 1,113). The last then hid until seed 15,431 after other changes, so the answers to marks are now delayed across a hand-over (seed 172).

**Where the simulation itself was wrong.** It began writing before its own view had the new index, audited while leaders were still
being handed over or a link was still stalled, and chose a dead node five times running. It allowed a base shard one wait for a dead index shard, where the design has one for each of its leaders.
It let a new node learn its id from the catalog's leader alone, where a real one learns it from any copy, and so showed a deadlock that is not there (1 in 40,000).
It demanded that an index answer during a detour, though its change log of 4 KiB did not last from one fetch to the next (1 in 102,000).

**The long run.** Seeds 1 to 100,000 took 16 minutes on 14 threads of a busy machine: 325 simulated hours, 52 million calls, 861,000 faults,
23,000 old disks and 700,000 snapshots. One schedule failed, on the suspended witness of [bugs](../bugs/how-they-were-found.md). With its fix all 100,000 passed at adbb722,
and the next 30,000 at b750681. All 26 planted bugs were caught, the slowest by seed 3,059. [The long runs](checks.md) include those with pledges.

**What it does not cover.** Pebble, the transport, the real client, data races, torn writes, a full disk, clocks that run at different
rates, and anything that needs many records or more than six nodes. Those are left to `ledgerline chaos` and the packages' own tests.

## What a schedule costs

A schedule had grown from about 0.13 s of a core to about 4 s, both on a busy machine. The profile is flat: two thirds are the nodes' own turns, and no function of ours has over 1%.
These are for the same 16 seeds, run side by side at a load of over 100.

| Change | CPU | Gain |
|---|--:|--:|
| None | 62.3 s | |
| A ballast of 128 MB a core, and the operator no longer decodes every replica's meta for shards that wait for nobody (7% of a profile) | 44.5 s | 29% |
| Also huge pages | 39.4 s | 11% more |

`GOGC=800` alone gained 27% on 48 seeds. A ballast does the same without multiplying the memory of the tests that keep large worlds.

## Stories that passed by the luck of their seeds

`-shift N` adds to the seed of every directed test. Three were known to fail on seeds that CI does not play.

| Story | Cause | Fix |
|---|---|---|
| One very slow disk | [Two faults of elections](../bugs/bug-slow-elections.md#a-healthy-majority-was-held-up-after-all) | The product |
| A joint group goes back | The newcomer's arrival began the move of another replica than the drained one. The test parted just that one, so the move rightly went through. | The test parts a follower that stays. |
| An abandoned give-up | Other shards on the abandoned disk had the same documented standoff, and the test's operator ended only one. | It ends each, under the same conditions. |

All stories were then played once with `-shift 1000`, and two could not be staged. `TestACatalogOutrunsTheVersionsThatAShardHasFromALostBranch` found its shard on the catalog's machines.
`TestACheckReachesTheLastSpan` chose a shard to which no client wrote. Both now pass over such seeds.
