/*
 * The restart gate (docs/design.md, section 2), on top of a small Raft with three fixed voters.
 *
 * A leader adds one entry per term, so a log is a set of terms, one bit each, and the greater
 * number is the more up-to-date log. A leader sends its entry while it is still writing it.
 * Votes and acknowledgements may be counted long after they were given, and a node that
 * restarts leaves its last message in the network.
 *
 * Node 0's disk goes back once, to any earlier state. Any node may restart with a sound disk,
 * and passes the same gate, since it cannot tell. A node that takes no steps is down or cut off.
 *
 * -DWITNESS adds the second way through the gate. Each -DNO_* removes one rule, and must fail.
 */
#ifndef TERMS
#define TERMS 2
#endif
#ifndef RESTARTS
#define RESTARTS 2   /* besides the one that brings the old disk */
#endif
#define N 3
#define entry(t)  (1 << t)
#define max(a, b) (a > b -> a : b)
#define next(i)   (((i) + 1) % N)
#define prev(i)   (((i) + 2) % N)

mtype = { follower, candidate, leader, gated, behind, whole }

typedef Node {
  byte term; bool voted; byte log;
  bool unsynced;                 /* a leader's own entry, or a candidate's term */
  mtype role = follower;
  byte grants;                   /* the terms in which another node voted for this one */
  bool match[N];                 /* whom a leader believes to hold its entry */
  mtype gate = whole;            /* gated: takes no part; behind: does, but is below its floor */
  bool answered[N]; byte reported[N]; byte highest
}
typedef Message { mtype role; byte from; byte term; byte log }
typedef Disk    { byte term; bool voted; byte log; bool wasWhole }

Node    n[N];
Message late;        /* from a run that has ended */
Disk    copy;
bool    over;        /* ends the search */
byte    restarts;
byte    led;         /* the terms that have had a leader */
byte    committed;   /* the entries acknowledged to clients; each stands for all before it */

#define open(i)   (n[i].gate != gated)
#define floor(i)  max(n[i].reported[next(i)], n[i].reported[prev(i)])
#define synced(i) (n[i].unsynced && n[i].role == leader -> n[i].log - entry(n[i].term) : n[i].log)

#ifdef NO_FLOOR_ON_VOTES
#define deserves(i, l) (l >= n[i].log)
#else
#define deserves(i, l) (l >= n[i].log && l >= floor(i))
#endif
#ifdef NO_FLOOR_ON_CAMPAIGNS
#define mayCampaign(i) open(i)
#else
#define mayCampaign(i) (n[i].gate == whole)
#endif
#ifdef NO_ANSWER_WHILE_GATED
#define answers(i) open(i)
#else
#define answers(i) true
#endif
#ifdef NO_FRESH_ANSWERS
#define asks(i, j) (!open(i) && !n[i].answered[j])
#else
#define asks(i, j) (n[i].gate != whole)
#endif
#ifdef NO_ALL_ANSWERS
#define heardEnough(i) (n[i].answered[next(i)] || n[i].answered[prev(i)])
#else
#define heardEnough(i) (n[i].answered[next(i)] && n[i].answered[prev(i)])
#endif

/* Raft. */

inline follow(f, newTerm) {
  if :: newTerm > n[f].term -> n[f].term = newTerm; n[f].voted = false :: else fi;
  n[f].grants = n[f].grants & ~(entry(n[f].term) - 1);
  n[f].role = follower; n[f].unsynced = false; n[f].match[next(f)] = false; n[f].match[prev(f)] = false
}

#define mayVote(i, t, l) (open(i) && (t > n[i].term || t == n[i].term && !n[i].voted) && deserves(i, l))
inline vote(voter, forWhom, inTerm) {
  follow(voter, inTerm); n[voter].voted = true; n[forWhom].grants = n[forWhom].grants | entry(inTerm)
}

#define mayAppend(i, t) (open(i) && t >= n[i].term)
inline append(to, inTerm, newLog) { follow(to, inTerm); n[to].log = newLog; checkFloor(to) }

/* The gate. */

