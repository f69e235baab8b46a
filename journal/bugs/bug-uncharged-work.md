# A key could spend what it was not charged for

**Who found it.** The test of rights and bad input.

**How it showed.** Notes of progress exhausted memory, transactions of checks filled disks, and dotted projections or a filter on
a mixed set stalled other tables.

**Cause.** Notes were evicted from what had been applied, so a burst passed the bound. Checks logged results. Each dot of a path
was prepared. A map that is no set only at its last member cost one step.

**Fix.** Eviction counts what is proposed. A transaction of checks is served as a transactional get. Paths are followed in one
sorted list. A set's shape is paid for before it is read.

**Test.** `TestABurstOfNotesOfProgressLeavesNoMoreThanTheirBound`, `TestATransactionOfChecksLogsNothing`,
`TestAMapThatProvesToBeNoSetAtItsEndIsPaidFor` and `TestTheDotsOfAProjectionCostNothing`.
