/*
 * A login that is answered from a unique index's entry alone (docs/design.md, sections 5 and 6).
 * One value, and two records on two base shards, which take it, change while they have it, and let it go.
 * Either side may change leaders. The lookup must return what was true at some instant of its call.
 *
 * A lookup trusts one entry at most, so only record 0's source grants leases.
 * It builds on two other models. From lease.pml: a source commits unmarked only while no lease of it is held or
 * on its way. Only the latest index leader passes a barrier. Each -DNO_* removes one rule, and must fail.
 */
#ifndef ATTEMPTS
#define ATTEMPTS 3
#endif
#define NONE 255

/* Commits are numbered across both sources, and that number is the record's version. At first nobody has the value. */
typedef Commit { byte record, attempt; bool has, large, sent }
Commit c[ATTEMPTS + 1];
byte last, attempts;
#define owns(r) (c[last].has && c[last].record == r)

/* What an index replica holds for each record. Claims and marks are attempts, or 0. */
typedef Slot { byte entry = NONE, claim, mark; bool leased }
Slot x[2];
byte applied[2];                  /* the index has applied each source's commits up to here */
byte granted[2] = NONE;           /* a lease is on its way, and begins once this commit is applied */
Slot deposed[2];                  /* what the index's last leader still believes */
bool failedOver;

/* The attempt under way at each source. */
byte live[2];
bool decided[2], unmarked[2];     /* it is being committed; the index leader has no mark of it */

bool asking, sawFree;
byte i, next;

inline findNext(r) {
  next = NONE;
  for (i : 1 .. last) { next = (next == NONE && i > applied[r] && c[i].record == r -> i : next) };
  i = 0
}

#define leaseOut(r) (x[r].leased || granted[r] != NONE)
#define ends(intent, k) (intent <= c[k].attempt -> 0 : intent)

active [2] proctype source() {
  byte r = _pid;
  bool keeps, same, large;
end:
  do
  :: atomic { !live[r] && attempts < ATTEMPTS -> attempts++; live[r] = attempts;
       if :: keeps = true :: owns(r) -> keeps = false fi;
       if :: keeps && owns(r) -> same = true; large = c[last].large :: keeps -> large = true :: skip fi
     }
  /* A claim is logged. */
  :: d_step { live[r] && !decided[r] && !owns(r) && x[1 - r].entry == NONE && !x[1 - r].claim ->
       x[r].claim = live[r]; decided[r] = true }
  /* A mark is not, and may come before the entry that it is for. */
  :: d_step { r == 0 && live[r] && !decided[r] && owns(r) -> decided[r] = true;
#if defined(NO_MARK_ON_UPDATE)
       x[r].mark = (keeps -> x[r].mark : live[r])
#elif defined(NO_MARK_BEFORE_ENTRY)
       x[r].mark = (x[r].entry == NONE -> 0 : live[r])
#else
       x[r].mark = live[r]
#endif
     }
  :: d_step { live[r] && !decided[r] && owns(r) && !leaseOut(r) -> decided[r] = true; unmarked[r] = true }
  /* An entry that carries no record is only a hint, and an update need not mark it. */
  :: d_step { live[r] && !decided[r] && owns(r) && keeps && c[last].large -> decided[r] = true }

  :: atomic { live[r] ->
       if
       :: decided[r] -> last++;
          c[last].record = r; c[last].attempt = live[r]; c[last].has = keeps; c[last].large = large;
#ifdef NO_PUT_IF_UNCHANGED
          c[last].sent = !same;
#else
          c[last].sent = !(same && large);
#endif
          sawFree = sawFree || asking && !keeps
       :: skip   /* it is aborted, or its leader is replaced */
       fi;
       live[r] = 0; decided[r] = false; unmarked[r] = false; keeps = false; same = false; large = false
     }
  :: d_step { r == 0 && !unmarked[r] -> granted[r] = last }
  od
}

active [2] proctype feed() {
  byte r = _pid - 2;
end:
  do
  :: d_step { findNext(r);
       if
       :: next != NONE -> applied[r] = next;
          x[r].entry = (!c[next].has -> NONE : (c[next].sent -> next : x[r].entry));
          x[r].claim = ends(x[r].claim, next);
#ifdef NO_ATTEMPT_CHECK
          x[r].mark = 0
#else
          x[r].mark = ends(x[r].mark, next)
#endif
       :: else ->   /* the resolved watermark */
          x[r].claim = (x[r].claim == live[r] -> x[r].claim : 0);
          x[r].mark = (x[r].mark == live[r] -> x[r].mark : 0)
       fi;
       next = 0
     }
#ifdef NO_MARK_UNTIL_APPLIED
  :: d_step { c[last].record == r -> x[r].mark = ends(x[r].mark, last) }
#endif
  :: d_step { granted[r] != NONE -> findNext(r);
#ifdef NO_LEASE_FROM_APPLIED
       next = NONE;
#endif
       if :: next > granted[r] -> x[r].leased = true; granted[r] = NONE :: else fi;
       next = 0
     }
  :: d_step { x[r].leased -> x[r].leased = false }
  od
}

active proctype failover() {
  d_step {
    failedOver = true;
    for (i : 0 .. 1) {
#ifdef NO_BARRIER
      deposed[i].entry = x[i].entry; deposed[i].claim = x[i].claim; deposed[i].mark = x[i].mark; deposed[i].leased = x[i].leased;
#endif
#ifndef NO_OLD_MARK_CHECK
      unmarked[i] = decided[i] && owns(i);
#endif
      x[i].mark = 0; x[i].leased = false; granted[i] = NONE
    };
    i = 0
  }
}

#ifdef NO_SOURCE_LEASE
#define trusted(s) (s.entry != NONE && !c[s.entry].large && !s.mark)
#else
#define trusted(s) (s.entry != NONE && !c[s.entry].large && !s.mark && s.leased)
#endif
#ifdef NO_CLAIMS_AS_HOLDERS
#define holds(s) (s.entry != NONE)
#else
#define holds(s) (s.entry != NONE || s.claim)
#endif

/* A change that has arrived and is not yet applied stands for its entry, if the entry's mark is that change's own. */
#ifdef NO_OWN_MARK
#define ownsMark(s, k) true
#else
#define ownsMark(s, k) (c[k].attempt == s.mark)
#endif
#define standsIn(s, k) (k > applied[0] && c[k].record == 0 && c[k].has && !c[k].large && s.entry != NONE && s.leased && ownsMark(s, k))

/* The call begins as late as it can, which leaves the fewest right answers. */
inline look(a, b) {
  asking = true; began = last; sawFree = !c[last].has;
  hint[0] = holds(a); hint[1] = holds(b);
  found = (trusted(a) && !hint[1] -> a.entry : (trusted(b) && !hint[0] -> b.entry : NONE))
}

inline readAtBase(r) { found = (found == NONE && hint[r] && owns(r) -> last : found) }

active proctype login() {
  byte began, found;
  bool hint[2];
  if
  :: d_step { look(x[0], x[1]) }
  :: d_step { look(x[0], x[1]);
       for (i : 1 .. last) { found = (found == NONE && !hint[1] && standsIn(x[0], i) -> i : found) };
       i = 0
     }
#ifdef NO_BARRIER
  :: d_step { failedOver -> look(deposed[0], deposed[1]) }
#endif
  fi;
  readAtBase(0);
  readAtBase(1);
  assert((found == NONE -> sawFree : found >= began))
}
