/*
 * A pause of two nodes with all their clocks (docs/design.md, section 6). An index shard's leader and one follower, its
 * partner, may be paused together at any moment. The third replica and the caller run on. Any message may be delayed for ever.
 * A login may be answered from an entry only while its source lease truly holds. Answers by the base shard need no clock,
 * and are left out. The caller either leaves it to the leader's round, or has the partner attest. A lease that was asked for
 * after the login came needs no clock, be it the source's or the catalog's extension.
 *
 * Each -DNO_* removes one rule, and must fail. So must the two scenes that the rules leave open:
 * -DTHIRD_AWAY, where the third was already silent when the lease began, and -DCALLER_PAUSED.
 */
#define END   6
#define LEASE 2

byte now, paused, caller;      /* true time, which is the third's clock too; the pair's clock; the caller's */
bool leased, thirdWasFresh;
byte leasedAt, leasedByPair;   /* The leader has noted the third's clock too, which was leasedAt at most. */
bool timed;
byte timedByPair, timedByCaller;   /* the caller's earlier reading of the partner's clock, and when it asked for that */

active proctype clocks() {
end:
  do
  :: d_step { now < END -> now++; paused++; caller++ }
  :: d_step { now < END -> now++;
#ifndef CALLER_PAUSED
       caller++
#endif
     }
  od
}

active proctype leader() {
  d_step { leased = true; leasedAt = now; leasedByPair = paused;
#ifndef THIRD_AWAY
    thirdWasFresh = true
#endif
  }
}

active proctype earlierAttestation() {
  byte askedAt;
  askedAt = caller;
  timedByPair = paused;
#ifdef NO_TIME_OF_ASKING
  askedAt = caller;
#endif
  d_step { timedByCaller = askedAt; timed = true }
}

#ifdef NO_THIRD_CLOCK
#define WAITED true
#else
#define WAITED (heardThird || !thirdWasFresh)
#endif

#ifdef NO_READING_BEFORE_THE_LEASE
#define EARLY true
#else
#define EARLY (timedByPair + LEASE <= partner)
#endif

#ifdef NO_CALLERS_CLOCK
#define RAN true
#else
#define RAN (timed && EARLY && began + timedByPair <= timedByCaller + partner)
#endif

#ifdef NO_LATER_LEASE
#define LATER (leasedByPair >= partner)
#else
#define LATER (leasedByPair > partner)
#endif

active proctype login() {
  byte trueAge, began, third, partner;
  bool heardThird;
end:
  if
  :: d_step { leased -> trueAge = now - leasedAt; began = caller }
  :: /* It waits for a new lease, which must have held at some time since the login came. */
     d_step { began = now; partner = paused }
     d_step { leased && LATER -> assert(began < leasedAt + LEASE) }
     goto done
  fi;
  partner = paused;
  if
  :: /* The leader's round. The third may answer, or never. */
     if :: third = now; heardThird = true :: skip fi;
     if
     :: WAITED && paused - leasedByPair < LEASE && (!heardThird || third - leasedAt < LEASE) -> assert(trueAge < LEASE)
     :: skip
     fi
  :: /* A proviso, which the partner's clock has borne out. */
     if
     :: partner - leasedByPair < LEASE && RAN -> assert(trueAge < LEASE)
     :: skip
     fi
  fi;
done:
  skip
}
