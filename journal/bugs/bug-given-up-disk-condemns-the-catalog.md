# The catalog's replicas emptied themselves for a disk that had been given up

**How it showed.** The restore fuzzer found it (seed 510841 at `0e9a009e`), and we staged it. Two replicas are restored to before a restart that the third has logged. The third was given up, which only a slow node knows.
The two emptied themselves, and then the third withdrew. The catalog went on from the nodes' views, without the outcomes of changes that both backups had, so a retried drop could hit the next table of the name. An index shard began anew.

**Cause.** [The earlier fix](bug-given-up-replica-condemns.md) has a stale replica wait for a confirmed view. It covered only tables, since the catalog cannot confirm anything before its own replicas agree.

**Fix.** An index's replica now waits too. One of the catalog has its node poll the others, which is a canvass that binds nobody (`agent/canvass.go`). `status` names the nodes that the poll lacks, and not the replicas that wait for each other meanwhile, in any shard.
Staging showed two siblings, for tables too. The third's disk may be current, since a node can be given up without a reboot: the wait now holds whoever the other is.
And the view may already have dropped the third: a stale replica now takes the give-up from the plan's list of former members that were given up.
That holds only while its node is given up too. At first it always did, and the fuzzer showed the loss of a later backup of a node that had returned (seeds 804845 and 804866 at `6a734f80`).
The wait brought a bug too (seed 805746 at `d829e9cc`). An empty replica passed the waiting one's new incarnation on, the next restart named that, and the stale disk then passed for a live one.
So a replica that a current disk has found stale is silent, and keeps to that word until its view decides. It does not store the word, which a backup would carry into another history.
An independent test then restored the machines one by one, and the latest backup shelved itself on the word of a disk that had since been set back, with 34 of 80 writes. So the word ends when that replica speaks again and is no longer current (`TestAnAccusationEndsWhenTheAccuserHasBeenRestored`).
It also ends when that node is down, since a last copy shelved itself for accusers that had died (`TestAnAccusationEndsWhenTheAccuserIsDown`).
The models are unchanged. They already let any message be lost, which is all that the wait does, and let a give-up arrive at any time.

**Test.** `TestTheCatalogAndTheIndexesKeepTheirStateBesideADiskThatWasGivenUp`, with two planted bugs, `TestStatusNamesOnlyTheDarkNodeThatAStaleCatalogWaitsFor`, `TestTheLatestBackupCountsThoughItsNodeWasGivenUpForAWhile` and `TestAStaleReplicaStaysSoWhileItWaitsForItsView`.

**Cost.** One field in format 3. After a restore from uneven backups, a stale replica of the catalog gives way up to 2 s later, and only once every listed node is heard or given up. The canvass that follows needs the same, unless only a minority is stale and the catalog has no majority without it.
There the wait for a dead machine is new, and the fuzzer met it in 2 of 3,000 seeds. A give-up ends it. `TestAStaleReplicaOfTheCatalogIsRebuiltBesideADeadMachine` is expected to fail.
No stale replica is rebuilt while the catalog is down.
