# A last copy that takes itself for a learner

**How it showed.** In random restores, about once in 1,500 seeds. Every voter of a shard is given up or deleted, and the only copy left is that of a replica which has not applied its promotion, or has applied its removal.
It never campaigned, so the shard had no leader.

**Why it was long open.** Such a replica could take itself for the only voter, as a demoted one does. But two learners may know different groups, and each would then lead.

| Option | Verdict |
|---|---|
| The learners compare logs, and the longest leads | Not built. Each would have to await just the same others. |
| `give-up` gets an option that names the survivor | Not needed. The give-up already names it, by leaving it. |
| **It leads if the confirmed plan has no other member that has joined and is not given up** | Chosen. It first recovers, and fetches what a joining member has. If two are left, the operator gives one up. |

Our first try failed 14 of the test's 16 seeds. The learner's group still had a voter that the catalog had dropped, and that was in no give-up which the learner had seen. It now gives such voters up, as a voter does.

**A last copy that is still joining** went on waiting, since it might be incomplete. But it can tell: one that has applied its own addition has all that the shard held then, and a prefix of the rest, like any voter that lags.
From data format 7 it says so while it has no leader, and a give-up that would leave no other counts it as joined. The rule above does the rest, and the model holds with that step added.
One that has yet to be filled has nothing to serve, so the voters are still kept in case a disk turns up. The cost is one field of a report.
`TestAShardGoesOnFromANewcomerThatWasNeverPromotedOnlyIfThatIsFilled` failed before, and `TestAGiveUpGoesOnFromALastCopyThatIsStillJoining` was the expected failure.

**Tests.** `TestALastCopyThatHasMissedItsPromotionServes`, `TestWhichReplicaWithoutAVoteGoesOnAlone` with a planted bug, and `model/lastcopy.pml`.

## A catalog without a leader, and without a report

Random restore 930000 left one current replica of the catalog in a group of three. One of the others was given up. The other was restored, found stale and deleted, since the catalog had long dropped it.
The survivor was normal, so it asked nobody and reported nothing. A reboot would have mended it, because a recovery gives up voters that were deleted.

So a replica whose group has too few listed voters now recovers again. It waits ten seconds first, and only while all members' nodes are up: one that has merely missed two moves may be needed for its vote, and a recovery would wait for a dead node.
It tries once for each version of the plan, since each try uses up one of the 512 incarnations that a disk remembers. The seed passes with only this change applied to c57cadeb, where it fails without.
`TestWhenAReplicaWithoutALeaderRecoversAgain` holds the rule.
