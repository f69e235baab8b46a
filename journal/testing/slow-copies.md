# How long the simulation waits for a slow copy

**The problem.** Schedules make pulls small, so a sound copy can outlast the 45 s of `settle`. A stuck one must still fail.

| Rule | What is wrong with it |
|---|---|
| At `dd52f38e`: up to 180 s more while any copy advances | One copy earned time for a stalled one, and sending the same rows again counted. Seed 6101107 needs 209 s. |
| [Pulls grow after 15 s](../bugs/bug-two-last-seeds.md) | A large pull passes the place where a copy is stuck. With `pull-cursor-cut-short` planted, 0 of 12 schedules failed. |
| Pulls grow only while every cursor advances | Not tried. A copy that would stick in its 16th second would still be rescued. |
| Each copy must make four pulls a second | Seed 6101107 fails. The product paces a lane's copies, and three of them made about two pulls a second each. |
| **Pulls never grow, and each copy earns its own time** | Chosen. It is in `slowcopies.go`. |

Past the deadline a table's resharding is excused only while all of this holds:

- Each child's cursor in each parent has got further than ever within 5 s, and no child has begun again.
- A step whose scans have ended ends within 5 s, and the next begins within 5 s.
- The scans together keep the pace that `dd52f38e` demanded: four full pulls a second, unless pulls are tiny.
- After 135 s, the parent's rows ahead of each cursor are fewer every 45 s. This replaces the fixed last deadline, and is the
  only place where a run passes that failed at `dd52f38e` for its length alone. After 900 s nothing is excused.

Nothing else may be amiss for over 5 s meanwhile. The old rule looked only once in 45 s, but then wanted a pull within the last second.
The product lost `SetPullRows`, which only the simulation called.

## Runs

| Run | Result |
|---|---|
| `pull-cursor-cut-short` | Seed 22 catches it. It is now one of the canaries of `./test.sh`. |
| Seed 6101107 at `dd52f38e` | Settles after 209 s, in pulls of two rows. |
| Seeds 2734107 and 2720907 at `036c7409` | Settle after 107 and 108 s. |
| Seed 2738507 at `036c7409` | **Fails the old pace.** Its one copy never stops, but is paced to a pull every 0.4 s. |

We kept that pace all the same, so as to be no looser. So "the copies do not keep their pace" can be a false alarm: look at the intervals of the pulls.
