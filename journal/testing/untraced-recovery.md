# Untraced failures of recovery

These ran at `9502f3df`, on four busy cores. Fixes shift the simulation's seeds, so an old seed that passes there is no trace.

| Failure | Runs | Verdict |
|---|---|---|
| New shards waited for an emptied disk, in the outside plan `old-disk-alone` | Staged in the simulation. The plan held once at its seed after the fix. | [Traced and fixed](../bugs/bug-new-shard-demotes-too-soon.md) |
| Restores 5788 and 5862 | Both fail at `a369dac4`, and pass there with the fixes. | [Traced and fixed](../bugs/bug-stalls-after-uneven-restores.md) |
| Returning nodes never caught up in `TestShelvedReplicasOutlastRestartsAndTheirRecordsCanBeHad` | 40, with ten at once | Did not repeat. It had failed so in 4 of 75. |
| `TestAnAbandonedGiveUpGivesWayToReplicasThatHaveSinceMoved` | Seeds 1 to 70, and 836 | Did not repeat. Its operator still settles a standoff. |
| Restores 81976, 770064, 807262, 809726, 810282 and 810728, and schedule 600591 | Once each, and not at their own commits | Did not repeat. The stall of 810282 still has no fix. That of 810728 was [fixed later](../bugs/bug-deleted-voter-is-promoted.md). |
| Losses where restores met give-ups or damage, in [an attacker's fuzzer](attack-restores.md) | That fuzzer was not kept. Its successor played 400 restores from 9300000. | Did not repeat. |

The last row was tried again once incarnations had ranks. 300 restores from 9400000 passed; they mix give-ups and damage in, and demand that a shard keeps what some disk still has.
The first report was of writes that only a replica which had been given up held, and a give-up accepts that loss. Its seeds and its fuzzer are gone, so it stays **not traced.**
