/*
 * An index shard whose sources A and B merge into C, as its pages see it (P3, P4, P5). For one record a split is the
 * same, with no B. The record is an open order of A's, which is closed once, at A or at C, by marking first or by
 * committing first. Clocks tick at the same rate, and any step may be delayed for ever. Every shard may change leaders;
 * lease.pml and invalidate.pml have the leaders that do not know it. Each -DNO_* removes one rule, and must fail.
 */
#define T    2   /* how long a lease lasts */
#define WAIT 3   /* how long a source waits for a lease to run out */
#define A 0
#define B 1
#define C 2
#define NOBODY 3

bool sealed[2], started;
byte quiet[3];                    /* a leader's time since its last grant, its election, or its start */
byte closedAt = NOBODY;
bool isHidden, seen;              /* seen: somebody knows that the order is closed */
byte ackedTo = NOBODY;            /* the source that knows of its mark */

typedef Fetch { bool sent; byte age; bool afterClose; bool answered; bool current; bool lease; bool brings; bool last }
Fetch f[3];

/* The index shard. A proof is kept as whether it speaks of a time after the close. */
bool replaced, shown, marked, ended[2], provenAfter[3], knowsChild;
byte leaseAge[3] = T;

#define serves(s)   (s == C -> started : !sealed[s % 2])
#define isSource(s) (replaced == (s == C))
#define source      (replaced -> C : A)
#define closed      (closedAt != NOBODY)
#define older(x, limit) x = (x < limit -> x + 1 : x)

inline forget(s) { f[s].sent = false; f[s].age = 0; f[s].afterClose = false; f[s].answered = false; f[s].current = false; f[s].lease = false; f[s].brings = false; f[s].last = false }
inline tick(s)   { older(leaseAge[s], T); if :: f[s].sent -> older(f[s].age, T) :: else fi }

active proctype clock() {
end:
  do
  :: d_step { older(quiet[A], WAIT); older(quiet[C], WAIT); tick(A); tick(B); tick(C) }
  :: d_step { !sealed[A] -> sealed[A] = true }
  :: d_step { !sealed[B] -> sealed[B] = true }
  :: d_step { (!started && sealed[A] && sealed[B]
#ifndef NO_REVEALING_FIRST
       && !isHidden
#endif
       ) -> started = true;
#ifndef NO_WAIT_AFTER_START
       quiet[C] = 0
#endif
     }
  od
}

#ifdef NO_MARKS_WAITING
#define takesMark(s) true
#else
#define takesMark(s) isSource(s)
#endif

proctype writer(byte s) {
end:
  do
  :: d_step { quiet[s] = 0; ackedTo = (ackedTo == s -> NOBODY : ackedTo) }   /* a new leader */
  :: d_step { serves(s) && !closed && takesMark(s) -> marked = true; ackedTo = s }
  :: d_step { serves(s) && !closed && (ackedTo == s || quiet[s] == WAIT) -> closedAt = s; ackedTo = NOBODY }
  :: d_step { serves(s) && !closed -> closedAt = s; isHidden = true; ackedTo = NOBODY }
  :: d_step { isHidden && closedAt == s && takesMark(s) -> marked = !shown; isHidden = false }
  :: d_step { isHidden && closedAt == s && quiet[s] == WAIT -> isHidden = false }
  :: d_step { closed && !(isHidden && closedAt == s) && (closedAt == s || serves(s)) -> seen = true }   /* the write's answer, or a read */
  od
}

proctype fetcher(byte s) {
end:
  do
  :: d_step { isSource(s) && !f[s].sent -> f[s].sent = true; f[s].afterClose = closed }
  :: d_step { f[s].sent && !f[s].answered && (s != C || started) ->
       f[s].answered = true; f[s].brings = closedAt == s; f[s].last = !serves(s);
#ifdef NO_END_OF_PROOFS
       f[s].current = true;
#else
       f[s].current = serves(s);
#endif
#ifdef NO_END_OF_LEASES
       f[s].lease = true;
#else
       f[s].lease = serves(s);
#endif
       if :: f[s].lease -> quiet[s] = 0 :: else fi }
#ifdef NO_WHOLE_FEED   /* A feed that was cut short says that its source is sealed. */
  :: d_step { f[s].sent && !f[s].answered && s != C && !serves(s) -> f[s].answered = true; f[s].last = true }
#endif
  :: d_step { f[s].answered ->
       if :: f[s].brings -> shown = true; marked = false :: else fi;
       if :: f[s].current -> provenAfter[s] = f[s].afterClose :: else fi;
       if :: f[s].lease -> leaseAge[s] = f[s].age :: else fi;
       if :: f[s].last -> ended[s] = true :: else fi;
       forget(s) }
  :: d_step { f[s].sent -> forget(s) }
  od
}

#ifdef NO_EVERY_SEAL
#define allEnded (ended[A] || ended[B])
#else
#define allEnded (ended[A] && ended[B])
#endif

inline lose(s) { forget(s); leaseAge[s] = T; provenAfter[s] = false }

/* A token of a shard that is not a source is of one that was replaced, if the view is new enough to tell. */
#ifdef NO_TOKENS_WAITING
#define tokenMet (isSource(closedAt) -> shown : replaced || !knowsChild)
#else
#define tokenMet (isSource(closedAt) -> shown : replaced)
#endif

active proctype indexShard() {
  atomic { run writer(A); run writer(C); run fetcher(A); run fetcher(C) };
end:
  do
  :: seen && closed && tokenMet && !shown -> assert(false)               /* P3 */
  :: seen && !shown && !marked && leaseAge[source] < T -> assert(false)  /* P4 */
  :: provenAfter[source] && !shown -> assert(false)                      /* P5 */
  :: d_step { knowsChild = true }
  :: d_step { !replaced && !sealed[B] -> leaseAge[B] = 0; provenAfter[B] = closed }   /* B's answers take no time */
  :: d_step { !replaced && sealed[B] -> ended[B] = true }
  :: d_step { !replaced && knowsChild && allEnded ->
       replaced = true; marked = false;
#ifdef NO_INHERITED_AGE
       leaseAge[C] = 0;
#else
       /* The latest will do, for every parent's lease and proof is from before the child's start. */
       leaseAge[C] = (leaseAge[A] < leaseAge[B] -> leaseAge[A] : leaseAge[B]);
#endif
#ifdef NO_INHERITED_PROOF
       provenAfter[C] = closed;
#else
       provenAfter[C] = provenAfter[A] || provenAfter[B];
#endif
       lose(A); lose(B); ended[A] = false; ended[B] = false }
  :: d_step { lose(A); lose(B); lose(C); marked = false; ackedTo = NOBODY; ended[A] = false; ended[B] = false }   /* a new leader */
  :: d_step { shown -> seen = true }
  od
}
