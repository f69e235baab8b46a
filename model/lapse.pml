/*
 * A source logs how soon the leases of an index shard that is away run out, so that its next leader need not
 * wait for a whole lease again (docs/design.md, section 6). This checks only that wait: no leader commits unmarked
 * while a lease holds. lease.pml checks the rest. Clocks tick at the same rate, and any step may be delayed for ever.
 * The source may change leaders at any time, and its log may be rolled back. Each -DNO_* removes one rule, and must fail.
 */
#define T    2     /* how long a lease lasts */
#define WAIT 3     /* how long a leader waits for one to run out */
#define NONE 9     /* in place of a lapse: leases may be granted */

byte leaseLeft;                   /* of the latest lease that any leader has granted */
byte waitLeft = WAIT;             /* until the present leader commits unmarked */
byte logged = NONE, backup = NONE;
bool proposing;
byte proposed = NONE;

inline elect(trusted) {
  proposing = false;
  waitLeft = (logged != NONE && trusted -> logged : WAIT)
}

active proctype source() {
end:
  do
  :: d_step { leaseLeft = (leaseLeft > 0 -> leaseLeft - 1 : 0); waitLeft = (waitLeft > 0 -> waitLeft - 1 : 0) }
  :: d_step { (true
#ifndef NO_END_BEFORE_GRANT
       && logged == NONE
#endif
#ifndef NO_PROPOSED_CHECK
       && (!proposing || proposed == NONE)
#endif
       ) -> leaseLeft = T; waitLeft = WAIT }
#ifndef NO_TIME_LEFT
  :: d_step { !proposing -> proposing = true; proposed = waitLeft }
#else
  :: d_step { !proposing -> proposing = true; proposed = 0 }
#endif
  :: d_step { !proposing -> proposing = true; proposed = NONE }
  :: d_step { proposing -> logged = proposed; proposing = false }
  :: d_step { elect(true) }
  :: d_step { backup = (proposing -> proposed : logged) }   /* A restore commits what a backup's log ends in. */
#ifndef NO_DOUBT
  :: d_step { logged = backup; elect(false); logged = NONE } /* The new era ends every lapse. */
#else
  :: d_step { logged = backup; elect(true) }
#endif
  :: d_step { waitLeft == 0 -> assert(leaseLeft == 0) }
  od
}
