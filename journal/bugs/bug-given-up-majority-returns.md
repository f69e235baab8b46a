# Two replicas that were given up led their shard again

**How it showed.** An independent test of a fix found it on real processes, in 12 runs of 12, with no restore and no partition. Two of a shard's nodes crashed and were given up, and the third went on.
They were started again while the catalog was down, elected a leader, and served beside the live one. Thousands of acknowledged writes were shelved, and gets were stale. It never landed.

**Cause.** Two fixes of the same day. [One](bug-abandoned-give-up.md) had a replica take a give-up only with a saved view, even its own. [The other](bug-given-up-disk-condemns-the-catalog.md) had a stale replica wait for a confirmed view, and left it in Raft meanwhile.

**Fix.** A replica withdraws as soon as it hears that it is given up: from a peer, by a mark, or by the plan's list of former members. One that is found stale leaves Raft while it waits.
No replica gives way to a current one that the plan lists so, since that one is about to withdraw. Without this an index was left with no copy (`TestTheCatalogAndTheIndexesKeepTheirStateBesideADiskThatWasGivenUp`).

**Tests.** `TestAReplicaWithdrawsAsSoonAsItHearsThatItIsGivenUp` and `TestAReplicaThatIsFoundStaleLeavesRaftWhileItWaitsForItsView`.

**Cost.** One that has withdrawn may have a view that lacks the word.

**What is left.** Until the two hear from anyone who knows, they cannot tell that they were given up. The independent test's script showed 2 s of that with the live members paused, and one stale get in the first 10 ms after the two woke from a pause.

With the catalog down too, another test saw two that woke from a pause serve for up to 9 s beside a third that ran, in 2 of 17 runs. All their writes were shelved. That is older than these fixes, and its cause is **not known**.
One attempt had them take the word even after they had committed past the third's restart. The script still lost writes in 3 of 10 runs, so that did not land. Both had taken the third for down, so they may never have sent it anything that it could answer.
