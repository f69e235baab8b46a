/*
 * A close that warns nobody, since its entry lies below a floor (internal/shard/index/ingest/floors.go, base/floors.go).
 *
 * One open order, one source, and one index shard with leaders in terms 1 and 2. The first does not know when it is deposed, and
 * either may retract its floors, by taking a new id. A lease never runs out, as if it were extended. The source may change
 * leaders at any time. Any message may be late, repeated or lost. Closes that do warn are left to invalidate.pml.
 *
 * Once the close has committed, the latest leader may not trust the order's entry. Each -DNO_* removes one rule, and must fail.
 */
#define id(t) (2 * t + x[t].retracted)

typedef Leader {
  bool floored;     /* it has given the source a floor, and so distrusts the entry */
  bool retracted;
  bool leased, shown
}
Leader x[3];
byte latest = 1;

/* By id: a fetch is on its way; a lease is; that lease's feed has the close. */
bool fetch[6], lease[6], leaseHasClose[6];

byte holder;                  /* the id that the source's leader last heard of */
bool hasFloor;
bool asked, sameHolder;       /* a warning of some other close is under way; the holder has not changed since it was sent */
bool answered;                /* its answer, which brings a floor, is on the way */
bool closing, spareHeld;      /* the close is under way without a warning; for the present holder */
bool committed;

inline hearOf(i) {
  if
  :: holder != i ->
     holder = i; sameHolder = false; spareHeld = false;
#ifndef NO_FORGETTING
     hasFloor = false
#endif
  :: else
  fi
}

active proctype source() {
end:
  do
  :: d_step { holder = 0; hasFloor = false; asked = false; answered = false; closing = false }
  :: d_step { latest = 2 }
  :: d_step { asked = true; sameHolder = true; answered = false }
  :: d_step { (answered
#ifndef NO_SAME_HOLDER
       && sameHolder
#endif
       ) -> hasFloor = true }
  :: d_step { hasFloor && !committed && !closing -> closing = true; spareHeld = true }
  :: d_step { closing -> closing = false; committed = true }
  od
}

proctype grantor(byte i) {
end:
  do
  :: d_step { fetch[i] ->
       hearOf(i);
       if
#ifndef NO_COUNTING
       :: closing && !spareHeld
#endif
       :: else -> lease[i] = true; leaseHasClose[i] = committed
       fi }
  od
}

inline takeLease(t, i) {
  x[t].leased = true;
  x[t].shown = x[t].shown || leaseHasClose[i];
#ifdef NO_NEW_ID
  x[t].floored = x[t].floored && !x[t].retracted
#else
  x[t].floored = x[t].floored && i != 2 * t + 1
#endif
}

proctype leader(byte t) {
  t <= latest;
end:
  do
  :: d_step { fetch[id(t)] = true }
  :: d_step { lease[2 * t] -> takeLease(t, 2 * t) }
  :: d_step { lease[2 * t + 1] -> takeLease(t, 2 * t + 1) }
  :: d_step { (asked && !x[t].retracted
#ifndef NO_BARRIER
       && t == latest
#endif
       ) -> answered = true;
#ifndef NO_DISTRUST
       x[t].floored = true
#endif
     }
  :: d_step { x[t].retracted = true }
  :: d_step { committed -> x[t].shown = true }
  :: d_step { t == latest && committed -> assert(!x[t].leased || x[t].floored || x[t].shown) }
  od
}

init {
  atomic { run leader(1); run leader(2); run grantor(2); run grantor(3); run grantor(4); run grantor(5) }
}
