# A standby fell behind an overloaded cluster, since cuts were refused with the writes

**Who found it.** We did, when we [measured a standby](../features/standby.md#measured) at 4 to 17 s behind.

**Cause.** A backup's reads counted as writes for admission. A cut asks every shard twice and needs every answer, and each refusal costs it 100 ms. The lag arises before the standby: the backup's own cuts were as old.

**Fix.** A backup's read of changes is admitted as a lookup is. Its snapshot is not.

Three nodes, 60 base shards, a generator and a backup into a folder shared three CPUs of a very busy machine, for 20 s. There was no standby. The runs were in turn, and the load beside them differed.

| Load | | Answered a second | Refusals of writes | Of the backup, as overloaded | Age of the last cut, p50 / max in s |
|---|---|---|---|---|---|
| 6,000, nearly all writes | Before | 5,992, 5,991, 5,109 | 137, 280, 5,057 | 8, 8, 109 | 0.5 / 1.5, 0.6 / 2.8, 1.5 / 6.1 |
| | After | 5,998, 5,809, 5,726 | 0, 969, 1,211 | 0, 0, 3 | 0.5 / 1.6, 0.6 / 2.6, 0.5 / 1.6 |
| 12,000 of the main job | Before | 4,586, 3,485, 2,596 | 84,000, 95,000, 114,000 | 356, 722, 340 | 9.6 / 20.5, 8.3 / 16.2, 7.4 / 18.4 |
| | After | 3,708, 1,521, 4,315 | 115,000, 37,000, 102,000 | 119, 150, 80 | 9.0 / 19.4, 5.4 / 16.7, 8.9 / 17.5 |

**So it removes the refusals while only writes are refused, and these runs are too uneven to show a gain in time.** In the second load the nodes were starved, refused lookups too, and lost leaders. There the cuts were as late as before.
The aim of 2 s at 50,000 operations a second has still not been tried beside a cluster that keeps up.

**Cost.** A backup that catches up after a stop takes its time from the writes. It reads 16 shards at once by default.

**Test.** `TestALaneThatRefusesWritesStillAnswersABackupsCut`: 144 of 200 were refused before.
