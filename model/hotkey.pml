/*
 * A hot key's writes, each worked out on the state that the one before has only proposed (docs/design.md, section 3).
 * One record, a few writes, and two index shards that always have a lease. invalidate.pml has the leases and the index's
 * elections, and intents.pml -DPIPELINED has what claims and marks need. The source may change leaders at any time, and
 * any first part of what was proposed then commits. Nobody may learn of a write that does not commit. And once anybody
 * has seen the record as of some write, no index shard may trust an entry that this or an earlier write removed.
 * Each -DNO_* removes one rule, and must fail.
 */
#define N 3
#define A 1
#define B 2

typedef Write {
  byte changes, removes;          /* sets of index shards; a change that removes nothing adds an entry, claimed or not */
  byte marked;                    /* where the entry that it removes has its mark */
  bool refused;                   /* its condition failed, so it is not logged, but its answer tells of the record */
  bool isHidden, ended
}
Write w[N + 1];                   /* from 1, in the order of their line */
byte passed, applied;             /* how many have passed the latch on, and how many of those have been applied */
byte revealLogged;
byte visible[3];                  /* by index shard: how many writes it shows */
byte seen;                        /* the latest write that anybody knows of */
bool failedOver;

#define invalidates(k) (w[k].removes != 0 && w[k].changes != (A | B))
#define mayHide(k)     (k <= passed && invalidates(k) && (k > applied || w[k].isHidden))
#define elsewhere(k, c) (mayHide(k) && (c & ~w[k].changes) != 0)
#define hiddenUpTo(k)  (k >= 1 && w[1].isHidden || k >= 2 && w[2].isHidden || k >= 3 && w[3].isHidden)
#define see(k)         seen = (k > seen -> k : seen)

#ifdef NO_ONE_SHARD
#define mayFollow(c) true
#else
#define mayFollow(c) !(elsewhere(1, c) || elsewhere(2, c))
#endif

/* A write that changes both index shards has placed its marks by the time that it is proposed. */
inline propose(c, r, isRefused) {
  d_step { passed < N && !failedOver && mayFollow((c)) ->
    passed++; w[passed].changes = c; w[passed].removes = r; w[passed].refused = isRefused;
    w[passed].marked = ((c) == (A | B) -> r : 0)
  }
}

inline inherit(k) {
  w[k].isHidden = k <= applied && k > revealLogged && invalidates(k);
#ifdef NO_INHERITING_ALL
  if :: w[k].isHidden && k > 1 -> w[1].isHidden = false; w[k - 1].isHidden = false :: else fi
#endif
}

active proctype source() {
  w[0].ended = true;
end:
  do
  :: propose(0, 0, true) :: propose(0, 0, false)
  :: propose(A, 0, false) :: propose(A, A, false) :: propose(B, 0, false) :: propose(B, B, false)
  :: propose(A | B, A, false) :: propose(A | B, A | B, false)
  :: d_step { applied < passed -> applied++; w[applied].isHidden = invalidates(applied) }
  :: d_step { revealLogged < applied && !hiddenUpTo(revealLogged + 1) -> revealLogged++ }
  :: d_step { failedOver = true; passed = applied; inherit(1); inherit(2); inherit(3) }
#ifdef NO_READING_BEHIND
  :: d_step { !w[applied].isHidden -> see(applied) }
#else
  :: d_step { !hiddenUpTo(applied) -> see(applied) }          /* a read */
#endif
  od
}

active [N] proctype write() {
  byte k = _pid;
end:
  do
  :: d_step { w[k].isHidden -> w[k].marked = w[k].removes; w[k].isHidden = false }
  :: d_step { (k <= passed && !w[k].isHidden &&
#if defined(NO_ANSWERS_IN_ORDER)
       k <= applied
#elif defined(NO_REFUSALS_IN_ORDER)
       (w[k].refused || k <= applied && w[k - 1].ended && !hiddenUpTo(k))
#else
       k <= applied && w[k - 1].ended && (!failedOver || !hiddenUpTo(k))   /* a retry queues behind what is inherited */
#endif
       ) -> w[k].ended = true; see(k) }
  od
}

active [2] proctype index() {
  byte s = _pid - N, k;
end:
  do
  :: d_step { visible[s] < applied -> visible[s]++;
       if :: w[visible[s]].changes & s -> see(visible[s]) :: else fi
     }
  :: d_step {                                                 /* a page, with the entry that write k removes */
       k = visible[s] + 1;
       do :: k <= applied && !(w[k].removes & s) -> k++ :: else -> break od;
       assert(seen <= applied && (k > seen || w[k].marked & s));
       k = 0
     }
  od
}
