# A pause of two replicas with all their clocks

**The problem.** An index's leader times its source leases by the majority that confirms a query ([paused-clocks](../bugs/paused-clocks.md)). Two guests of one host can be paused together, with all their clocks.
An outside test did that to a leader and one follower for four seconds, and deleted an account meanwhile. All 16 logins that were sent afterwards found it.

**What cannot be had.** These two histories look the same to the pair.

1. Nobody was paused. The third replica and the source have been silent for the last millisecond.
2. The pair was paused for four seconds. The source has waited out its lease and committed, and its messages and the third's are still being retransmitted.

So an answer is safe only if it waits for somebody outside the pair, or the query itself brings a clock. The first history is that of every query, so whatever is done costs all of them.

| Option | Verdict |
|---|---|
| The source waits until the index's leader has heard | Writes would wait for a dead index for good. |
| The source's clock | Any answer of the source brings the change itself. There is nothing to add. |
| Every login is confirmed at its base shard | It needs no clock. But a login's median was [0.94 ms that way, against 0.56](one-hop-login.md), and logins would fail beside a stalled base shard again. `check_on_read` still offers it. |
| Every barrier waits for both followers, and then gives up on a silent one | To give up is the bug again: after a pause, TCP may take seconds to deliver the third's answer. |
| The same, but the rows are checked instead | A page would check 50 rows whenever a follower is slow or has just died. That is more work for being late, at most shards at once. |
| **That for logins only** | Chosen. One read is cheap, and it races the third clock, so whichever comes first answers. |
| **The caller holds the attester's clock to its own** | Chosen. It costs no message and no wait. |
| **A clock that has been heard once goes on counting** | Chosen. Before, the next round went by its own majority again, and trusted a lease that the third had shown to be over. |

**The rules.**
- A login that the leader confirms by a round asks both followers. It uses its entry only when both have answered, or when the missing one has been silent since 2 s before every lease in use. If that takes twice the majority's time and a millisecond,
  it also asks the base shard, whose failure does not end it.
- A login under a proviso stands only if the attester's clock has kept up with the caller's, to 200 ms, since a reading that is older than any lease. A gateway does not attest to its own logins. Otherwise the leader makes its round.
- A caller that has seen either clock stop asks that leader for `consistent` pages for 2.5 s.

`model/thirdclock.pml` holds, and breaks without any one of its rules. One of those is easy to miss: the caller's earlier reading must count from when it was *asked for*, since its answer may have been held up by a pause.

**A hole in the first version.** An outside test stalled the third for 0.4 s just before the pause, and got 16 stale logins of 16. The login waited for the third, heard it, and ignored its clock, since that had not been fresh when the lease began.
That exception is there for pages, and the model had none. A login now goes by every clock that has answered its round. And a third that was late is awaited too, unless it had been silent for 2 s.
`TestALoginAtAPausedMajorityGoesByAThirdThatHasBeenLate` failed without that.

**What is left,** and `TestAPausedMajorityCannotTellThatFromASilentThird` stages both histories for the first two:
- A page whose caller has no clock to hold the pair to: one by HTTP or gRPC at a node of the pair, one through a relay, or one of a client that has not asked that follower before, or cannot reach a follower. It can be stale for up to 2 s after the pause, until the third or the source is heard.
- A login, if the third replica had been silent for 2 s when the lease began, and has not been heard since. That is so even if its caller has seen the pause.
- A pause that takes the third or the caller too.

**Cost.** A login by the leader's round takes the slower follower's time, and its round is not [thrifty](../speed/thrifty-replication.md). Such logins are those that arrive by HTTP at the leader's node, and a client's in its first two to three seconds.
For about four seconds after a follower has died, and up to two after it is back, they also read their base shard. If that is down too, they [have their lease extended](../bugs/bug-logins-wait-for-a-dead-third.md), which takes up to 60 ms. A login by HTTP at a follower's node has the other follower attest, which takes two messages more and no further hop. We did not time these on a quiet machine.

**Tests.** `TestALoginAtAPausedMajorityWaitsForTheThirdClockOrForItsSource`, `TestALoginDoesNotWaitLongForAThirdThatIsSilent`, `TestAPageGoesByAThirdClockThatWasHeardOnce`, `TestAnAnswerStandsOnlyIfItsAttestersClockHasKeptUpWithTheCallers`,
`TestAWatchSeesEveryPauseWithinALeaseAndInventsNone`, and two planted bugs.
