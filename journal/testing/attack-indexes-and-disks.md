# Attacks on the fixes for restored indexes and for disks

These were made by someone who wrote none of the fixes: bugs 4, 5, 7, 41 to 43, 45, 47 to 51, 53, 54, 59 and 61, and [versions after a restore](../bugs/bug-versions-after-a-restore.md). The fixes of 57 and 58 were not looked at.

## What broke

| Find | Test |
|---|---|
| Bug 5's check had [a deposed leader refuse a good token](../bugs/bug-deposed-leader-refuses-a-token.md). | `TestADeposedLeaderDoesNotCallATokensWriteLost` |
| A login with a lost write's token said "no such record", until its index had heard of the loss. | `TestALoginWithALostWritesTokenIsRefusedBeforeItsIndexHasHeardOfTheLoss` |
| A backup that ends in an abandoned commit gave a lost write's [version and token](../bugs/bug-versions-after-a-restore.md) to another. | `TestAnAbandonedCommitThatARestoreBringsBackDoesNotPassForALostWrite` |
| A scan and a verification stepped over any number of bug 41's hidden rows on the lane, and a backfill did so in one slice. | `TestAScanStepsOverOnlySoManyHiddenRowsAtATime` |
| [When no checksums agreed](../bugs/bug-no-checksums-agree.md), the leader served on, and its copy outvoted the good replica. | `sim/dispute_test.go` |

All are fixed. A replica in dispute is no longer discarded on a full disk either (`TestNoStateIsDiscardedInADispute`).

## What held in the simulation

One changed copy of the code played 300 schedules. Every delete that needs an undo record left a tombstone, and a full follower asked to discard after 0.2 s, outdated or not.
That made 64 discards and over 30,000 tombstones, counted at each replica, among retries, logins, backfills, old disks, restores, moves and five replicas. Only the first find above came of it.

Another played 400 schedules in which two replicas of a shard were altered. It found that a dispute could wait 45 s at a time for the checksum of a replica that gets no snapshot, which is mended.

## What held on reading alone

- **Discards.** Two followers cannot each rest on the other: whichever has acknowledged the later proof refuses its own.
- **Resumed snapshots.** The next sender compares every block, so an old disk's part is as good as any. A space with a position is never resumed.
- **Eras.** The era of a give-up has no random part, but a give-up that can lose writes changes two incarnations, so a random era follows it.
- **Reconciling by an old view.** A shard whose majority has rebooted goes on only once its view is confirmed.
- **A unique rebuild that waits.** Its lists are found again by each leader, and cleared before it is ready.
- **Bugs 42, 43, 45, 47 to 49, 53, 54 and 59** delay or refuse, and nothing was found by which they lose or misreport a write.

## A second round: standstills, copies, disks and elections

**What broke,** in the simulation, every time.
- [Copies](../bugs/bug-copies-outvote.md) did not reckon with a demoted voter, which a check does not list as absent. With the right replica away for ten seconds, a check compared the altered state with its own copy.
  That made the copy a witness, so the right one was rebuilt on its return. It also ended a dispute, and the altered state was served.
- [Bug 52](../bugs/bug-52-full-disk-and-dead-node.md) was back if the dead node had been the follower. The leader logged a learner or a check that could not commit, and in its next term read nothing.
- A restart of the full node, or a reboot of either survivor, ends all reads at a standstill.

By reading: `extract` does not look into `data.damaged-N`, and one replica's fate has the node give that name to the files of all.

**What held.**
- A changed copy of the code held up three of four first commits of base shards by up to 1.2 s, and began standstills at once. In 300 schedules those gave 9,936 answers, among 141 restores and 4,245 moves. No check failed.
- Another program took every byte of one, two or three disks, eight times, and the nodes logged 49 times that they would start again. All 8,967 conditional writes took effect once, and replicas and index verified.
- After a minute with one node down and one disk hung, a leader was elected within 4.9 s of the mend in 50 runs, and within 3 s with the former waits of elections.
  With both survivors syncing only every 2.9 s, just short of passing for dead, an election took 26 to 44 s, and 3 of 16 had not ended after 45 s.
- By reading only: the term in an entry's record, and reading around a bad block.

The [first](../bugs/bug-demoted-voter-is-no-witness.md), the second and the [reading](../bugs/bug-kept-remains-were-not-read.md) are fixed. The third is in the known issues.
