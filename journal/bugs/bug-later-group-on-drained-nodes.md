# A restored group on drained nodes went on beside an older one

**How it showed.** By reading, and then in the simulation. Every replica had moved to three nodes and back. All six were restored, the drained three to when they held the shards, and those started a moment late.
The older groups had gone on by then, without the later writes, and for an instant nothing showed the later groups that they were stale. In one run of 40 the catalog never had a leader again.
`model/backups.pml` found two more losses. Empty members that knew of no group went on, passed for current, and lifted an old voter's doubt. And a learner that had applied its own removal deleted the latest backup.

**The cause.** [A replica in doubt asked every node](bug-old-group-beside-a-later-one.md), but did not wait for drained ones, and only if it knew a group. A replica could leave on its own word.

**The fix.** A shard's plan has, for each node, the last member that was removed from it. A replica in doubt awaits exactly those nodes whose removals its group does not know of, drained or not. The catalog's canvass awaits them too, or its binding would shut them out.
Any replica without a vote that answers may lend its entries. One that hears of no group [does not go on](bug-every-replica-is-empty.md). A removed replica goes only when a member shows a log as long as its own.
A node's word that it has nothing else counts only after its replica's answer, which may be lost, and not at all if damage may have taken a log. A give-up now also covers a node that had answered, since it voids the answers.

At first a node was also awaited for a replica that the group knew to be removed or given up, which failed 2 schedules of 3,500.

**The tests.** `TestANodeIsNotAwaitedForAReplicaThatIsKnownToHaveGone`, `TestAGroupOnDrainedMachinesIsWaitedFor`, `TestShardsWhoseReplicasAreAllEmpty`, `TestADrainedNodeKnowsThatItsOldGapTookNothing`, `TestAFormerHolderThatHasLostItsLogDoesNotSayThatItHadNothing`, `TestANodesReportThatItHasNothingElseFollowsItsReplicas`, and the scenario `replica-that-has-come-and-gone-is-asked-after`.

**The cost.** After a restore across a move, a shard waits for a drained node that held it meanwhile, until that starts or is given up. It no longer waits for nodes that never held it. A power cut waits for nobody new.
A plan grows by about 15 bytes for each node that the shard has left, in format 3. A removed replica is deleted a round trip later.
