/*
 * An index shard has a silent source's lease extended by the catalog (docs/design.md, "Beside a stalled source").
 * This checks only that no leader of the source commits unmarked, or shows that it has lost changes, while a lease holds.
 * lease.pml checks the rest. Clocks tick at the same rate, and any step may be delayed for ever.
 *
 * The source and the catalog may change leaders at any time. Each may be set back once to a backup, after which it begins an era.
 * The source may be split, and its child then commits under the parent's lease. Each -DNO_* removes one rule, and must fail.
 */
#define T    1     /* how long a lease lasts */
#define WAIT 2     /* how long a leader waits for one to run out */
#define NONE 9
#define MAX  4     /* versions of the catalog */
#define less(t) t = (t > 0 && t != NONE -> t - 1 : t)
#define max(a, b) ((a) > (b) -> (a) : (b))

/* The catalog. */
byte version = 1, era, ended[2], savedVersion, savedEnded[2];
byte extendedFor[2] = WAIT;       /* the leader's memory: how long its extensions for the parent and the child may last */
bool proposed;                    /* an end is on its way to the log */
bit listed;                       /* 0 for the parent, 1 for the child */

/* The index shard's leader. */
byte view = 1, viewEra;
bit source;
byte leaseLeft, promise, promiseEra;
byte fetchLeft = NONE, fetchView, fetchEra; bool granted;
byte askLeft = NONE, askPromise, askEra; bit askSource; bool extended;

/* The source's leader. */
bit leads;
byte waitLeft = WAIT;             /* for the leases that were granted directly */
byte overIn = NONE;               /* for the extensions, or NONE while the promise stands */
bool asked, arrived, current;     /* current: nothing has been granted since it asked */
byte answer = NONE;
byte lapse = NONE, savedLapse = NONE;
bool setBack;
bool follows;                     /* it has logged the definition by which leases may be extended */

inline elect(trusted) {
  asked = false; arrived = false; current = false; answer = NONE;
  if
  :: trusted && lapse != NONE -> waitLeft = lapse; overIn = 0
  :: else -> waitLeft = WAIT;
#ifdef NO_PROMISE_AFTER_ELECTION
     overIn = 0
#else
     overIn = NONE
#endif
  fi
}

active proctype all() {
end:
  do
  :: d_step { less(leaseLeft); less(fetchLeft); less(askLeft); less(waitLeft); less(overIn); less(extendedFor[0]); less(extendedFor[1]) }
  :: d_step { view = version; viewEra = era }

  /* A direct lease. */
  :: d_step { fetchLeft == NONE -> fetchLeft = T; fetchView = view; fetchEra = viewEra }
  :: d_step { fetchLeft != NONE && !granted && lapse == NONE && source == leads -> granted = true; waitLeft = WAIT; overIn = NONE;
#ifndef NO_END_AFTER_LAST_GRANT
       current = false
#endif
     }
  :: d_step { granted -> leaseLeft = max(leaseLeft, fetchLeft);
#ifdef NO_VERSION_FROM_SEND
       promise = view; promiseEra = viewEra;
#else
       promise = fetchView; promiseEra = fetchEra;
#endif
       granted = false; fetchLeft = NONE; fetchView = 0; fetchEra = 0 }

  /* An extension. */
  :: d_step { askLeft == NONE && promise != 0 -> askLeft = T; askPromise = promise; askEra = promiseEra; askSource = source }
  :: d_step { (askLeft != NONE && !extended
#ifndef NO_FIRST_END
       && ended[askSource] != 0
#endif
#ifndef NO_END_CHECK
       && ended[askSource] <= askPromise
#endif
#ifndef NO_PROPOSED_CHECK
       && !proposed
#endif
#ifndef NO_ERA_CHECK
       && askEra == era
#endif
#ifndef NO_LISTED_CHECK
       && askSource == listed
#endif
       ) -> extended = true; extendedFor[askSource] = WAIT }
  :: d_step { askLeft != NONE ->
       if :: extended && askSource == source -> leaseLeft = max(leaseLeft, askLeft) :: else fi;
       extended = false; askLeft = NONE; askPromise = 0; askEra = 0; askSource = 0 }

  /* The end of a promise. The catalog works out the wait as it proposes that. */
  :: d_step { follows = true }
  :: d_step { follows && !asked && !proposed -> asked = true; current = true }
  :: d_step { asked && !arrived && version < MAX -> arrived = true; proposed = true;
#ifdef NO_WAIT_FOR_EXTENSIONS
       answer = 0
#else
       answer = extendedFor[leads]
#endif
     }
  :: d_step { proposed -> proposed = false; version++; ended[leads] = version }
  :: d_step { arrived && !proposed ->
       if :: current -> overIn = answer :: else fi;
       asked = false; arrived = false; current = false; answer = NONE }

  :: d_step { (lapse == NONE && !granted
#ifndef NO_END_BEFORE_LAPSE
       && (overIn != NONE || !follows)
#endif
       ) -> lapse = max(waitLeft, (overIn == NONE -> 0 : overIn)) }
  :: d_step { lapse = NONE }
  :: d_step { elect(true) }

  /* A new leader of the catalog. The source gets no answer to an end that was lost. */
  :: d_step { if :: proposed -> proposed = false; arrived = false; answer = NONE :: else fi;
#ifdef NO_WAIT_AFTER_ELECTION
       extendedFor[0] = 0; extendedFor[1] = 0
#else
       extendedFor[0] = WAIT; extendedFor[1] = WAIT
#endif
     }
#ifdef RESTORES
  :: d_step { savedVersion == 0 -> savedVersion = version; savedEnded[0] = ended[0]; savedEnded[1] = ended[1]; savedLapse = lapse }
  :: d_step { savedVersion != 0 && era == 0 && !proposed -> era = 1; version = savedVersion; ended[0] = savedEnded[0]; ended[1] = savedEnded[1];
       extendedFor[0] = WAIT; extendedFor[1] = WAIT }
  :: d_step { savedVersion != 0 && !setBack -> setBack = true; lapse = savedLapse; elect(false); lapse = NONE }
#endif
#ifdef SPLITS
  :: d_step { listed = 1 }
  :: d_step { listed == 1 && leads == 0 && !proposed -> leads = 1; lapse = NONE; elect(false) }
  :: d_step { leads == 1 && source == 0 && !granted -> source = 1 }
#endif

  :: d_step { waitLeft == 0 && (overIn == 0 || !follows) -> assert(leaseLeft == 0) }
  od
}
