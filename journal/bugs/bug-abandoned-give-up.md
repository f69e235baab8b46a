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

## Once the replicas have moved

**How it showed.** An independent test of the fix found it in the simulation. The live history had moved the given-up replicas away, and their successors were then restored to before they came.
The abandoned disk led, and the former holders shelved their copies of the live history, in all 17 runs that were staged.

**Cause.** There were three.
- The fix went by the plan's members, and a removal did not say whether its replica was given up. So the abandoned word passed for a rightful one.
- An empty successor took the word from the abandoned disk and passed it on, and would not forget it on the word of a disk that may be old.
- The abandoned branch may have had eras of its own. The plan that was stored with the word then outranked every plan of the live history.

**Fix.**
- A plan lists its former members that were given up. Any word that it does not record is disputed, and the former holders are asked.
- An empty replica forgets a disputed word if the replica that it names shows its source to be stale.
- A recovering replica whose give-up is from beyond its view is silent, and reports the version. The catalog begins an era beyond that.

The first part brought a bug of its own: a shard that had rightly gone on by a disputed word gave way later to an old backup of the former holder. So a leader reports such a word, and the catalog records it.

A further test then broke the fix twice on real processes, with 34 of 80 writes shelved.
- The mark was at first on the removal, of which a plan keeps one for each node. A node that was drained twice lost it, and the word passed for rightful again.
- An empty replica did not forget a vector that also gave a present member up, and one that was new never does. Either passed the word on. So a replica in doubt now tells a disputed word only to the former holders, until those have answered.

A second test broke that in two more ways, with the same loss.
- One of five replicas was not in doubt, and so told everyone. A disputed word now puts a replica in doubt by itself.
- The two that had been given up had only crashed, and served on after the restore. Only one machine of the shard had rebooted, so no restart showed the abandoned disk to be stale, and the two took its word.
  A current replica now says under which plan it has last had a leader. If that has passed the word without recording it, the word is **overruled**: it is refused, and the disk that brings it is shelved. This rule has no model.

A third test showed that rule to be incomplete, since the replicas forget it when they restart. It could also shelve a disk that had rightly gone on by the word.
But every one of these cases needed a disk whose log had the word while its saved view did not, and none showed without that. **So that is now the first rule:** a replica carries out a give-up, from its view or from a peer, only once it has saved a view as new.
A restore that undoes the word then shows as a fork. Until the save a stale replica gives way to nobody, which the random restores showed to be needed (seed 905158). The other rules remain for a directory that was copied file by file while its node ran, and for those they are not complete (`TestAGiveUpIsCarriedOutOnlyOnceAViewWithItIsSaved`).

**Tests, then.** `TestAnAbandonedGiveUpGivesWayToReplicasThatHaveSinceMoved`, `TestAnAbandonedGiveUpGivesWayBesideOneThatStands`, `TestALostGiveUpStaysDisputedWhenItsNodeHasHadAnotherReplica`, `TestADisputedGiveUpAmongFiveRaisesADoubt` and `TestAnAbandonedGiveUpGivesWayToAMajorityThatServes`, with ten planted bugs. `model/giveup.pml` has five of the rules, and was written after the code.

**Cost.** A give-up takes up to a quarter of a second longer, and a replica that has missed the view waits for the catalog. After such a restore the shard waits for the former holders, until they start or are given up again. A replica that reboots between a give-up and the saving of its view waits for the catalog. `Shard.written_off` and `Lineage.led_under` are new in format 3.

## A torn copy is shelved

A directory that was copied file by file while its node ran can have a give-up in its log that its view lacks. If the two live replicas restarted as it came, they had forgotten
the plan under which they had a leader, took the word, and shelved their writes. We had meant to log that plan, which would have been one more rule for judging such a disk.

**Fix.** It is not judged at all. No running node writes such a disk, so the replica is shelved at the start and rebuilt (`isTorn`).

- It is not enough that the word's version is beyond the view. A word takes the version of the node's *unsaved* plan, so a plain crash can leave that, and the last copy of a shard would be shelved.
  The view must also lack the word, and the log must have noted a later saved view.
- Two paths still acted on a word before the save: giving up deleted voters, and an abandoned replica. Both now wait.
- A replica that is itself given up withdraws before the save, so a power cut can tear it too. It is shelved as well.

**Deleted.** `Overruled`, `isAheadOfView`, `withholdsVector`, `Unjudged` and `Lineage.led_under`, with three planted bugs. The catalog's replicas hear a word before any view has it, so disputes stay for them.
The simulated test that a give-up holds again once its shard goes on by it demanded going on from a torn copy, and went too. `TestAGiveUpOfAFormerMemberThatItsShardGoesOnByIsRecorded` holds its planted bug.

**Cost.** If a torn copy is all that is left of a shard, its records come back only by `extract`.

**Tests.** `TestAnAbandonedGiveUpGivesWayToAMajorityThatRestarts` and `TestWhichReplicasAreTorn`. The simulation's check that a log goes on from its state first failed on the shelved copy.
It compared with the state from before the start, which replays the log before it shelves. It now reads that copy's state afresh.

**Long runs without the deleted rules.**

| Run | Failed | Why |
|---|--:|---|
| 1,500 random restores from 920000, at 07279f2b, for comparison | 0 | |
| The same at 6b77deff | 2 | The simulation's client panicked at the retry of a write without an id. It is mended. |
| 1,500 schedules from 1, at 6b77deff | 22 | That commit had only just got resharding and stamped ids. 14 deleted a split's parent early, 4 refused an id, 2 missed a token's write after a loss, 1 was that panic, and in 1434 a late try took effect in the next table of its name, since stamped ids were not compared with the inherited ones before ae72ecd5. We replayed 13, and none had an unadopted or a torn copy. |
| 1,000 random restores from 930000, at dfda6e2f | 2 | 930000 leaves the catalog without a leader, also with the rules. In 930453 the check took a deleted replica for lost writes, though every member's state descends from it. The check now looks at that. |
