# A damaged log was mended from an abandoned history

**How it showed.** After a restore one log had a flipped bit, and another node came back on a disk of the abandoned history. In 7 simulated runs of 30 the replicas then differed silently.

**The cause.** Lent entries were taken from anyone, since an index and a term name the same entry in every log. Across a restore they do not.

**The fix.** They are taken only from a replica with the same crash vector, and so of the same history.

That was not enough. The hole can swallow the very restart by which the other disk is stale, and the vectors then became equal. So a damaged replica that is current refuses a disk whose restart names another copy of it.
A second rule let a disk that may be old lend only if no better lender had answered. It kept two rebooted logs from mending each other at first, and it left two ways open where the abandoned history has no restart of its own. A directed test showed each at its first run:
- The third machine has rebooted too, and the abandoned disk lends before that one finds it stale. The replicas differed.
- Both other disks are abandoned. Their logs are the longer, so they passed for having all that the damaged one had lost, and the shard went on without its writes.

That rule is gone. A replica stores the crash vector under which it last logged entries, and its summaries repeat that. A disk that may be old lends, borrows, or makes up for a loss only if it has lived through its own incarnation there (`rejoin.MayMend`).
A log that is in doubt may have lost that vector too, and exchanges entries only with a disk that is current.

**The tests.** `TestAHoleThatSwallowedTheRestartIsNotMendedFromAnAbandonedDisk` and `TestAnAbandonedLogDoesNotMakeUpForAHoleThatSwallowedTheRestart`, each with a planted bug; `TestWhichDisksMayMendEachOther`, `TestARestartThatNamesAnotherCopyIsNoticed`,
`TestADamagedLogIsNotMendedFromAnAbandonedHistory` and `TestTwoRebootedLogsMendEachOtherBesideAReplicaThatIsBehind`. `model/mend.pml` checks who may lend and borrow.

**The cost.** A second vector in each replica's meta, and two fields of a message, in format 3. A backup from before its machine's last reboot mends nothing, so if no other log has the entries the shard waits for an operator.
