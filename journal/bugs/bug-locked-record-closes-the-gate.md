# Pages that waited for a locked record crowded out their table's others

**Found by** an outside test of [the gate](../cluster/work-does-not-grow-with-the-wait.md), which was then split by table. This was left, without a test.

**How it showed.** While a transaction was undecided, full and filtered pages that had one of its records waited, as they must. At about 60 a second, the table's other such pages on that lane waited too, and were refused.

**Cause.** A read holds its rows at the gate until it is answered, or for up to 0.8 s. The gate takes that for load, and cannot tell a read that waits in a queue from one that waits for a record.

| Option | |
|---|---|
| Let holds lapse sooner | The gate would open just when the base shards are overloaded. |
| End a hold once a later read of that shard is answered | It needs no message. But accounts take turns and reads wait for the disk, so that is no proof, and without healthy reads it never comes. |
| **The base shard says that the read waits** | Chosen. |

**Fix.** From data format 7, a read that has waited 20 ms for a prepared or a hidden change is answered `held`. The index shard sends it again, and that one has no hold.

**Cost.** Such a read is made once more. Those that wait are bounded by the open requests, as before.

**Test.** `TestPagesThatWaitForALockedRecordLeaveRoomForOthers` failed without it.
