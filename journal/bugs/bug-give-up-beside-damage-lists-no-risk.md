# A give-up beside a damaged node lost writes, and listed no risk

**How it showed.** An independent test of the fixes of the advice found it with three real processes. n1 and n3 acknowledged 50 writes while n2 was down. n3 died, and n1 lost its log.
`give-up n3` printed what it prints when nothing is lost, and the 50 were gone. The operator had no reason to keep n3's disk, which had the only copy.

**The cause.** The list counted a damaged replica as one that still has what it acknowledged. `status` did not.

**The fix.** Before it tells anyone, the command asks every node for its damaged replicas, and lists each shard of a table or the catalog where those and the lost may be a majority.
They still count as copies that are left, so nobody is told to drop a table because of them.

**An index need not be marked incomplete.** One replica has recovered and one is given up, so the shard is in doubt as after a restore: it grants no value and denies no login until it has caught up with its table.
With five processes, where index shards lost claims whose records survived on other nodes, all 150 surviving values were refused to a second record, with and without a reboot.

**The tests.** `TestAGiveUpBesideADamagedNodeListsTheRisk` is the case itself, and `TestADamagedReplicaIsLeftButVouchesForNoWrite` has its edges.

**The cost.** The command waits up to a second more for a silent node that it does not name. It may list a shard whose damaged replica lost nothing that the others lack.
It cannot know of damage on a node that is down. `status` counts such a node as lost before it calls a give-up safe.
