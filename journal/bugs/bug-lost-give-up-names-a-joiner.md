# A give-up that no view remembered stopped the catalog for good

**How it showed.** Seeds 2000386 and 2001311, at a8517e6 and 1fb9014. All nodes were up.

**The cause.** A replica had logged a give-up, with the plan that named a new member, and crashed before its view was saved. After a restore that plan had outlived every view. The voters waited for the new member, which no node would ever make.

**The fix.** By such a plan a node that lacks it answers in the member's place. And the catalog finishes a give-up that any shard reports, and not only its own.

**The test.** The scenario `plan-of-a-give-up-may-outlive-every-view`, and `TestAGiveUpThatOnlyItsShardRemembersIsFinished`.

**The cost.** None.
