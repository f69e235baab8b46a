/*
 * A leave mark that stands for several writes of one key in a row (docs/design.md, section 3).
 * One record, whose every write removes its entry at one index shard. That shard has two leaders, 1 and then 2, and each
 * keeps its mark in memory. Leases never run out here: lease.pml has the clocks, the barriers and the source's elections.
 * The index shard's latest leader must never trust an entry that a commit has removed.
 * Each -DNO_* removes one rule, and must fail.
 */
#define N 3

typedef Leader {
  byte mark;                      /* the attempt that its mark on the record is from, or 0 */
  byte shown;                     /* how many of the writes have reached it */
  bool leased;
  byte leaseNeeds                 /* the lease holds once so many have */
}
Leader x[3];                      /* in order of election */
byte latest = 1;

/* The source. Write k is also attempt k. */
byte proposed, applied;
byte heard;                       /* the index shard's leader that it last heard of */
byte spell;                       /* rises whenever that changes */
byte markedIn[N + 2], standingIn; /* the spell in which a write's mark was acknowledged, and the standing one */
byte markedAt[N + 2];             /* who has the mark that a write rests on, or 0 */
bool stands[N + 1];               /* the write's change says that the mark stands on */
byte resolved[N + 1];             /* the watermark in the write's commit */
byte standingFrom, standingAt;    /* what the next write inherits: the mark's attempt, and who has it */

#define next (proposed + 1)
#define restsOnOther(k, t) (k > applied && markedAt[k] != 0 && markedAt[k] != t)

#ifdef NO_SAME_LEADER
#define mayInherit (standingAt != 0)
#elif defined(NO_LEADER_BETWEEN)
#define mayInherit (standingAt != 0 && standingAt == heard)
#else
#define mayInherit (standingAt != 0 && standingIn == spell)
#endif

inline hearOf(t) { if :: heard != t -> heard = t; spell++ :: else fi }

active proctype source() {
end:
  do
  :: d_step { latest = 2 }
  :: d_step { next <= N && markedAt[next] == 0 ->
       x[latest].mark = next; hearOf(latest); markedAt[next] = latest; markedIn[next] = spell
     }
  :: d_step { next <= N && markedAt[next] == 0 && mayInherit -> markedAt[next] = standingAt; markedIn[next] = standingIn }
  :: d_step { markedAt[next] != 0 ->                          /* a write is proposed, and nobody waits behind it */
       proposed++; standingFrom = 0; standingAt = 0; resolved[proposed] = next
     }
  :: d_step { markedAt[next] != 0 ->                          /* it is proposed, and hands its mark on */
       proposed++; standingAt = markedAt[proposed]; standingIn = markedIn[proposed];
       standingFrom = (standingFrom == 0 -> proposed : standingFrom);
#ifndef NO_SAYING_SO
       stands[proposed] = true;
#endif
#ifdef NO_HELD_WATERMARK
       resolved[proposed] = next
#else
       resolved[proposed] = standingFrom
#endif
     }
  :: d_step { markedAt[next] == 0 -> standingFrom = 0; standingAt = 0 }   /* the heir has gone */
  :: d_step { applied < proposed -> applied++ }
  od
}

active [2] proctype leader() {
  byte t = _pid;
  t <= latest;
end:
  do
  :: d_step { !x[t].leased && spell < 4 -> hearOf(t);
       if
       :: restsOnOther(1, t) || restsOnOther(2, t) || restsOnOther(3, t)
       :: else -> x[t].leased = true; x[t].leaseNeeds = applied
       fi
     }
  :: d_step { x[t].shown < applied -> x[t].shown++;
       if
       :: x[t].mark <= x[t].shown && !stands[x[t].shown] || x[t].mark < resolved[x[t].shown] -> x[t].mark = 0
       :: else
       fi
     }
  :: d_step { t == latest && x[t].leased && x[t].shown >= x[t].leaseNeeds && x[t].mark == 0 ->
       assert(x[t].shown == applied)                          /* a page trusts the entry */
     }
  :: d_step { (t == latest && x[t].leased && x[t].shown >= x[t].leaseNeeds && x[t].shown < x[t].mark && x[t].mark <= applied
#ifndef NO_SUCCESSOR_CHECK
       && !stands[x[t].mark]
#endif
       ) -> assert(x[t].mark == applied)                      /* a login uses the mark's own change, which is not yet logged */
     }
  od
}
