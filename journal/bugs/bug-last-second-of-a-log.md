# Damage to a log's last second passed for a torn write

**Found by** the reading of what the documents admit. After a power cut, spoiled frames at the log's end were cut off in silence, though they had been acknowledged.

**Cause.** `log.end` was written once a second, and whenever the segment grew. Nothing showed that a later frame had been confirmed.

**Fix.** Each frame's end is recorded after the frame is durable, and before it is confirmed. That saves no write, but turns a silent loss into a wait.
The file's format is the same. A submission without records still costs no sync. A frame that a start finds beyond the record is covered by that start's first write.

| Option | Verdict |
|---|---|
| Both syncs at once | A power cut can keep the record without its frame, so that a sound log counts as damaged. This is a planted bug now. |
| The end of one frame in the next | Not built. The witness would lie in the very sectors that get damaged, and a commit would still wait for two syncs. |
| A second syncer, which records one frame while the next is written | Not built. A commit would still wait for two syncs, and a busy node would make twice as many. |
| **One after the other** | Chosen. What arrives meanwhile goes into the next frame, so frames grow, and throughput stays. |

**Tests.** `TestDamageToTheLastSyncsIsReported` was an expected failure. `TestAPowerCutWithinASyncIsNoDamage` is new, and each has a planted bug. `TestEveryDamagedByteIsReported` now covers the last frame too.

**Cost.** The main job at 100,000 operations a second, for 30 s, in turn with c3fd6cb3. The host was contended in the first two pairs.

| | Before | After |
|---|---|---|
| p99 of writes, in ms | 34.0, 33.0, 16.6 | 36.6, 36.1, 20.0 |
| CPU for each operation, in µs | 143, 134, 134 | 138, 133, 132 |

An earlier try had been left out for its cost. On a busy disk it raised the p50 of `BenchmarkAppend` from 4.3, 3.2 and 2.2 ms to 9.9, 6.8 and 7.3.

**Two directed tests of the simulation shifted,** since the timer of one second is gone.

- `TestSignUpsGoOnBesideAParentThatStallsAtItsCutover` failed, as it did on seven of eight seeds without this change. Its snapshots also took two parents' fences back, so the index was rightly rebuilt.
  They are now taken after the fences. It passes on all eight, and still catches its planted bug.
- The expected failure of `TestAVoterRebootsBesideTheDeadOutgoingVoterOfAJointGroup` did not show in two of eight ranges of eight seeds. It now searches up to 64.
