# A copy that was started twice shut out its paused original

**Who found it.** A tester, in the fix that made a copy [a guest](../recovery/resumed-memory.md) until it takes part.

**How it showed.** One node was dead and one paused. A copy of the paused one was started, killed, started and killed. The original woke, took itself for rolled back, and waited for the dead node.

**Cause.** Only the first run of an incarnation said that it was a guest. A later one could not know whether an earlier had taken part, and a guest's stamps are not checked for a rollback.

**A second bug,** which showed as we wrote the model. The first run cannot know that either: it may be a snapshot of memory from when it was a guest. Its witness then echoed it, and hid the rollback.
A note on the disk, which was the first idea, would be rolled back with the rest.

**Fix.** Every run on a copy says that it is a guest until one of its replicas takes part, and sends its rank with that. The peer decides: an incarnation that it has heard, or would refuse, is no guest.
Nothing more is stored. `rollback_ranks.pml` holds, and breaks without guests or without that check.

**Cost.** None. The flag is a bit of the rank, which only format 7 reads.

**Still open.** A copy that stays in reach for over 2 s meets the challenge, and is answered. That supersedes the original, however often the copy was started, so it counts as a reboot beside a dead node.
On real processes one run of 4 s, which was in reach for less, left the original alone. One of 13 s did not, nor did two of 4 s.
Once a node has answered, the wait is needed: the third node may only be cut off, have answered too, and have made a majority with the copy.
The copy could first ask without binding anybody, and go on only if enough would answer. That is a second round in the restart rule, and only narrows the case, so it is not built.
`TestACopyThatHasAskedInVainLeavesItsOriginalAlone` is its expected failure.

**Tests.** `TestACopyThatIsStartedTwiceLeavesItsOriginalAlone` and `TestAResumedGuestIsNoticed` failed before.
