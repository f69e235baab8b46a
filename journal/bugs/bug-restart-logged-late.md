# The first writes after a restore could be abandoned

**How it showed.** A shard was restored, and the power failed again within 100 ms of its first election. One machine came back on a disk of the abandoned history. Both intact replicas were taken for stale, and emptied.

**Cause.** The [restart](bug-later-backup.md) that would have shown that disk to be stale was logged at the next tick, after the first writes. And it counted only once it was applied, though the commit index is not synced by itself.

**Fix.** A leader logs a restart that is due before any command of its term. A replica that has logged one by which the other disk is stale does not give way: both wait, and `status` names them. A restart that is only logged condemns nobody, since it may never commit.

**Test.** `TestTheFirstWritesAfterARestoreAreNotAbandoned` fails without either half.

**Cost.** None in speed. In that case an operator has to give up the abandoned disk's node.