inline forgetAnswers(i) {
  n[i].answered[next(i)] = false; n[i].reported[next(i)] = 0;
  n[i].answered[prev(i)] = false; n[i].reported[prev(i)] = 0; n[i].highest = 0
}

inline checkFloor(i) {
  if :: n[i].gate == behind && n[i].log >= floor(i) -> n[i].gate = whole; forgetAnswers(i) :: else fi
}

inline hear(i, j) {
  /* Each answer is enough by itself, so the lowest is kept. */
  if :: !n[i].answered[j] || n[j].log < n[i].reported[j] -> n[i].reported[j] = n[j].log :: else fi;
  n[i].answered[j] = true;
  if :: !open(i) -> n[i].highest = max(n[i].highest, n[j].term) :: else fi;
  if
  :: !open(i) && heardEnough(i) ->
#ifndef NO_HIGHEST_TERM
     follow(i, n[i].highest);
#endif
#ifndef NO_ABSTAINING
     n[i].voted = true;
#endif
     n[i].gate = behind; n[i].highest = 0
  :: else
  fi;
  checkFloor(i)
}

inline restart(i) {
#ifndef WITNESS   /* fewer states */
  if
  :: n[i].role != follower -> late.role = n[i].role; late.from = i; late.term = n[i].term; late.log = n[i].log
  :: else
  fi;
#endif
  n[i].log = synced(i);
  if :: n[i].unsynced && n[i].role == candidate -> n[i].term-- :: else fi;
  follow(i, 0);
#ifdef NO_RUN_IN_QUERY
  n[i].answered[next(i)] = true;   /* an answer from the cluster's first days arrives */
#else
  forgetAnswers(i);
#endif
#ifndef NO_GATE
  n[i].gate = gated
#endif
}

/*
 * Witnesses, for node 0 alone: vouching for a sound disk can do no harm. What a peer last heard
 * is told apart only by which disks it fits: the present one, the copy, both or neither.
 */
#ifdef WITNESS
typedef Witness { bool unbroken; bool fitsDisk; bool fitsCopy; bool vouches; bool objects }
Witness w[N];
bool copyIsFresh;   /* the disk's generation and run are still the copy's */
bool wasWhole;      /* the disk says that the replica was whole in its last run */

/* The window: a running peer heard nothing after the copy, and no running peer knows better. */
#define fooled(j) (w[j].unbroken && w[j].fitsCopy)
#define inWindow  (fooled(1) && (fooled(2) || !w[2].unbroken) || fooled(2) && !w[1].unbroken)

inline beat(peer) { w[peer].unbroken = true; w[peer].fitsDisk = true; w[peer].fitsCopy = copyIsFresh }

inline interrupt(peer) {
  w[peer].unbroken = false;
#ifndef NO_UNBROKEN_WITNESS
  w[peer].fitsDisk = false; w[peer].fitsCopy = false
#endif
}

inline raiseGeneration() { copyIsFresh = false; w[1].fitsDisk = false; w[2].fitsDisk = false }

inline consult(fits1, fits2, noted) {
  w[1].vouches = fits1; w[1].objects = w[1].unbroken && !fits1;
  w[2].vouches = fits2; w[2].objects = w[2].unbroken && !fits2;
  wasWhole = noted; raiseGeneration()
}

active proctype witnesses() provided (!over) {
  do
  :: d_step { raiseGeneration() }
  :: d_step { beat(1) }
  :: d_step { beat(2) }
  :: d_step { (n[0].gate != whole && (w[1].vouches || w[2].vouches)
#ifndef NO_OBJECTIONS
       && !w[1].objects && !w[2].objects
#endif
#ifndef NO_WHOLE_NOTE
       && wasWhole
#endif
       ) -> n[0].gate = whole; forgetAnswers(0) }
  od
}
#endif

inline meet(j) {
  d_step {
    if
    :: n[j].role == candidate && mayVote(me, n[j].term, n[j].log) -> vote(me, j, n[j].term)
    :: n[j].role == leader && mayAppend(me, n[j].term) && !n[j].match[me] ->
       append(me, n[j].term, n[j].log); n[j].match[me] = true
    :: n[j].role == leader && mayAppend(me, n[j].term) && n[j].match[me] && n[me].log != n[j].log ->
       /* A heartbeat that takes a lost entry for granted. */
#ifdef NO_MATCH_CHECK
       assert(!(committed & entry(n[j].term)));
#endif
       follow(me, n[j].term + 1)
    fi
  }
}

