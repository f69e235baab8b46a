# One scheduler

**The problem.** A lane had three queues of background work with a formula each, and large pages and long transactions rested by a fourth.
Three switches could stop them. With level 0 one past its threshold on an idle node, an import and a build made no progress in 100 s, and an export failed.

## One table

`sched/classes.go` has a row for each class: its usual share, its least, and what it gives way to. `Schedule` queues a job, and `Allowance` sizes its windows.

- **Nothing is stopped.** The switches became a least share of a 25th. We considered holding writers while the engine refuses *all* writes. But a follower's
  engine is filled by other nodes' leaders, so that can last, and the write buffers have their own bound.
- **Exports are a class of their own,** since they put nothing into the engine. It no longer slows or refuses them.
- **Restores and the snapshots of feeds** had the pace of checksums. Somebody waits for them, so they now get what clients can bear, as builds do.
- **The usual shares are the old formulas,** whose measurements are in [backfill](../indexes/backfill.md) and [resharding-pace](resharding-pace.md). One formula for all
  would give a split a build's pace, which took the lookups' p99 to 3.8 times the calm one.
- **An overloaded lane gave a split a quarter,** which could by itself keep the refusals going. It now gets half of the part of the writes that is refused, up to a quarter.
