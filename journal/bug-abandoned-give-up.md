# An abandoned disk led alone, by a give-up that the catalog had lost

**How it showed.** In random restores, as a replica that never gave way. Staged, it was worse. Two of a shard's replicas are given up, and the third's disk is copied before its saved view shows that.
All are restored to before the give-up, and go on. When the copy returns its view shows no fork, and it leads the shard by itself, beside the live leader.

**Cause.** There were two.
- It asked nobody whom it took for given up, and no such replica could show it to be stale.
- Once that was mended, the live replicas were given up instead. A node that answers for a replica which it lacks repeats the question's crash vector. The copy had emptied itself meanwhile, took its former vector back from that answer, and passed it on as harmless.

**Fix.** If a later plan lists a given-up replica without that mark, a replica in doubt asks its node for whatever it has, and heeds its restarts. The vector in an answer for an absent replica is not merged.

**Test.** `TestAnAbandonedDiskGivesWayToReplicasThatItTakesForGivenUp` fails without either part.

**Cost.** If a restore of the catalog has lost a give-up, and the survivors have rebooted, the dead node must be given up again.

**The catalog** was left out at first, since its replicas take the word before any plan has it. On real processes such a disk then led alone, in 7 random runs of 64, and no table could be made any more.
For the catalog the word is lost once an era has begun that does not count it. `TestAnAbandonedDiskGivesWayToACatalogThatItTakesForGivenUp` shows it. A survivor that had missed an era needs the word twice.

## What is left

The fix goes by the plan's members, and a removal does not say whether its replica was given up. So once the live history has moved those replicas away, the abandoned word passes for a rightful one.
If their successors are then restored to before they came, the abandoned disk leads, and the former holders shelve their copies of the live history.
It did so in all 17 simulated runs that were staged. Since `b33e3676` it does not wait for the former holders either, but the end was the same before.
`TestAnAbandonedGiveUpGivesWayToReplicasThatHaveSinceMoved` is expected to fail. A mark on the removal, read by `IsWrittenOff`, brought the wait back and mended 4 staged runs of 6. In the others the former holders were given up all the same, probably by a vector that the empty members passed on. That is not finished, and has not landed.
