# Attacks on the fixes for restored indexes and for disks

These were made by someone who wrote none of the fixes: bugs 4, 5, 7, 41 to 43, 45, 47 to 51, 53, 54, 59 and 61, and [versions after a restore](bug-versions-after-a-restore.md). The fixes of 57 and 58 were not looked at.

## What broke

| Find | Test |
|---|---|
| Bug 5's check had [a deposed leader refuse a good token](bug-deposed-leader-refuses-a-token.md). | `TestADeposedLeaderDoesNotCallATokensWriteLost` |
| A login with a lost write's token said "no such record", until its index had heard of the loss. | `TestALoginWithALostWritesTokenIsRefusedBeforeItsIndexHasHeardOfTheLoss` |
| A backup that ends in an abandoned commit gave a lost write's [version and token](bug-versions-after-a-restore.md) to another. | `TestAnAbandonedCommitThatARestoreBringsBackDoesNotPassForALostWrite` |
| A scan and a verification stepped over any number of bug 41's hidden rows on the lane, and a backfill did so in one slice. | `TestAScanStepsOverOnlySoManyHiddenRowsAtATime` |
| [When no checksums agreed](bug-no-checksums-agree.md), the leader served on, and its copy outvoted the good replica. | `sim/dispute_test.go` |

All are fixed. A replica in dispute is no longer discarded on a full disk either, which has no test.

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
