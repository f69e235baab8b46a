# A voter that had just been removed passed for a learner

**Who found it.** The simulation, with seed 9512600.

**How it showed.** Two replicas committed three entries, of which the last removed one of them. That one came back on an old disk
while the other was frozen. It helped to elect a replica that lacked the entries, which were overwritten. The shard was an
index's; a table's could have lost acknowledged writes.

**Cause.** `neverVoted` took any replica that the newest group does not list for one that has only been a learner. So it did
without the frozen voter's answer.

**Fix.** The voter that the last change removed waits for every answer. The rule only adds a wait, and was not modelled.
It held only until the removal was sealed, and [a modelled rule](../recovery/outdated-answers.md) has replaced it.

**Test.** `TestAVoterThatHasJustBeenRemovedDoesNotPassForALearner`, and the plant `removed-voter-passes-for-a-learner`.
