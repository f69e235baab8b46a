/*
 * When a challenge need not wait for a silent partner (internal/replication/rollback/challenge.go, replica/needed.go).
 *
 * A, B and W are a shard. B hears nothing of A from its snapshot until it is resumed, which takes at least a second. Meanwhile A may
 * commit with W, or as a leader send W entries whose places it will use again. W answers the resumed node within its patience, so
 * B must then not heed A early. It does so in two cases:
 *
 *   - its own log shows W demoted, and no later change; or
 *   - the silence was brief, and A has run for long without hearing W.
 *
 * W and A miss each other together. A tick is a second. Each -DNO_* removes one rule, and must fail.
 */
#define SILENCE 1
#define PATIENCE 2
#ifdef NO_LONG_LAPSE
#define LAPSE 1
#else
#define LAPSE 3
#endif
#define min(a, b) ((a) < (b) -> (a) : (b))
#define count(n) n = min(n + 1, 4)

mtype = { voter, demoted, promoting };
mtype atA = voter, atB = voter;
/* For how long W has been away, B has not heard A, and A has waited with W's challenge. */
byte away, gap, waited, awayAtSnapshot;
bool back = true, heededByW = true, brief, saved, harm;

init {
  do
  :: atomic {
    if
    :: true ->
       if :: back -> count(waited) :: else -> count(away) fi;
       if :: saved -> count(gap) :: else fi
    :: back -> back = false
    :: !back ->
       if
       :: away >= SILENCE -> brief = (away < PATIENCE && (heededByW || brief)); heededByW = false; waited = 0
       :: else
       fi;
       back = true; away = 0
    /* A meets W's challenge: B has echoed, or has lapsed, or the patience has ended. */
    :: back && (!saved || brief && gap >= LAPSE || waited >= PATIENCE) -> heededByW = true

    /* Each change needs both A and B. A may learn of its commit alone. */
    :: !saved && atA == voter && atB == voter -> atA = demoted; atB = demoted
    :: !saved && atB == demoted -> atB = promoting
    :: atB == promoting -> atA = voter
    :: !saved && atB == promoting && atA == voter -> atB = voter

    :: !saved -> saved = true; awayAtSnapshot = away
    :: saved && back && heededByW && atA == voter -> harm = true
#ifdef NO_COMMITTED_ONLY
    :: saved && back && heededByW -> harm = true
#endif

    /* A is resumed, and runs for less than its patience. */
    :: saved && gap >= SILENCE ->
       if
       :: atB == demoted -> assert(!harm)
#ifdef NO_PENDING_CHANGE
       :: atB == promoting -> assert(!harm)
#endif
#ifdef NO_BRIEFNESS
       :: awayAtSnapshot + PATIENCE - 1 >= LAPSE -> assert(!harm)
#else
       :: gap < PATIENCE && awayAtSnapshot + PATIENCE - 1 >= LAPSE -> assert(!harm)
#endif
       :: true
       fi;
       goto done
    fi
  }
  od;
done: skip
}
