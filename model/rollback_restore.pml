/*
 * The ranks of a node whose clock runs, but is behind the rank on its disk (NextRank in internal/replication/rollback).
 *
 * rollback_ranks.pml shows that a witness notices a snapshot of an incarnation that it has heard, whatever the clock shows. Here the node
 * and its witness are both restored. The node reboots between the backup and the restore, and goes on rebooting afterwards.
 *
 *  - The witness's abandoned disk comes back, with the ranks that it has stored. It must not refuse the node, which would start again as
 *    after a reboot, and then need an answer that does not come across a fork.
 *  - The restored witness has heard no abandoned incarnation. If a snapshot of the first of them is resumed, it must refuse that all the same.
 *
 * -DONE_MORE and -DRANDOM_STEP choose other steps, and must fail. So must -DNO_ROOM, in which the witness has dropped the backup's rank.
 */
/* The clock counts from 1970, so its seconds are far more than those that pass here. */
#define EPOCH 10
#define LAST_SECOND 8
#define BACKUP 1

byte seconds, rank = BACKUP, step, reboots;
/* The ranks of the abandoned incarnations, in rising order. */
byte abandoned[3];
bool restored;

inline begin() {
  seconds++;
#if defined(ONE_MORE)
  step = 0;
#elif defined(RANDOM_STEP)
  /* Two draws are never alike. */
  if :: step = EPOCH + seconds :: step = EPOCH - seconds fi;
#else
  step = EPOCH + seconds;
#endif
  rank = rank + 1 + step; step = 0
}

#ifdef NO_ROOM
#define lowest abandoned[1]
#else
#define lowest BACKUP
#endif
#define isStored(r) (r == abandoned[0] || r == abandoned[1] || r == abandoned[2])

init {
  do
  :: atomic {
    seconds < LAST_SECOND ->
    if
    :: seconds++
    :: !restored && reboots < 3 -> begin(); abandoned[reboots] = rank; reboots++
    :: !restored && reboots > 0 -> restored = true; rank = BACKUP; begin()
    :: restored -> begin()
    fi;
    assert(!restored || !isStored(rank) && rank >= lowest);
    assert(!restored || rank >= abandoned[0])
  }
  :: seconds == LAST_SECOND -> break
  od
}