active [N] proctype node() provided (!over) {
  byte me = _pid % N;
#define self n[me]
  do
  :: d_step { mayCampaign(me) && self.role != leader && self.term < TERMS ->
       follow(me, n[me].term + 1); self.role = candidate; self.voted = true;
#ifdef NO_SYNC_BEFORE_ASKING
       self.unsynced = true
#endif
     }
  :: d_step { self.role == candidate && !self.unsynced && (self.grants & entry(self.term)) ->
       assert(!(led & entry(self.term)));                                  /* two leaders */
       assert((committed & (entry(self.term) - 1) & ~self.log) == 0);      /* a lost write */
       led = led | entry(self.term); self.grants = self.grants & ~entry(self.term);
       self.role = leader; self.log = self.log | entry(self.term); self.unsynced = true }
  :: d_step { self.unsynced -> self.unsynced = false }
  :: d_step { (self.role == leader && (!self.unsynced && (self.match[next(me)] || self.match[prev(me)])
#ifdef NO_LEADER_SYNC
       || self.match[next(me)] && self.match[prev(me)]
#endif
       )) -> committed = committed | entry(self.term);
       assert(self.term >= n[next(me)].term || n[next(me)].role != leader || (n[next(me)].log & entry(self.term)));
       assert(self.term >= n[prev(me)].term || n[prev(me)].role != leader || (n[prev(me)].log & entry(self.term))) }
  :: meet(next(me))
  :: meet(prev(me))
  :: d_step { late.role == candidate && late.from != me && mayVote(me, late.term, late.log) -> vote(me, late.from, late.term) }
  :: d_step { late.role == leader && late.from != me && mayAppend(me, late.term) -> append(me, late.term, late.log) }
  :: d_step { asks(me, next(me)) && answers(next(me)) -> hear(me, next(me)) }
  :: d_step { asks(me, prev(me)) && answers(prev(me)) -> hear(me, prev(me)) }
  :: d_step { restarts < RESTARTS -> restarts++;
#ifdef WITNESS
       if :: me == 0 -> consult(w[1].fitsDisk, w[2].fitsDisk, self.gate == whole) :: else -> interrupt(me) fi;
#endif
       restart(me) }
  od
}

active proctype oldDisk() provided (!over) {
  d_step {
    copy.term = n[0].term; copy.voted = n[0].voted; copy.log = synced(0);
#ifdef WITNESS
    copy.wasWhole = n[0].gate == whole; copyIsFresh = true;
    w[1].fitsCopy = w[1].fitsDisk; w[2].fitsCopy = w[2].fitsDisk
#endif
  }
  d_step {
#if defined(WITNESS) && !defined(NO_WINDOW)
    !inWindow;
#endif
#ifdef WITNESS
    consult(w[1].fitsCopy, w[2].fitsCopy, copy.wasWhole); w[1].fitsCopy = false; w[2].fitsCopy = false;
#endif
    restart(0); n[0].term = copy.term; n[0].voted = copy.voted; n[0].log = copy.log;
    copy.term = 0; copy.voted = false; copy.log = 0; copy.wasWhole = false
  }
}

/* From any state: once all are back and have asked again, somebody can win an election. */
#define canWin(i) (mayCampaign(i) && (open(next(i)) && deserves(next(i), n[i].log) || open(prev(i)) && deserves(prev(i), n[i].log)))

#ifndef WITNESS   /* which only opens gates sooner */
active proctype allBack() {
  byte k, peer;
  d_step {
    for (k : 0 .. 2 * N - 1) {
      peer = (k < N -> next(k) : prev(k));
      if :: asks(k % N, peer) && answers(peer) -> hear(k % N, peer) :: else fi
    }
    assert(canWin(0) || canWin(1) || canWin(2));
    over = true
  }
}
#endif
