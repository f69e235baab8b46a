/*
 * A restored catalog begins an era (internal/shard/catalog/agent/recoverypoll.go, catalog/eras.go, replication/host/filter.go).
 *
 * Nodes 0 to 2 have the catalog's replicas, and 0 and 1 are restored. Every log is at version OLD, and has lost version LATE.
 * Node 2 may have seen LATE. So may node 3, which OLD lists as active or as drained. Node 4 has, and only LATE lists it.
 * Any node may call any other at any moment, so the time for listening counts for nothing.
 *
 * A node takes a write once the catalog's leader has confirmed its view. The write is undone if the node then takes a view that differs
 * about LATE, which has moved the shard; or heeds a replica of the lost branch, whose term may be the later; or sets its store aside.
 * No write may be undone, and no era may lack LATE if a node that is awaited had it. Nor may an era leave such a node out.
 *
 * A binding is taken to outlast the election that it was made for, also across a restart. Under -DEXPIRY it need not, and that must fail.
 * Under -DQUEUE a view may wait between the filter and the agent. -DBY_OUTCOME checks only what becomes of writes.
 * Each -DNO_* removes one rule, and must fail.
 */
#ifndef TERMS
#define TERMS 1
#endif
#define N        5
#define NEWCOMER 4
#define OLD      0
#define LATE     1
#define NONE     255
#define bit(i)   (1 << (i))
#define in(i, s) (((s) >> (i) & 1) != 0)
#define count(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))

/* A version above LATE is the first of an era. Its history is the set of those that it has been through. */
byte history[2 + TERMS], versions = 2;
#define has(v, earlier) in(earlier, history[v])
#define sameEra(v, w)   (v == w || v <= LATE && w <= LATE)
#define forked(v, w)    (!has(v, w) && !has(w, v))

typedef Node {
  byte view;
  byte heeded;         /* empty unless it is bound */
  bool confirmed;
  /* Its recovery poll. */
  byte answered, binds;
  /* Its replica of the catalog. A log is its last version. */
  bool unconfirmed; byte log
}

Node n[N];
byte awaited;
bool knewBetter;                    /* some node that is awaited had LATE */
byte leader = NONE, terms; bool committed;
byte queuedAt = NONE, queued;       /* one view that has passed a node's filter, and that its agent has yet to see */

hidden byte k, told, rivals, led, ours;

#ifdef NO_FILTER
#define ofHistory(i, j) true
#else
#define ofHistory(i, j) (sameEra(n[i].view, n[j].view) || has(n[i].view, n[j].view))
#endif
#define hears(i, j) (!n[i].heeded || in(j, n[i].heeded))
#define heeds(i, j) (hears(i, j) && ofHistory(i, j))
#define inRaft(i, j) (i != j && i < 3 && j < 3 && !n[i].unconfirmed && !n[j].unconfirmed && heeds(i, j) && heeds(j, i))

#ifdef NO_HISTORY
#define ahead(v, w) (v != w && (has(v, w) || v == LATE))   /* The lost branch has the higher number. */
#else
#define ahead(v, w) (v != w && has(v, w))
#endif
#ifdef NO_REFUSAL_WHILE_BOUND
#define takes(i, v) ahead(v, n[i].view)
#else
#define takes(i, v) (ahead(v, n[i].view) && (!n[i].heeded || v > LATE && has(v, LATE) == has(n[i].view, LATE)))
#endif

inline endRound(i) { n[i].answered = 0; n[i].binds = 0 }

inline learn(i) {
  if
  :: takes(i, told) ->
     assert(!n[i].confirmed || has(told, LATE) == has(n[i].view, LATE));   /* a write undone by a view */
     n[i].view = told; n[i].heeded = 0; endRound(i)
  :: else
  fi
}

inline bind(i, nodes) {
#ifndef NO_BINDING
  n[i].heeded = n[i].heeded | nodes;
#endif
  skip
}

inline beginEra(from) { history[versions] = history[from] | bit(versions); n[me].log = versions; versions++ }

#define self n[me]
#ifdef NO_AWAITING
#define needed (same & ~bit(NEWCOMER))
#else
#define needed (awaited | (self.view == LATE) << NEWCOMER)
#endif
#define same (1 << me | (n[0].view == self.view) | (n[1].view == self.view) << 1 | (n[2].view == self.view) << 2 | (n[3].view == self.view) << 3 | (n[4].view == self.view) << 4)
#ifdef NO_EARLY_SILENCE
#define confirms (committed -> n[leader].log : OLD)
#else
#define confirms (committed -> n[leader].log : NONE)
#endif
#define mayBind(nodes) (self.unconfirmed && !self.binds && ((nodes) & ~same) == 0)

