# A pause that stopped a leader's clocks gave stale logins

**The problem.** A hypervisor may pause a guest together with its monotonic and wall clocks. We paused the leader of a unique index so for four seconds, changed an email
meanwhile, and had logins by the old email waiting in its sockets. It answered them from its entries. Two leases had run out, and nothing on that machine showed it:

- its **leader lease** of 100 ms, by which it skipped the barrier's round ([leader-leases](../speed/leader-leases.md));
- its **source lease** of 2 s, by which it trusts an unmarked entry. A round alone does not mend this one. If the followers cannot elect a successor, the paused leader
  still leads when it resumes, though the source has waited out the lease and committed without a mark.

The documents had stated this as an assumption. A pause is an ordinary operation, so it was a bug.

**The fix.**
- The leader lease is gone. Every barrier takes a round.
- The answers to an index shard's rounds carry the followers' clocks. The leader notes the last readings when it sends a fetch, and a lease or a lag is as old as the fastest
  clock of the majority that confirmed the query says (`meta/peerclock`). If only a minority was paused, one of those clocks has run.
- A reading is used as it is. To add the time since it arrived would suppose that its clock had run meanwhile: `NO_PLAIN_READING` in `model/pause.pml` breaks the rule.
- A page is read before its barrier, so it is timed again afterwards, and read again if a lease had ended.
- Until the format has risen to 6, a replica that has just started still keeps out of elections for 125 ms, since an older program on its node may have promised that.

**What its own test found.** `TestALeaderWhoseClocksHaveStoppedGoesByItsFollowers` failed twice at 3269d6b0.
- *Pages.* The leader noticed the pause, and refused the page with "try again". A real client would have done so, but the leader has all that it needs, so now it reads the page again.
- *Logins.* The test was wrong. It drew its change from the random workload, which gives one put in five `if_absent`, and this seed drew that for a record that exists.
  So the change was refused before anything was tested. The test now clears that flag, and is otherwise as it was.

**The deleted tests.** The four of package `lease`, `model/leader.pml`, eleven planted bugs and two of the three tests in `promise_test.go` held rules of promises and leases that no
longer exist. The third held the silence after a start, which remains during an upgrade, so `TestANewReplicaKeepsStillUntilAPromiseOfItsNodesLastRunHasEnded` is back.
The simulation now fails any barrier that passes without a round, which is stricter than `get-under-lease` and `coalesced-under-lease` were.

**What it costs.** `bench sweep --rates 12000,100000 --duration 12s --warmup 2s --audit=false` on 32 cores, three runs each in turn. The two commits also differ in other fixes.
The host withheld over a fifth of the CPU in four of the six runs, which are void: their lookup p99s at 12,000 were 11 and 15 ms before, and 22 and 51 after, with floors of 11 to 19.
That leaves one run each, and the host withheld 1.2% in the first. Waits are in milliseconds.

| | Login p50 at 12,000 | Page p50 | The floor's p50 | Slower lookup's p99 | At 100,000 | Nodes' µs at 100,000 |
|---|--:|--:|--:|--:|--:|--:|
| Before (2ef82303) | 0.35 | 0.40 | 0.41 | 1.02 | 2.6 | 145 |
| After (4e834074) | 0.48 | 0.52 | 0.39 | 1.03 | 3.4 | 152 |

So a lookup's median went from 0.8 to 1.3 times the bare round trip, which the void runs show too. Between real machines it pays one whole round trip more.

A pause of two replicas together has [a file of its own](../indexes/third-clock.md).

## A leader that rested while its cluster grew

Schedule 91209 refused a page with "the index's leader may have been paused", long after its last fault. The cluster had begun as one node, where a leader needs no other clocks. That was decided at each round, and a shard that rests has none. So its first leases after the growth had no readings to be timed by. `AwaitClocks` now looks again, and waits for a round. No answer was wrong. `TestAnIndexThatRestedWhileItsClusterGrewAnswersItsFirstQueries` failed without that.

## A planned stop held lookups for 250 ms

A leader waits for the clocks that it has heard all along. After a hand-over that was often only the stopping node's, which had answered first. When that node went, every barrier of the shard waited until its last reading was stale.
`bench failover --faults stop` showed it, with three nodes on four CPUs at 5,000 logins and sign-ups a second: the slowest login took 221 to 249 ms in seven runs of seven. The slow calls' log put all of that in the stage `replicas`.
A barrier no longer waits for a node that is down or suspect. The slowest login then took 35, 18 and 8 ms.
