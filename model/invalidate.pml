/*
 * A close that commits first and invalidates afterwards (docs/design.md, section 6).
 * One open order, one source, one index shard, and queries one after another. Clocks tick at the same rate,
 * and any step may be delayed for ever. The source may change leaders at any time. The index shard has two,
 * in terms 1 and 2, and the first does not know when it is deposed. Once anybody has seen the order closed,
 * at the source or by a page that omits it, no later page may list it. Each -DNO_* removes one rule, and must fail.
 * With -DSHADOW the index is being resharded, and the close also reaches a shadow, which later takes the index's name.
 */
#define T    2   /* how long a lease lasts */
#define WAIT 3   /* how long a source waits for a lease to run out */

typedef Leader {
  bool marked, shown;             /* it holds the mark; the close has reached it */
  bool asked, acked;              /* the source's present leader sent the mark; its answer is on the way */
  bool sent, granted, leased, needsClose;
  byte age                        /* of the fetch that asked for the lease */
}
Leader x[3];                      /* by term */
byte latest = 1;

bool committed, isHidden;           /* the close, at the source */
bool revealLogged;                /* a later commit has said that it is no longer hidden */
byte quiet;                       /* the source leader's time since its last grant or its election */
bool ready;                       /* the source has logged that the shadow is ready; from then on closes mark first (lease.pml) */
bool warm, named;                 /* the shadow has had a lease; clients may be sent to it */
bool seen;                        /* somebody knows that the order is closed */

#define older(i) x[i].age = (x[i].sent && x[i].age < T -> x[i].age + 1 : x[i].age)

active proctype source() {
end:
  do
  :: d_step { quiet = (quiet < WAIT -> quiet + 1 : WAIT); older(1); older(2) }
  :: d_step { x[1].asked = false; x[1].acked = false; x[2].asked = false; x[2].acked = false; quiet = 0;
#ifdef NO_INHERITING
       isHidden = false
#else
       isHidden = committed && !revealLogged
#endif
     }
  :: d_step { latest = 2 }
  :: d_step { !committed && !ready -> committed = true; isHidden = true }
#ifndef NO_WAIT
  :: d_step { isHidden && quiet == WAIT -> isHidden = false }
#else
  :: d_step { isHidden = false }
#endif
  :: d_step { committed && !isHidden -> revealLogged = true }
#ifndef NO_HIDING
  :: d_step { committed && !isHidden -> seen = true }   /* the write's answer, or a read */
#else
  :: d_step { committed -> seen = true }
#endif
#ifdef NO_SINGLE_SHARD
  :: d_step { committed -> seen = true }              /* another index shard shows the same change */
#endif
  od
}

#ifdef SHADOW
/* The shadow needs no lease to omit the order, and the old build goes on answering clients whose catalog is old. */
active proctype shadow() {
end:
  do
  :: d_step { ready = true }
  :: d_step { (true
#ifndef NO_READY_BEFORE_LEASE
       && ready
#endif
#ifndef NO_REVEAL_BEFORE_LEASE
       && !isHidden
#endif
       ) -> warm = true }
#ifndef NO_WARM_BEFORE_NAME
  :: d_step { warm -> named = true }
#else
  :: d_step { named = true }                          /* as a new index has its name once it is ready */
#endif
  :: d_step { named && committed -> seen = true }
  od
}
#endif

proctype leader(byte t) {
  t <= latest;
end:
  do
  :: d_step { !x[t].sent -> x[t].sent = true }
  :: d_step { x[t].sent && !x[t].granted -> x[t].granted = true; x[t].needsClose = committed; quiet = 0 }
  :: d_step { x[t].granted && !x[t].leased -> x[t].leased = true }
  :: d_step { isHidden -> x[t].asked = true;
#ifndef NO_MARK
       x[t].marked = !x[t].shown
#endif
     }
  :: d_step { (x[t].asked
#ifndef NO_CONFIRMED_MARK
       && t == latest
#endif
       ) -> x[t].acked = true }
  :: d_step { x[t].acked && isHidden -> isHidden = false }
  :: d_step { committed -> x[t].shown = true; x[t].marked = false }
  od
}

inline confirm() { confirmed = confirmed || t == latest }

active proctype query() {
  byte t;
  bool seenBefore, confirmed, omitted, trusted;
  atomic { run leader(1); run leader(2) }
end:
  do
  :: d_step { t = latest; seenBefore = seen; confirmed = false };
#ifdef NO_BARRIER_AFTER_READ
     if :: confirm() :: skip fi;
#endif
     d_step {
       omitted = x[t].shown;
       trusted = !omitted && !x[t].marked && x[t].leased && !x[t].needsClose && x[t].age < T
     };
     d_step {
       confirm();
       assert(!(confirmed && trusted && seenBefore));
       seen = seen || confirmed && omitted
     }
  od
}
