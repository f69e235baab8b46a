# Reaching the shortcuts, and making the tests of 0.2.0 strict again

**The problem.** An audit of 0.2.0 found two things. The fault runs made 100 calls a second, so they never met what load switches on, and a wrong page had been
released through that gap. And thirteen tests had been changed or run again after they failed. A model did all the work below.
The machine was shared, with a load of 60 to 150 on 32 cores, so no time here is a measurement of speed.

## Shortcuts

Each use adds to one counter of the process, if `invariant.On` (`sys/shortcut`). We thought of passing a counter to each shard, as for causes. But the top-N cache, the log's
syncer and the engine have no lane at hand, and a test needs no more than a sum. The price is that the simulation's tally runs in a process of its own, one schedule at a time.

| | What it showed |
|---|---|
| The first tally, of schedules in order | It took 188 to meet every shortcut beside a build, a split and a failover. Pages shared among tokens were used 4 times. Trimmed request ids, evictions and shared flushes had no way to happen until their thresholds were lowered. |
| With a client that asks four at a time, and only schedules that reshard | 48, 31 and 72 schedules from three first seeds. The test allows 300. The rarest are rests, prefetches and detours beside a split. |
| Full load, with the drawn faults' way of waiting for each split | Two rounds took 160 s, and the checker had not ended 7 minutes later. Rounds no longer wait. Pages pass over runs of stays that cannot bear on them, and indexes are checked side by side. A count still looks at all its value's records. |
| Full load as it is | 53 s for 88,000 calls on six shared CPUs, and 64 to 68 s for up to 293,000 on 25. That is 8,000 to 18,000 calls a second, with the costly checks on. It demands no rate, and has up to twelve rounds if a shortcut is missing. |
| One client that works off a queue, for holes | Under overload it was too slow: 8 uses, and a planted bug passed. As 3% of every client's work it makes 491, and that bug breaks 12,943 checks. |

**What full load does not reach:** relays, summaries, rests, extended leases, prefetching, detours, evictions and shared flushes. Their default thresholds need 20,000 reads of one value a second,
thousands of shards, or more data than memory. They are met only in the simulation, with lowered thresholds. Syncs are spaced by themselves only on a quick disk, so a failpoint forces that too.

Planted bugs, each seen caught: `older-cached-pages-go-stale`, `unapplied-rows-take-the-first-change`, `trimmed-ids-pass-for-new`, `shared-flush-is-taken-for-done`, `scan-does-not-look-back` and
`index-scan-skips-its-barrier`, by schedules, at seeds 2 to 203. Two more were put into a copy of the code by hand, since the planted builds run no real nodes: a hole that is never filled, and a spaced sync
that is left out, which `TestSpacedSyncsLoseNoWriteInAPowerCut` caught.

## A search that decides

A history of 35,000 calls had two wallets with 13 and 14 writes in doubt. The search ran out of time, after 4 min 51 s in all. Now open writes are taken only where an answer needs them (`checker/guesses.go`).

| Try | That history |
|---|---|
| Any step may reach for open writes, 256 records at most | It passed after 112 s, most of it in guessing. |
| Writes that the next version's lists show come first, and 16,384 records | Not done after 50 s. A failed condition was explained by open writes, where waiting for the next version would have done. |
| A step without a version guesses only if no seen version fits it | 3.3 s |

An order that it finds is a proof, and the full search still follows if it finds none. So a wrong history with many open writes can still be reported as undecided, which fails too. The search of a unique value's owners is unchanged.

## The audit's rows

