/*
 * A unique index's shard whose source is replaced (P2). A record gains and loses a value, first at its parent and then at
 * the child, and a rival on another shard wants the value too. The index shard may be rolled back to a backup once, and
 * is then unconfirmed. A claim stays in the network for ever. Each -DNO_* removes one rule, and must fail.
 */
#define PARENT 0
#define CHILD  1
#define NOBODY 2
#define ATTEMPTS 2

bool sealed, started, owns, rivalOwns;
bool finallyOwned;                /* as of the parent's last change */
byte issued[2], open[2];          /* by shard: the last attempt, and the one that is undecided, or 0 */
bool granted[2];

typedef Index { bool replaced; bool ended; bool entry; byte claimFrom = NOBODY; byte claim; byte resolved = 1 }
Index x, backup;

#define SURE      0
#define AWAITING  1               /* the source's attempts that are under way */
#define CATCHING  2               /* up with the source */
byte doubt;

bool asking, wasOwned, caughtUp;  /* the rival's claim; whether the value has had an owner since it came */

#define serves(s) (s == CHILD -> started : !sealed)
#define source    (x.replaced -> CHILD : PARENT)
#define holds     (x.entry || x.claimFrom != NOBODY)
#ifdef NO_END_OF_PROOFS
#define proves(s) true
#else
#define proves(s) serves(s)
#endif

inline copy(to, from) {
  to.replaced = from.replaced; to.ended = from.ended; to.entry = from.entry;
  to.claimFrom = from.claimFrom; to.claim = from.claim; to.resolved = from.resolved
}
inline dropClaim() { x.claimFrom = NOBODY; x.claim = 0 }

#ifdef NO_CLAIMS_WAITING
#define admits(s) (s >= source)
#else
#ifdef NO_LATE_CLAIM_CHECK
#define admits(s) (s <= source)
#else
#define admits(s) (s == source)
#endif
#endif

inline place(a) {
  if :: x.claimFrom != s || x.claim < a -> x.claimFrom = s; x.claim = a :: else fi;
  granted[s] = granted[s] || open[s] == a
}
#define mayPlace(a) (a <= issued[s] && admits(s) && doubt == SURE && !rivalOwns && (s != source || a >= x.resolved))

proctype writer(byte s) {
end:
  do
  :: d_step { serves(s) && !owns && open[s] == 0 && issued[s] < ATTEMPTS -> issued[s]++; open[s] = issued[s] }
  :: d_step { mayPlace(1) -> place(1) }
  :: d_step { mayPlace(2) -> place(2) }
  :: d_step { (granted[s]
#ifndef NO_VERSION_CHECK
       && serves(s)
#endif
       ) -> owns = true; wasOwned = asking; finallyOwned = finallyOwned || s == PARENT; open[s] = 0; granted[s] = false }
  :: d_step { open[s] != 0 -> open[s] = 0; granted[s] = false }   /* an abort, or a new leader */
  :: d_step { serves(s) && owns -> owns = false; finallyOwned = finallyOwned && s != PARENT }
  od
}

active proctype indexShard() {
  atomic { run writer(PARENT); run writer(CHILD) };
end:
  do
  :: d_step { sealed = true }
  :: d_step { sealed -> started = true }
  :: d_step { (source == PARENT || started) ->   /* a fetch and its answer */
       x.entry = (source == PARENT -> finallyOwned : owns);
       x.resolved = (open[source] != 0 -> open[source] : issued[source] + 1);
       if :: x.claimFrom == source && x.claim < x.resolved -> dropClaim() :: else fi;
       x.ended = source == PARENT && sealed;
       caughtUp = caughtUp || asking && proves(source);
       if :: doubt == CATCHING && proves(source) -> doubt = SURE :: else fi }
  :: d_step { x.ended ->
       x.replaced = true; x.ended = false;
#ifndef NO_DROPPING_CLAIMS
       dropClaim();
#endif
#ifndef NO_FRESH_WATERMARK
       x.resolved = 1;
#endif
#ifndef NO_CONFIRMING_AGAIN
       doubt = (doubt == SURE -> SURE : AWAITING)
#endif
     }
  :: d_step { doubt == AWAITING && open[source] == 0 -> doubt = CATCHING }

  :: d_step { !asking -> asking = true; wasOwned = owns }
  :: d_step { asking && doubt == SURE && !holds -> rivalOwns = true }
  :: asking && caughtUp && x.entry && !wasOwned -> assert(false)   /* a false duplicate */
  :: owns && rivalOwns -> assert(false)                            /* two owners */
  :: owns && doubt == SURE && !holds -> assert(false)              /* a lookup misses the owner */
  :: x.replaced && x.claimFrom == PARENT -> assert(false)          /* a claim that nothing will end */
  :: x.replaced && x.resolved > issued[CHILD] + 1 -> assert(false) /* the child's claims are refused as decided */
  od
}

active proctype restorer() {
  d_step { copy(backup, x) };
end:
  d_step { !rivalOwns -> copy(x, backup); doubt = AWAITING; asking = false; wasOwned = false; caughtUp = false }
}
