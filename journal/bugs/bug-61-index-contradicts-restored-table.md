# Bug 61: an index contradicted a table that was restored without it

**How it showed.** Only a table's shard was restored. For 2 s a login returned a record that a get had denied. And while the unique index was cut off, it denied the login of a record that a get had just shown.
Both were first reproduced as scenarios, and the second also on nine processes.

**Cause.** An index shard learned of a restore only by its next fetch, and the table did not wait for that.

**Fix.** A base shard that begins an [era](bug-05-tokens-after-a-restore.md) asks each shard of its indexes what that has (`base/reconcile.go`). Until all agree, or have logged that they are lost, it holds clients' requests and grants no lease.
That ends with the old leases, after 2.5 s. From then on it withholds only a record whose unique value belongs to an index shard that has not agreed. The need for all this is logged, so it outlasts an election.

**The wait cannot be avoided.** Take a base shard that has rebooted with Ann's old email, and an index shard that is cut off. In one history the power failed, and the index has that email.
In the other the disks are old, and the index denies it. The base shard sees the same in both.

**What no rule prevents.** Before the restored shard has reached the index, another shard can be granted an email that has come back. That is the same as if it had been passed on before the restore, and is [listed and mended](bug-04-unique-rebuild-fails.md) likewise.

**Tests.** `TestARestoredShardWaitsOutTheLeasesOfAnIndexThatHasItsLostChanges`, `TestARestoredShardWithholdsARecordThatAUniqueIndexMayDeny` and `TestARestoredShardWithholdsARecordUntilItsUniqueIndexHasCaughtUp`. The simulation aims `forgetEmailChange` at it.
The planted bugs are `restored-table-ignores-leases` and `restored-table-withholds-nothing`. `model/reconcile.pml`, which was written after the code, breaks without each of five rules.
`TestAnIndexThatIsAheadOfItsTableIsRebuilt` rewrote accounts while their index heard nothing. It now demands that those wait, overtakes the lost writes with as many of records that have no email, and rewrites the accounts afterwards.

**Cost.** After a power cut, each base shard makes a call or two to each index shard, and serves about 0.1 s after those have leaders. If one has none, requests wait 2.5 s, under each new leader.
While a unique index's shard stays away after that, the records with a value there can be neither read nor written, and scans of the table fail. Its return or a `give-up` ends that.
