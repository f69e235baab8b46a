/*
 * Commit times of a transaction, as feeds and backups see them (docs/design-transactions.md). Shard 0 is the home and
 * shard 1 a participant. Both take single writes to other keys meanwhile, and their clocks say anything. A reader
 * follows both shards, perhaps from a snapshot of shard 1, and then cuts. It must get every change once, and the cut
 * must have all of the transaction or none. Each -DNO_* removes one rule, and must fail.
 */
#define WRITES 2

byte time[2];                      /* each shard's last commit time */
byte bound;                        /* while shard 1 is prepared: the least time that the transaction can get */
byte at[2];                        /* the time of the transaction's change at each shard, once it is applied there */
byte single[WRITES], singles;      /* the times of shard 1's single writes */
byte i;

#define MAX(a, b) ((a) > (b) -> (a) : (b))

active proctype transaction() {
  d_step { bound = time[1] + 1 };
  if
  :: d_step {
#ifdef NO_GREATEST_TIME
       time[0]++;
#else
       time[0] = MAX(time[0] + 1, bound);
#endif
       at[0] = time[0]
     };
     d_step {
#ifdef NO_ONE_TIME
       at[1] = MAX(time[1] + 1, at[0]);
#else
       at[1] = at[0];
#endif
       time[1] = MAX(time[1], at[1]); bound = 0
     }
  :: bound = 0
  fi
}

active proctype writes() {
end:
  do
  :: d_step { singles < WRITES -> time[1]++; single[singles] = time[1]; singles++ }
  :: d_step { time[0] < 3 -> time[0]++ }
  od
}

/* A reader is taken no further than the horizon, below which no change can appear any more. */
#ifdef NO_HORIZON
#define horizon time[1]
#else
#define horizon (bound && bound <= time[1] -> bound - 1 : time[1])
#endif

byte position, got[WRITES + 1];    /* how often it has had each of shard 1's changes; the last is the transaction's */

inline take(from, through) {
  for (i : 0 .. WRITES - 1) { got[i] = got[i] + (from < single[i] && single[i] <= through) };
  i = 0;
  got[WRITES] = got[WRITES] + (from < at[1] && at[1] <= through)
}

active proctype reader() {
  byte cut;
  bool atHome;
  if
#ifdef NO_QUIET_SNAPSHOT
  :: d_step { take(0, 255); position = horizon }
#else
  :: d_step { !bound -> take(0, 255); position = horizon }
#endif
  :: skip
  fi;
  do
  :: d_step { horizon > position -> cut = horizon; take(position, cut); position = cut; cut = 0 }
  :: break
  od;
  /* A cut is at a time that every shard has reached, as far as the reader has heard. */
  if :: cut = time[1] :: cut = MAX(time[0], time[1]) fi;
  d_step { time[0] = MAX(time[0], cut); atHome = at[0] && at[0] <= cut };
  d_step { time[1] = MAX(time[1], cut) };
#ifndef NO_WAITING_CUT
  horizon >= cut;
#endif
  d_step { take(position, cut);
    assert(got[WRITES] == atHome);
    for (i : 0 .. WRITES - 1) { assert(got[i] == (single[i] && single[i] <= cut)) }
    i = 0
  }
}
