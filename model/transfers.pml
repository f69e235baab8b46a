/*
 * A unique value that changes hands in transactions (docs/design-transactions.md), as its index shard sees that.
 * Records 0 and 1 lie on two base shards, and pass the value back and forth. The owner may also just let it go.
 * A third record claims it with a single write. A login must return what was true at some instant of its call, and
 * "duplicate" needs an owner at some instant of the claim's.
 *
 * The commit itself is that of transactions.pml, here with a third shard for its home. Each -DNO_* removes one rule,
 * and must fail.
 */
#ifndef ATTEMPTS
#define ATTEMPTS 2
#endif
#define NOBODY 3

/* The truth, which changes when the home logs its decision. */
byte owner, attempts;
bool deciding, committed[ATTEMPTS + 1];

/* A base shard: what a read finds, and the attempt that holds its latch. */
typedef Source { bool has, gains, prepared, inherited; byte live }
Source b[2];
/* Its change log. A change ends the intents of its attempt, and says whether the record has the value. */
chan log[2] = [ATTEMPTS] of { byte, bool };

/* The index shard. Claims and marks are attempts, or 0. Records 0 and 1 only ever claim by transfer. */
typedef Slot { bool entry, leased; byte claim, mark }
Slot x[2];
byte transfers;
#define holds(r) (x[r].entry || x[r].claim)

bool asking, sawFree, sawOwner[2];

inline become(r) {
  owner = r;
  if :: asking && r == NOBODY -> sawFree = true :: asking && r < 2 -> sawOwner[r] = true :: else fi
}

/* A fetch proves that the index is current only once the prepare that it met has ended. */
#ifdef NO_WAITING_FETCHES
#define current(r) (len(log[r]) == 0)
#else
#define current(r) (len(log[r]) == 0 && !b[r].prepared)
#endif

active proctype home() {
  byte from;
  bool passes;
  d_step { b[0].has = true; x[0].entry = true };
  run sources(0); run sources(1); run client();
end:
  do
  :: atomic { attempts < ATTEMPTS && owner < 2 && !b[0].live && !b[1].live ->
       attempts++; deciding = true; from = owner; b[from].live = attempts; x[from].mark = attempts;
       if :: passes = true; b[1 - from].live = attempts; b[1 - from].gains = true :: skip fi
     };
     if
     :: d_step { passes && b[1 - from].live && !x[from].claim -> x[1 - from].claim = attempts; transfers++ }
     :: !passes
     :: goto abort
     fi;
     if
     :: d_step { b[from].live && (!passes || b[1 - from].live) -> b[from].prepared = true; b[1 - from].prepared = passes }
     :: goto abort
     fi;
     if :: d_step { committed[attempts] = true; from = (passes -> 1 - from : NOBODY); become(from) } :: skip fi;
abort:
     atomic { deciding = false; passes = false; from = 0 }
  od
}

inline unlatch(r) { b[r].live = 0; b[r].prepared = false; b[r].inherited = false; b[r].gains = false }

#ifdef NO_HELD_WATERMARK
#define undecided(r, intent) (intent == b[r].live && !b[r].inherited)
#else
#define undecided(r, intent) (intent == b[r].live)
#endif

proctype sources(byte r) {
  byte by;
  bool has;
end:
  do
  :: d_step { b[r].prepared && !deciding ->
       b[r].has = (committed[b[r].live] -> b[r].gains : b[r].has); log[r] ! b[r].live, b[r].has; unlatch(r)
     }
  /* An election. */
  :: d_step { b[r].live && !b[r].prepared -> unlatch(r) }
  :: d_step { b[r].prepared && !b[r].inherited -> b[r].inherited = true }

  :: d_step { log[r] ? by, has -> x[r].entry = has;
       x[r].claim = (x[r].claim <= by -> 0 : x[r].claim); x[r].mark = (x[r].mark <= by -> 0 : x[r].mark);
       by = 0; has = false
     }
  /* The resolved watermark. */
  :: d_step { len(log[r]) == 0 ->
       x[r].claim = (undecided(r, x[r].claim) -> x[r].claim : 0); x[r].mark = (undecided(r, x[r].mark) -> x[r].mark : 0)
     }
  /* A leader counts the marks of its own attempts, and knows nothing of an inherited one's. */
  :: d_step { r == 0 && current(r) && (!b[r].live || b[r].inherited || x[r].mark == b[r].live) -> x[r].leased = true }
  /* An election at the index shard. */
  :: d_step { r == 0 -> x[r].leased = false; x[r].mark = 0 }
  od
}

inline readAtBase(r) {
  if
  :: hint[r] ->
#ifndef NO_WAITING_READS
     met = (b[r].prepared -> b[r].live : 0);
#endif
     atomic { !met || b[r].live != met -> met = 0; if :: b[r].has -> assert(sawOwner[r]); goto done :: else fi }
  :: else
  fi
}

proctype client() {
  bool hint[2], passing;
  byte met, seen;
  if
  /* A login. It may begin again, but to begin later leaves no fewer right answers. */
  :: atomic { asking = true; become(owner);
       hint[0] = holds(0); hint[1] = holds(1); seen = transfers; passing = x[0].claim || x[1].claim;
       if :: x[0].entry && x[0].leased && !x[0].mark && !hint[1] -> assert(sawOwner[0]); goto done :: else fi
     };
     if
     :: true -> readAtBase(0); readAtBase(1)
     :: true -> readAtBase(1); readAtBase(0)
     fi;
#ifndef NO_LOOK_FOR_EARLIER_TRANSFER
     !passing;
#endif
#ifndef NO_LOOK_FOR_LATER_TRANSFER
     transfers == seen;
#endif
     assert(sawFree)
  /* The third record's claim. */
  :: atomic { !holds(0) && !holds(1) -> assert(owner == NOBODY && (!b[0].prepared || !b[0].gains || !deciding)) }
  :: atomic { asking = true; become(owner); hint[0] = holds(0); hint[1] = holds(1) };
     !hint[0] || current(0);
     !hint[1] || current(1);
     assert(!(hint[0] && x[0].entry || hint[1] && x[1].entry) || sawOwner[0] || sawOwner[1])
  fi;
done:
  skip
}
