# Bug 50: a full node stayed full of outdated state

**How it showed.** The smallest disk filled, and the others went on. Then nearly all records were deleted, but that node stayed full and behind for good (`full_node_never_recovers`).

**The cause.** A full follower is sent no entries, so no deletes, and takes no snapshot. What kept it full was the very state that a snapshot would replace.

**The fix.** It discards that state (`replica/discard.go`): after 3 s of a full disk if it is off the Raft log, and after 20 s if it is not, but the shard has fewer records than it holds.
It first asks its leader, which commits an empty command. The follower's log ends before that entry, so a majority of others has just synced everything. The leader's own count of acknowledgements would not do, since it may be seconds old.
The follower then takes the path of any replica that is rebuilt: it is damaged, remembers where its log ended, and recovers.

**The tests.** `TestDeletesFreeANodeThatHasLongBeenFull`, in `sim/space_test.go`. `TestAFullNodeKeepsItsStateWithoutAMajorityElsewhere` fails if the leader answers without the commit,
and `TestAReplicaThatHasDiscardedItsStateDoesNotVouchForOldDisks` if the discard leaves no trace. That one also found [a hole in the restart rule](bug-damaged-replica-lowers-its-target.md).
The rule is argued and simulated, and not modelled: the models have no damaged disks.

**The cost.** One message and the empty command, in format 3. Each discard costs its shard an election, as any rebuild does. A replica that has discarded its state is no last copy for a `give-up`.
A disk that is too small for its replicas is filled by a new try every quarter of a minute or so.
