# Two changes of a group were proposed beside dead voters

**Who found it.** A reading of `membership`.

**How it showed.** Both were staged in its unit test. A leader promoted a demoted voter while its only other voter was dead. That
cannot commit, and the returning voter gets no entries meanwhile, so the leader's stayed the only current copy. A leader also left
a joint group whose two movers were dead, if its follower lagged just then. Two of four are no majority.

**Cause.** Neither step asked who is alive.

**Fix.** Both wait for a live majority of the voters concerned.

**Test.** `TestNoChangeIsProposedThatWouldStrandTheLiveVoters` failed in both cases.

**A wrong first fix.** It passed over the promotion and went on to the plan's next step, which could remove a voter and count on the
demoted one. `TestAGiveUpThatIsCalledSafeLeavesOneOfEveryMajority` caught that. The leader now proposes nothing.
