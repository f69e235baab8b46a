# Bug 60: the loss of a zone during a move stopped shards

**How it showed.** A replica moved within its zone, and that zone was lost between the promotion and the removal (`zone_lost_during_a_move_stops_shards`). The shard stopped until the zone returned or was given up.

**The cause.** The shard had four voters then, and two of them in that zone. Removing first leaves two voters, and the loss of either's zone stops the shard. So no order of single steps will do.

**The fix.** Joint consensus. The promotion names the voter that it relieves, by choice one of the same zone. Until one of the two is removed, a majority is one of the old three and of the new three.
That adds just one majority to those of four voters: the two that stay. So the restart rule needed only two changes. It spares no answer in a joint group, and two old disks there are in doubt.

Raft leaves a joint group only for its new voters. To end one in any other way the leader steps down first, so that nothing is committed under voters that were never logged.

Two siblings crowded a zone as well. Of two voters that were leaving, the wrong one could go first. And a demoted voter that returned just as it had been replaced was promoted before it was removed.

**The tests.** `TestAShardOutlivesAZoneInTheMiddleOfAMove`, at each step, and `TestAJointGroupGoesBackToItsOldVoters`. The scripts `joint` and `demoted-voter-that-was-replaced` of `membership`, and two scenarios of `rejoin`.
`model/moves.pml` now has a joint group. It loses a write if the old voters are not counted, or if an answer is spared.

**The cost.** Two fields in a group, in format 3. While the group is joint, a replica that reboots needs every other's answer, where four voters could spare one.
Only the two that stay need each other, so that wait is needless beside a dead mover, while a leaving leader hands over or a voter lags (`TestAVoterRebootsBesideADeadMoverOfAJointGroup`, expected to fail). One schedule in some thousands meets it, and counts it as `NeedlessInJoint`.
A rule that spares that answer held in three scopes of the model. It was left out, since three voters wait in the same case. A move that is called off in that moment costs an election. The library's check of proposed changes is off, since it knows only its own way out.

**Later.** A voter that stays now does without the newcomer's answer, if the group is sealed and the other two have current disks and no removal logged. That test passes, and the script `joint-group-spares-its-newcomer` has the rule.
`moves.pml` holds with it, and breaks under `-DNO_UNAPPLIED_REMOVAL`. Our first try spared either mover, and broke the model, which has no seal after a promotion. So the wait for a dead *outgoing* voter stayed.

**The outgoing voter.** The model now has that seal, and a move that is called off. With those it holds for the plain rule: of a sealed joint group, a voter does without one other's answer unless both stay.
It holds with the old disk at a voter that stays, at the newcomer and at the one that leaves. It breaks under `-DNO_SEALED_PROMOTION`, which is how the first try had failed, and under `-DNO_MOVER`.
`-DANY_COPY` holds too, but its 44 million states no longer fit the 8 GB of `model/check`, which now runs it without the last write.
`TestAVoterRebootsBesideTheDeadOutgoingVoterOfAJointGroup` was the expected failure. In its new form it failed at 14 of the first 20 seeds without the fix. The simulation no longer excuses any wait as `NeedlessInJoint`.
