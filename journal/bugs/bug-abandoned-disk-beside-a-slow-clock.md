# A disk of an abandoned history stops a restored cluster in which a clock is slow (open)

**Found by** the simulation, in one of 1,500 new schedules. It has not been tried on real processes.

**How it showed.** Three machines were restored from backups, and served. One was then given a later backup, of the history that they had left. That should cost only that machine.
But a second one, whose clock was hours slow, took itself for rolled back and started again as possibly old. It then waited for the first, and no shard served until the schedule ended 50 s later.

**Cause,** by reading and by a control. An incarnation's rank is the time of day, or one more than the last if that is higher (`rollback.NextRank`). With a slow clock, the start after the restore
takes the same rank as a start in the abandoned history did. The late disk has stored that rank for another incarnation, and its echo passes for proof of a rollback. With right clocks the same story serves.

**Not fixed, and not tried,** for lack of time. A random step in place of "one more" would keep the ranks apart. That changes a safety rule, so it needs the model first.

**Test.** `TestADiskOfAnAbandonedHistoryStopsNoNodeWhoseClockIsSlow` is an expected failure, and showed the bug at eight values of `-shift` out of eight.
