# A restored first group waited for a replica that could not be made

**How it showed.** In random restores, once in 2,250 seeds. The shard waited for good for a node that was running, and `status` advised giving that up.

**Cause.** Some log had shown a replica's promotion, so it was asked. Its node kept an unlisted forerunner, and answers in its place only if the question names a version of the catalog. A shard's first group has version 0.

**Fix.** Such a question names version 1 at least.

**Test.** `TestAFirstGroupInvitesAnAnswerForAReplicaWhosePromotionIsLogged`. The seed passes with this change.

**Cost.** None.