inline meet(j) {
  if
  /* A question of the binding round, and its answer. */
  :: d_step { in(j, self.binds & ~self.answered) && n[j].view == self.view && hears(j, me) && hears(me, j) ->
       self.answered = self.answered | bit(j); bind(j, self.binds) }
  /* The agents compare their histories. */
  :: d_step { hears(me, j) && ahead(n[j].view, self.view) -> told = n[j].view; learn(me) }
#ifdef QUEUE
  :: d_step { hears(me, j) && n[j].view == LATE && self.view == OLD && queuedAt == NONE -> queuedAt = me; queued = LATE }
#endif
  /* The node knows more than the log if its view is not in the log's history. */
  :: d_step { inRaft(me, j) && self.log >= n[j].log && terms < TERMS ->
       terms++; leader = me; committed = false;
       if
#ifndef NO_ADOPTION
       :: !has(self.log, self.view) -> beginEra(self.view)
#endif
#ifndef NO_ERA
       :: has(self.log, self.view) && self.log == OLD -> beginEra(OLD)
#endif
       :: else
       fi }
  :: d_step { leader == me && inRaft(me, j) ->
       n[j].log = self.log; committed = true;
#ifndef BY_OUTCOME
       assert(!knewBetter || has(self.log, LATE))   /* a listed node's writes are lost */
#endif
     }
  :: d_step { self.confirmed && !has(self.view, LATE) && has(n[j].view, LATE) && heeds(me, j) -> assert(false) }   /* a write undone by a lost term */
  fi
}

proctype node(byte me) {
  do
  :: meet((me + 1) % N)
  :: meet((me + 2) % N)
  :: meet((me + 3) % N)
  :: meet((me + 4) % N)
  :: d_step { queuedAt == me -> told = queued; learn(me); queuedAt = NONE; queued = 0 }

  /* The first round is one step. A drained node may have answered it, or not. */
  :: d_step { mayBind(needed) -> self.binds = needed; self.answered = bit(me); bind(me, self.binds) }
  :: d_step { mayBind(needed | bit(3)) -> self.binds = needed | bit(3); self.answered = bit(me); bind(me, self.binds) }
  /* Once the other has gone on, only one disk of three may be old. */
  :: d_step { self.unconfirmed && (self.binds && self.answered == self.binds || !n[1 - me].unconfirmed) -> self.unconfirmed = false; endRound(me) }
#ifdef EXPIRY
  :: d_step { self.heeded -> self.heeded = 0 }
#endif

  :: d_step { leader != NONE && confirms != NONE && hears(me, leader) && heeds(leader, me) ->
       /* The leader's answer ends a binding, whatever it says. */
       if :: has(confirms, self.view) -> self.heeded = 0 :: else fi;
       told = confirms; learn(me);
       if
       :: has(self.view, confirms) -> self.confirmed = true; assert(!knewBetter || has(self.view, LATE))
       :: else
       fi }

  /* This is agent.judgeFork, with every rival heard. */
  :: d_step { self.confirmed ->
       rivals = 0; led = 0;
       for (k : 0 .. N - 1) { rivals = rivals | forked(self.view, n[k].view) << k; led = led | (in(k, rivals) && n[k].confirmed) << k }
       ours = (awaited | has(self.view, LATE) << NEWCOMER | bit(me)) & ~rivals;
#ifndef BY_OUTCOME
       assert(!(rivals & awaited));          /* the cluster is split */
#endif
#ifdef NO_COUNT
       assert(!rivals || has(self.view, LATE))
#else
       assert(count(led) <= count(ours))     /* a write undone by giving way */
#endif
     }
  od
}

init {
  byte i;
  atomic {
    history[OLD] = bit(OLD); history[LATE] = bit(OLD) | bit(LATE);
    n[0].unconfirmed = true; n[1].unconfirmed = true;
    if :: awaited = 7 :: awaited = 15 fi;
    if :: n[2].view = LATE :: skip fi;
    if :: n[3].view = LATE :: skip fi;
    n[NEWCOMER].view = LATE;
    knewBetter = n[2].view == LATE || in(3, awaited) && n[3].view == LATE;
    for (i : 0 .. N - 1) { run node(i) }
  }
}
