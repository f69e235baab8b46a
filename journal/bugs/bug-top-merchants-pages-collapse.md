# The top merchant's pages collapsed behind its pages with bounds

**Found by** [the run on a billion records](../cluster/billion-again.md#the-top-merchants-pages-collapse-open). Nearly all of that merchant's pages failed for up to 48 s, once its leader was behind on a starved machine.

## The cause

**Our first account was partly wrong.** It blamed the token holders' pages. But those of the mix have no bound, and are shared. The pages with bounds are the benchmark's probes of visibility, about 1,000 a second over all merchants,
and the few tokens that are held across a death. A probe asks again until it has seen its order, so a leader that is behind gets many more of them.

No two of those pages are alike, and a late one misses the top-N cache. The leader's log shows up to 9 ms of work for one. They stood in the lane's one queue of reads, which has no bound in time.
A shared first page waited its 4 s there like any other, and without leases it passes that queue three times. The thousands of queries that shared it filled the shard's places, and the shard then refused its sources' changes.

On one machine, with one merchant and 6,000 operations a second, we stopped the nodes for half of every 50 ms. The slow calls looked as they had on the machines.

| One run each, on a very busy machine | First pages that failed, of 38,000 |
|---|--:|
| 30 probes a second | 176 |
| 300 probes a second | 7,389; later 1,361 |

Pages that miss the cache are cheap there. So we also patched a build to spend 1.5 ms on each miss, and sent it 900 pages with bounds a second, with no stops.

| One run each | Without the line | With it |
|---|--:|--:|
| First pages that failed, of 56,000 | 49,903 | 48 |
| Those with tokens | 2,725 of 2,794 | 7 of 5,526 |
| Creates, of 17,000 | 6,986 | 263 |
| Pages with bounds that were answered | 2,114 | 2,935 |

## The fix

It changes only when a page begins, and keeps no rows.

- **Pages with a bound or a cursor have a line of their own** (`query/inner.go`), while their shard has eight scans waiting or lacks a lease. Eight at a time go on to the lane's queue. The line is a `sched.Gate`, so accounts take turns, and it refuses after a second.
- **Windows grow with the shard's queue of scans.** The test showed that a steady stream shared nothing: a window lasts 150 µs, and ends if nobody has joined it, however many of its pages are waiting. This came after the runs above.

We also thought of a flow of their own in the lane's fair queue. That would have given an account two shares, and still had no bound.

**The test** is `TestAValuesFirstPagesDoNotWaitBehindACrowdOfPagesWithBounds`. It failed without either change.

**The cost.** At a shard that is behind, walks by cursor are slower and are refused sooner, also those of quiet values. A first page may wait up to 10 ms longer for its window.

## The line refused cheap pages

A tester then found that full pages with bounds kept their turns while they waited at the gate. Beside a crowd of full first pages, 32 to 45% of the plain pages with bounds were refused, and none before the line.
Now pages that check every row pass the line, since the gate bounds them as it used to, and a crowd at the gate alone makes no line. The test is `TestAPlainPageWithABoundDoesNotWaitBehindFullOnesAtTheGate`, which failed before.
We did not have every page give up its turn at the gate: without leases they all go there, and would again stand before the first pages.

## What is left

- **It has not been run on many machines,** so we do not know that a billion records now hold.
- **With all nodes starved, the line showed no gain.** With 300 probes a second and the stops, 9,700 and 868 first pages failed, around the 1,361 above. With 5,000 pages with bounds a second and a quarter of the time, 65% failed against 83%.
  The nodes then lack the time even to take the requests in. Other work on the machine moved these figures more than the change did.
- A miss still goes through all unapplied changes (`TestAPageThatMissesTheCacheCostsNoMoreAtALeaderThatIsBehind`, an expected failure), and without leases it does so twice. In our profile that pass was 40% of a miss, and the engine 60%.
