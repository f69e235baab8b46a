# Leads on recovery

| Lead | Verdict | Evidence |
|---|---|---|
| `Facts.Next` promotes beside a dead voter, and `endJoint` leaves four voters with two dead | [Fixed](../bugs/bug-changes-that-strand-live-voters.md) | A unit test failed. |
| A claim that times out leaves its deposit | [Fixed](../bugs/bug-deposit-outlives-its-claim.md) | A simulation failed. |
| `GiveUp` does not guard the time after its last check | [Fixed, but for two narrow gaps](../bugs/bug-give-up-after-its-last-probe.md) | Real processes took the order. |
| Commands go ahead of a restart when a hand-over fails | [Fixed](../bugs/bug-commands-ahead-of-a-restart.md) | A unit test failed. |
| A deposed leader that missed a drain passes no barrier | Fixed earlier | `TestADeposedLeaderLetsADrainedNodeAcceptNoRevokedKey` has that case, and passes. |
| A last copy that promotes itself stays in `former` | It does, and no harm was found. Each of the three uses of `former` asks a voter anyway. Only a restore to before the give-up has a group without it, and that abandons the give-up's history. | By reading only |
| `awaited` skips drained nodes | Real if a node is undrained, takes writes, and is silent when the others are restored to before that. Their disks are then as after a power cut beside a machine that was drained and scrapped. The guides say so. A store that was given up too [can no longer be undrained](../bugs/bug-given-up-empty-node-is-awaited.md). A mark left by `adopt` could close it for copied files, and was not built. | `dark.pml` breaks under `-DRETIRED -DNO_STAYING_EMPTY`. |
| `drain` counts dead nodes as active | It does. No voter leaves before its relief has caught up, so the drain only waits. A new shard then has the dead node, demoted. | By reading, and the script that found [the latter](../bugs/bug-new-shard-counts-on-a-dead-node.md) passes. |
| Nodes of format 3 lack `watchSilence` | Real. Upgraded nodes now refuse such a node's order if they have heard the lost ones within ten seconds. Lost nodes that still run that program know of no absence, however long the watch, and no later program can change that. | By reading only |
| A node of format 3 takes a give-up under revoked credentials | Stays, for the same reason. It is a node that has stayed up behind a cut, and upgraded ones judge the order's account again. No code was written. | By reading only |
| `answerTo` hides `Copied` at format 3 | A node of that format could not read the field. The copy still joins no canvass and ends no recovery of its own, so it takes a rebooted partner on an old disk while the catalog serves. That is what format 3 did with any copy. | By reading only |
| Any reader can forge or evict a consumer's lag | Real, and [fixed](../bugs/bug-reader-hides-anothers-lag.md). | `TestOneReaderCannotHideAnothersLag` |

## An old backup that gives up the live nodes

We tried letting no give-up outrank anything, so that the nodes are counted as in any fork. The live pair then keeps its table, as
`TestTheLiveClusterOutranksAnOldBackupThatGaveItUp` asks. But `TestAnOldBackupThatGaveUpTheRestKeepsItsOwnChanges` then fails: the operator
was right, the restored side has gone on, and it stops serving when the old machines are switched on. The disks are the same in both
stories, up to the changes that the backup's side has confirmed since. Only the operator knows which is wanted, and has said so by the
give-up. So the trial was undone. The other side's records stay on its disks.
