/*
 * Renewing a quiet source's lease and proof by a summary, which is the same for all index shards (docs/design.md, section 4).
 * One source, and one leader of one index shard; lease.pml has the elections of the index shard. Each of the source's
 * changes removes an entry there, or is for some other shard. Clocks tick at the same rate, pushes may be lost, and other
 * index shards may have summaries made at any time. A proof must cover every change from before it was asked for,
 * and no entry may be removed unmarked under a lease. Each -DNO_* removes one rule, and must fail.
 */
#define T    2   /* how long a lease lasts */
#define WAIT 3   /* how long a source waits for a lease to run out */
#define N    2   /* changes */
#define E    2   /* epochs */

/* The source. */
byte lsn, lastChange, lastUnmarked;     /* its last change; its last for this index shard; the last of those without a mark */
bool committing, unmarked;
byte epochs, epoch, joined;             /* how many there have been; the present one or 0; the one that the index shard is in */
byte sinceSummary;                      /* the time since the present epoch was renewed */
byte sinceGrant;                        /* the same for any promise to this index shard, or the election */

/* The index shard's call, and its answer. */
mtype = { idle, asked, inFull, summarized };
mtype call = idle;
byte callAge, lsnAtCall, itsEpoch, itsSince, itsThrough, itsListed;

/* The index shard. */
byte has;                               /* the last change for it that has really arrived */
byte quietIn, through;                  /* the epoch in which it counts on summaries, or 0, and how far those have reached */
byte leaseAge = T;

#define older(age, most) age = (age < most -> age + 1 : most)
#define later(a, b)      (a > b -> a : b)

inline endIfStale() {
#ifndef NO_END_WHEN_STALE
  epoch = (sinceSummary == WAIT -> 0 : epoch);
#endif
  skip
}

inline summarize() {
  endIfStale();
  if
  :: epoch != 0 -> sinceSummary = 0;
#ifndef NO_MARKS_AFTER_SUMMARY
     sinceGrant = (joined == epoch -> 0 : sinceGrant)
#endif
  :: else
  fi
}

inline endCall() { call = idle; callAge = 0; lsnAtCall = 0; itsEpoch = 0; itsSince = 0; itsThrough = 0; itsListed = 0 }

active proctype source() {
end:
  do
  :: d_step { older(sinceSummary, WAIT); older(sinceGrant, WAIT); older(leaseAge, T);
       if :: call != idle -> older(callAge, T) :: else fi
     }
  :: d_step { epoch = 0 }                                     /* a mark has failed, or the table has changed */
  :: d_step { epoch = 0; joined = 0; committing = false; unmarked = false; sinceGrant = 0 }   /* a new leader */
  :: d_step { !committing && lsn < N -> committing = true; unmarked = sinceGrant == WAIT }
  :: d_step { committing -> lsn++; lastChange = lsn; lastUnmarked = (unmarked -> lsn : lastUnmarked);
       committing = false; unmarked = false
     }
  :: d_step { !committing && lsn < N -> lsn++ }
  :: d_step { summarize() }
  :: d_step { epoch == 0 && epochs < E -> epochs++; epoch = epochs; sinceSummary = 0 }   /* another index shard joins */
  :: d_step { call == asked && !unmarked && epochs < E -> endIfStale();
       if :: epoch == 0 -> epochs++; epoch = epochs; sinceSummary = 0 :: else fi;
       sinceGrant = 0; joined = epoch;
       call = inFull; itsEpoch = epoch; itsThrough = lsn; itsListed = lastChange
     }
  :: atomic { call == asked ->
       if :: itsSince = 0 :: lsn > 0 -> itsSince = lsn - 1 :: itsSince = lsn fi;
       d_step { summarize(); call = summarized; itsEpoch = epoch; itsThrough = lsn;
         itsListed = (joined == epoch && lastChange > itsSince -> lastChange : 0)
       }
     }
  od
}

active proctype index() {
end:
  do
  :: d_step { call == idle -> call = asked; lsnAtCall = lastChange }
  :: d_step { endCall() }
  :: d_step { has = lastChange }
  :: d_step { call == inFull -> has = later(has, itsListed); leaseAge = callAge; quietIn = itsEpoch; through = itsThrough;
       endCall()
     }
  :: d_step { (call == summarized && quietIn != 0 && itsEpoch != 0
#ifndef NO_SAME_EPOCH
       && itsEpoch == quietIn
#endif
#ifndef NO_FOLLOWING_ON
       && itsSince <= through
#endif
#ifndef NO_LISTED_CHANGES
       && itsListed <= has
#endif
       ) -> assert(has >= lsnAtCall); leaseAge = callAge; through = itsThrough; endCall() }
  :: d_step { leaseAge < T -> assert(has >= lastUnmarked) }
  od
}
