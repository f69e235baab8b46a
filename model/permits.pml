/*
 * A claim is granted before it is logged, as 0.2.0 did, and the next leader recovers it (index/unique/permits.go).
 * A leader of a later release takes only those steps of the second leader that need no permit of its own.
 *
 * Two records, on two sources, want one value. The index shard has two leaders in turn, and the first goes on after it has
 * been replaced, but can log nothing more. Questions, claims and grants may arrive at any later time.
 *
 * No two records have the value, and the second leader does not deny a value that a record has.
 *
 *   -DNO_RECOVERY       a new leader grants and denies without asking the sources that its log calls permitted;
 *   -DNO_LOGGED_PERMIT  a leader uses a permit as soon as it has it;
 *   -DNO_NUMBER_CHECK   a source takes an early grant under a permit that it has ended;
 *   -DNO_DRAINING       a source answers while a write with an early grant is undecided;
 *   -DNO_CATCH_UP       the new leader does not wait for the source's changes;
 *   -DNO_LOGGED_CLAIMS  a leader logs the end of a permit ahead of the claims that it has granted.
 */
#define NOBODY 2
#define IDLE      0
#define OFFERED   1
#define GRANTED   2
#define COMMITTED 3

/* A source. Its permit is named by the leader that it was issued to, plus one. An offer is a grant on its way. */
byte write[2], permit[2], offeredUnder[2];
bool early[2];

/* The index shard's log, and what each of its leaders has in memory. These are indexed by 2 * leader + source. */
byte leader, holder = NOBODY, granted[2] = NOBODY;
bool permitted[2], asked[4], answered[4], usable[4], inherited[2], hadCommitted[2];

#define recovered (!inherited[0] && !inherited[1])
#ifdef NO_RECOVERY
#define mayDecide(l) true
#else
#define mayDecide(l) (l == 0 || recovered)
#endif
/* A leader that has been replaced goes by the log as it was then. */
byte lastSeen = NOBODY;
#define free(l) (granted[l] == NOBODY && (l == leader -> holder : lastSeen) == NOBODY)

inline pair(l, s) {
  if
  :: d_step { l <= leader && !asked[2 * l + s] -> asked[2 * l + s] = true; permit[s] = l + 1 }
#ifdef NO_DRAINING
  :: d_step { asked[2 * l + s] && !answered[2 * l + s] ->
#else
  :: d_step { asked[2 * l + s] && !answered[2 * l + s] && !(write[s] == GRANTED && early[s]) ->
#endif
       answered[2 * l + s] = true; hadCommitted[s] = (l == 1 -> write[s] == COMMITTED : hadCommitted[s]) }
#ifdef NO_LOGGED_PERMIT
  :: d_step { answered[2 * l + s] && !usable[2 * l + s] -> usable[2 * l + s] = true }
#endif
  :: d_step { l == leader && answered[2 * l + s] && !usable[2 * l + s] -> permitted[s] = true; usable[2 * l + s] = true }
#ifdef NO_LOGGED_CLAIMS
  :: d_step { l == leader && usable[2 * l + s] && !inherited[s] ->
#else
  :: d_step { l == leader && usable[2 * l + s] && !inherited[s] && granted[l] != s ->
#endif
       usable[2 * l + s] = false; permitted[s] = false }
  :: d_step { write[s] == IDLE && usable[2 * l + s] && permit[s] == l + 1 && mayDecide(l) && free(l) ->
       granted[l] = s; write[s] = OFFERED; offeredUnder[s] = l + 1 }
  :: d_step { l == leader && granted[l] == s -> holder = s; granted[l] = NOBODY }
  :: d_step { write[s] == IDLE && l == leader && mayDecide(l) && free(l) -> holder = s; write[s] = GRANTED }
  fi
}

active [2] proctype source() {
  byte s = _pid;
end:
  do
  :: pair(0, s)
  :: pair(1, s)
#ifdef NO_NUMBER_CHECK
  :: d_step { write[s] == OFFERED -> write[s] = GRANTED; early[s] = true }
#else
  :: d_step { write[s] == OFFERED && offeredUnder[s] == permit[s] -> write[s] = GRANTED; early[s] = true }
  :: d_step { write[s] == OFFERED && offeredUnder[s] != permit[s] -> write[s] = IDLE }
#endif
  :: d_step { write[s] == GRANTED -> write[s] = COMMITTED; assert(write[1 - s] != COMMITTED) }
  /* The change arrives, and is logged. */
  :: d_step { write[s] == COMMITTED && holder != s -> holder = s }
#ifdef NO_CATCH_UP
  :: d_step { inherited[s] && answered[2 + s] -> inherited[s] = false }
#else
  :: d_step { inherited[s] && answered[2 + s] && (!hadCommitted[s] || holder == s) -> inherited[s] = false }
#endif
  od
}

active proctype index() {
end:
  do
  :: d_step { leader == 0 -> leader = 1; lastSeen = holder; inherited[0] = permitted[0]; inherited[1] = permitted[1] }
  :: d_step { mayDecide(leader) && free(leader) -> assert(write[0] != COMMITTED && write[1] != COMMITTED) }
  od
}