| | What was looser | Outcome |
|---|---|---|
| 1 | Two reboots in turn | **Restored earlier,** with the fix of the wait and a test of the short gaps. Both passed at six values of `-shift`. |
| 2 | A damaged replica's two seeds | See [the bug](../bugs/bug-damaged-replica-waits.md). |
| 3 | Any `cursor_expired` passed | **Restored.** It needs a row that may have crossed, or an index that was made again, which histories now record. So does its `not_current`. Scripts on real processes demand exact walks too. `cursor-expires-at-any-move` is caught at seed 7. The outside check demands a move in the partition or a resharding, and exact walks otherwise. One run of it had only two such refusals. |
| 4 | Sign-ups without late clients | Not part of this work. |
| 5 | The time was accepted on any hint | **Partly restored.** Chaos accepts it only after two machines have lost power while all others were out or some link was cut, and only so much as that explains. The outside check needs all nodes down at once. `TestDoubts` accepts nothing. **The bounds are coarse:** a cluster may lose a minute that it has not logged, which is longer than most runs. Expiry is still late after a power cut. |
| 6 | A constant was bent to a test | **Restored.** A silence is logged after 10 s, and the test tells the simulation of its restores. |
| 7 | Tests that were run again | Not part of this work. |
| 8 | A walk by `after` misses a row | **An expected failure again.** The bug is open. |
| 9 | A proviso counted as a barrier | **Restored.** No page may go out under one while its leader shows a hidden change that no barrier has followed. Schedules catch `proviso-shows-change-in-doubt` and `proviso-after-a-fetch-in-doubt` at seed 28. |
| 10 | Restores always accepted lost writes | **Restored.** They do so only after a refusal, which is a breach unless a power cut or a loss is near. |
| 11 | A build's limits were doubled | **Restored,** in the product and in the test. **It costs builds speed** where clients' calls are near 3 ms. We did not time it. [The trial that doubled them](../cluster/one-scheduler.md) went from 183,000 rows a second or less to 291,000. |
| 12 | Two documented waits were avoided | **Asserted.** The deposed leader's test skips no seed: the two must go on, or else wait for a stated reason and then settle. `TestAVoterThatForgotBesideADemotedOneIsAwaitedUntilAGiveUp` has the other wait, in the simulation. |
| 13 | Two readings of a path | Right as it is. |
| | `sum-takes-two-values-for-none` was blunt | It names `TestASumRefusesARecordWithTwoValuesAtItsPath`, which catches it. Schedules still do, but only after hundreds of seeds. |

Two bugs were put in by hand for rows 5 and 10. A catalog that ignores the time which nodes carry failed chaos with "deleting is 18 s late". Two earlier runs passed it, since they had
reboots beside cuts or kills of all nodes, so a dense run excuses much. A backup that doubts every moment broke the outside check four times. The outside rule for cursors has only its unit test.

## Tests that were wrong

**Chaos demanded that 30% of five calls be answered.** Two short runs failed in CI with 1 of 7 and 0 of 5 consistent queries, where about 40% of all gets were answered. Below 30 calls,
consistent queries and totals now count with the other pages, as checks do with updates. That is looser. From 15 calls on one must be answered, and the audit demands one of each from every index of orders.

**A slow copy's refusal came before its report.** The simulation excuses such a refusal only if the shard reports the copy, and reports are made at ticks. It now waits one tick for that.

**A refusal was dated too late.** A schedule took a retry's `not_found` for stale. The write was stamped, so its first try had logged that refusal, before the record was made and before its leader lost the shard.
The simulation dated a logged refusal from the first retry. It now dates it from the first try that can log one. That is looser for stamped writes, whose refusal may now be as old as their first try.

## Runs

Seeds 1 to 700 passed, and so did the fifteen canaries. Of 1,500 new seeds one failed, for [a bug](../bugs/bug-abandoned-disk-outranks-a-restored-node.md). One chaos run of 70 s with reshardings and rebuilds
held, with 77 refused cursors. Of two outside runs, the first had three breaches from a slip in the new rule for restores, and the second held.

The short chaos runs answered as many calls as before these fixes, side by side at a load of 30 to 40: 86% and 93% of gets, against 86% and 87%. So the 40% in CI came from its load of over 150.

**Not traced:** "indexing is held back" in `TestRaces` got `unavailable` for `not_current` in four runs out of four at a load over 150, and later in one query out of 25. The code from before this work passed
three runs and twelve queries, and nothing in the change bears on that path that we could see. In the one case with logs no leader had changed. Other answers were up to 0.3 s late, and the client allows 0.5 s.
