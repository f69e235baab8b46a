# One frozen node at the peak stopped all pages, long after its return

**Who found it.** An outside test, at e3f7414d.

**How it showed.** One of three nodes froze for 10 s near the capacity. With all back and the load halved, next to no page was answered, in one run for 80 s.

**The cause.** The two nodes fell behind, and the index shards lost their leases, so each page read 45 base shards. Such pages were to take turns. But the turns were counted by the shard and ended after 50 ms, so three times as many began as could be made. Their reads were sent again, and the leases stayed lost.

**The fix.** Those pages wait at their lane's gate, which counts the rows that are being read (`query/costly.go`). The rest is as for [full pages](full-pages-beyond-capacity-collapse.md). After a deep cut, admission's quota now grows faster. [The decision](../cluster/work-does-not-grow-with-the-wait.md) has the runs.

**The cost.** While leases are missing for over a second, some pages are refused that would have waited.

**Tests.** `TestPagesWithoutLeasesTakeTurnsAndThoseThatWaitCheckNothing`, those of `sched/gate_test.go`, and `TestAllIsTakenAgainWithinTwoSecondsOfALongStall`.
