# A give-up took a dropped voter with it, which had the latest copy

**How it showed.** In random restores, once in 3,000 seeds. After a restore the operator gave up half of a shard's members. The shard went on with 7 commands, while a running node that nobody had given up had 11. Those were shelved.

**Cause.** A survivor also gave up every voter that the plan had dropped, so as not to wait for the vote of one that was deleted. After a restore such a voter may be back.

**Fix.** That rule is gone. The survivor is in doubt, and so asks those voters, and gives up just the ones that their nodes have deleted.

**Test.** `TestAGiveUpSparesADroppedVoterThatStillHasItsCopy`. `TestALastCopyThatHasMissedAMoveServes` holds what the rule was for.

**Cost.** None: the survivor already awaited those nodes.
