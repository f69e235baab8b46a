# A fast clock's first write ended in doubt if it met a failover

**How it showed.** From a machine an hour ahead, 330 of 10,000 puts by new clients and commands were `outcome_unknown`. None had been written.

**Cause.** A client learned the cluster's time only from a refusal. The refusal of a retry says nothing of the first try, which may arrive when its time has come, so the client could not draw again.

**Fix.** A client hears the time before its first id: the Go client with the catalog, and Python's from `/healthz`. It then sets its ids back, if need be.

**Tests.** `TestTheFirstWriteByAFastClockOutlivesAFailover`, `TestAClientLearnsThatItsClockIsAheadBeforeItWrites`, `test_the_first_write_by_a_fast_clock_outlives_a_lost_reply`.

**Cost.** One more round trip for each Python client that writes.

**Left on purpose.** A client does not set its ids forward unasked, since a cluster that is fast would then collect ids that have [right ones refused later](bug-39-clocks-set-right.md).
So a first write by a clock that is over ten minutes slow, or that has just jumped, can still end as `outcome_unknown` in a failover. That answer is true.
