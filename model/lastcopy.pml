/*
 * A last copy that has no vote (internal/replication/rejoin/stranded.go).
 *
 * Replica 0 stands for all the old voters of a shard. It leads, and promotes the learners 1 and 2 in turn. Each log is a
 * prefix of its log, so a length stands for it. The learners and the catalog hear of everything late, or never.
 * Then the old voters are lost and given up. So may either learner be, at any later time, and it then stops.
 *
 * A learner that knows of no voter may go on alone. It must be the only replica that can lead, and must have all that
 * the other has applied. Each -DNO_* removes one rule, and must fail. So must -DNO_GOING_ON, which asserts that none does.
 */
#define ENTRIES 3
#define other(r)     (3 - (r))
#define promotion(r) ((r) + 1)   /* The first entry is a write. */

byte logged, committed, length[3], applied[3];
bool joined[3], givenUp[3], alone[3];

#define knowsVoter(r, v) (applied[r] >= promotion(v) && !givenUp[v])
#define knowsNone(r)     (!knowsVoter(r, 1) && !knowsVoter(r, 2))
#ifdef NO_SOLE_MEMBER
#define named(r) joined[r]
#else
#define named(r) (joined[r] && (givenUp[other(r)] || !joined[other(r)]))
#endif

active proctype oldVoters() {
  do
  :: logged < ENTRIES -> logged++
  :: committed < logged -> committed++
  :: givenUp[0] = true; break
  od
}

active [2] proctype learner() {
  byte me = _pid;
  do
  :: d_step { !givenUp[0] && length[me] < logged -> length[me]++ }
  :: d_step { !givenUp[0] && applied[me] < committed && applied[me] < length[me] -> applied[me]++ }
  /* The catalog hears of a promotion from the leader, or from the replica itself. */
  :: d_step { !givenUp[0] && committed >= promotion(me) || knowsVoter(me, me) -> joined[me] = true }
  /* A give-up that would leave no member counts one as joined, although it was never promoted (catalog/giveup.go). */
  :: d_step { givenUp[0] && !givenUp[me] && (givenUp[other(me)] || !joined[other(me)]) -> joined[me] = true }
  :: d_step { givenUp[0] && !alone[me] -> givenUp[me] = true }
#ifndef NO_FETCH
  :: d_step { givenUp[0] && !givenUp[other(me)] && length[me] < length[other(me)] -> length[me] = length[other(me)] }
#endif
  :: d_step {
       givenUp[0] && !givenUp[me] && named(me) && knowsNone(me) && (givenUp[other(me)] ||
#ifndef NO_FETCH
         length[me] >= length[other(me)] &&
#endif
#ifndef NO_NEWEST_GROUP
         knowsNone(other(me)) &&
#endif
         true) ->
#ifdef NO_GOING_ON
       assert(false);
#endif
       assert(givenUp[other(me)] || !alone[other(me)] && !knowsVoter(other(me), other(me)));
       assert(givenUp[other(me)] || length[me] >= applied[other(me)]);
       alone[me] = true }
  od
}
