# A damaged log was mended from an abandoned history

**How it showed.** After a restore one log had a flipped bit, and another node came back on a disk of the abandoned history. In 7 simulated runs of 30 the replicas then differed silently.

**The cause.** Lent entries were taken from anyone, since an index and a term name the same entry in every log. Across a restore they do not.

**The fix.** They are taken only from a replica with the same crash vector, and so of the same history.

That was not enough, as its test showed in a later CI run, and then in 5 seeds of 100. The hole can swallow the very restart by which the other disk is stale, and the vectors then became equal.
So a disk that may be old lends only once all voters have answered, and none is whole and current. And a damaged replica that is current refuses a disk whose restart names another copy of it. 300 seeds then passed.

That rule at first kept two rebooted logs from mending each other beside a current replica that was behind, in 11 staged seeds of 40. A log that ends before the hole now counts as no lender (`TestTwoRebootedLogsMendEachOtherBesideAReplicaThatIsBehind`).

**What is left,** by reading: every other disk has rebooted, the abandoned one has no restart that names the damaged replica, and it lends in the moment before it is found stale.

**The test.** `TestARestartThatNamesAnotherCopyIsNoticed` and `TestADamagedLogIsNotMendedFromAnAbandonedHistory`.

**The cost.** A hole is mended a round trip later.
