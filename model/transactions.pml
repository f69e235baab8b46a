/*
 * The commit of a transaction (docs/design-transactions.md). It adds one to two records, which lie on two shards.
 * Its tries make several attempts, at once or in turn, and each may have either shard for its home. Meanwhile leaders
 * are elected, shards are split, and any message may come late, often or never. One client gets the two records in
 * turn, and another gets both at one instant.
 *
 * Raft is taken as given: a command applies in one step, or not at all. Each -DNO_* removes one rule, and must fail.
 */
#ifndef ATTEMPTS
#define ATTEMPTS 2
#endif
#ifndef FAULTS
#define FAULTS 2
#endif
#define READER 255

/* What each shard has logged. */
byte value[2], prepared[2];
bool result[2];
/* Who holds the key's latch at its leader: an attempt, READER, or 0. */
byte latch[2];
/* A parent that is sealed still has the reader's latch, and would confirm it. */
bool parentConfirms[2];

typedef Attempt {
  bit home;
  bool begun, running, proposed, decision;     /* the home's memory, and its logged decision */
  bool voted, toldCommit, toldAbort;           /* messages that have been sent */
  bool committed, applied                      /* the truth */
}
Attempt t[ATTEMPTS + 1];
bool refused, elected[2];
byte faults, i;

#define H t[a].home
#define P (1 - t[a].home)

inline check() {
  assert(value[0] <= 1 && value[1] <= 1);
  assert(!refused || value[0] + value[1] == 0);
  for (i : 1 .. ATTEMPTS) {
    assert((t[i].committed -> t[i].applied || prepared[1 - t[i].home] == i : !t[i].applied))
  };
  i = 0
}

inline unlatch(s) { latch[s] = (latch[s] == a -> 0 : latch[s]) }

active [ATTEMPTS] proctype attempt() {
  byte a = _pid + 1;
  atomic { a == 1 || t[a - 1].begun -> if :: H = 0 :: a > 1 -> H = 1 fi; t[a].begun = true; t[a].running = true };
end:
  do
  /* The participant. */
  :: d_step { !latch[P] && !result[P] && !prepared[P] -> latch[P] = a }
  :: d_step { latch[P] == a && !prepared[P] -> prepared[P] = a; t[a].voted = true }
  :: d_step { latch[P] == a && !prepared[P] -> latch[P] = 0 }
#ifdef NO_WAIT_FOR_HOME
  :: d_step { prepared[P] == a -> prepared[P] = 0; unlatch(P); check() }
#endif
  :: d_step { prepared[P] == a && t[a].toldCommit ->
       prepared[P] = 0; unlatch(P); value[P]++; t[a].applied = true;
#ifndef NO_RESULT_AT_EVERY_KEY
       result[P] = true;
#endif
       check()
     }
#ifdef NO_ID_IN_ABORT
  :: d_step { prepared[P] && t[a].toldAbort -> prepared[P] = 0; latch[P] = 0; check() }
#else
  :: d_step { prepared[P] == a && t[a].toldAbort -> prepared[P] = 0; unlatch(P); check() }
#endif

  /* The home. It takes its own latch last. */
  :: d_step { t[a].running && t[a].voted && !latch[H] && !result[H] -> latch[H] = a; t[a].proposed = true }
  :: d_step { t[a].proposed ->
       t[a].proposed = false; t[a].running = false; unlatch(H);
       value[H]++; result[H] = true; t[a].decision = true; t[a].committed = true; check()
     }
  :: d_step { t[a].running && !t[a].proposed -> t[a].running = false }
  /* A retry's refusal is logged under the home's key alone. */
  :: d_step { t[a].running && !t[a].proposed && !latch[H] && !result[H] ->
       t[a].running = false; result[H] = true; refused = true; check()
     }
  :: d_step { t[a].decision -> t[a].toldCommit = true }
#if defined(NO_UNDECIDED_ANSWER)
  :: d_step { !t[a].decision -> t[a].toldAbort = true }
#elif defined(NO_BARRIER)
  :: d_step { !t[a].decision && !t[a].running || elected[H] -> t[a].toldAbort = true }
#else
  :: d_step { !t[a].decision && !t[a].running -> t[a].toldAbort = true }
#endif
#ifdef NO_KEEPING_DECISIONS
  :: d_step { t[a].decision -> t[a].decision = false }
#else
  :: d_step { t[a].decision && t[a].toldCommit && prepared[P] != a -> t[a].decision = false }
#endif
  od
}

/* A leader's memory goes. So does a parent's at a split, whose children get only records and results. */
inline forget(s) {
  faults++;
  for (i : 1 .. ATTEMPTS) {
    if
    :: t[i].home == s -> t[i].running = false;
#ifndef NO_TERM_CHECK
       t[i].proposed = false
#endif
    :: else
    fi
  };
  i = 0;
#ifdef NO_RESTORED_LATCH
  latch[s] = 0
#else
  latch[s] = prepared[s]
#endif
}

#define decides(k, s) (t[k].decision && t[k].home == s)
#if defined(NO_DRAINING_PREPARES)
#define drained(s) (!decides(1, s) && !decides(2, s) && !decides(ATTEMPTS, s))
#elif defined(NO_DRAINING_DECISIONS)
#define drained(s) (!prepared[s])
#else
#define drained(s) (!prepared[s] && !decides(1, s) && !decides(2, s) && !decides(ATTEMPTS, s))
#endif

active [2] proctype shard() {
  byte s = _pid - ATTEMPTS;
end:
  do
  :: d_step { faults < FAULTS -> forget(s);
#ifdef NO_BARRIER
       elected[s] = true
#endif
     }
  :: d_step { faults < FAULTS && drained(s) ->
       for (i : 1 .. ATTEMPTS) { t[i].decision = t[i].decision && t[i].home != s };
#ifdef NO_SEAL_FOR_READERS
       parentConfirms[s] = latch[s] == READER;
#endif
       prepared[s] = 0; forget(s); check()
     }
  od
}

/* A get waits for the prepare that it finds on arrival, and for no later one. */
inline get(at, into) {
#ifndef NO_WAITING_READS
  met = prepared[at];
#endif
  atomic { !met || prepared[at] != met -> into = value[at]; met = 0 }
}

active proctype reader() {
  byte met, first, second;
  bit s;
  if :: s = 0 :: s = 1 fi;
end:
  if
  :: get(s, first); get(1 - s, second); assert(second >= first)
  :: atomic { !latch[s] -> latch[s] = READER; first = value[s] };
     atomic { !latch[1 - s] -> latch[1 - s] = READER; second = value[1 - s] };
#if defined(NO_SAME_ATTEMPT)
     /* A late copy of the first request has taken the latch again, at the next leader. */
     atomic { latch[s] = (latch[s] -> latch[s] : READER) };
#endif
#ifndef NO_CONFIRMING_LATCHES
     latch[s] == READER || parentConfirms[s];
     latch[1 - s] == READER || parentConfirms[1 - s];
#endif
     assert(first == second)
  fi
}
