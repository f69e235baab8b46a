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
 * -DPLEDGES lets a pledge stand in for an answer. Each -DNO_* removes one rule, and must fail.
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
  byte grants[2];                /* the terms in which another node voted for this one; see ballot */
  bool match[N];                 /* whom a leader believes to hold its entry */
  mtype gate = whole;            /* gated: takes no part; behind: does, but is below its floor */
  bool answered[N]; byte reported[N]; byte highest
}
typedef Message { mtype role; byte from; byte term; byte log }
typedef Disk    { byte term; bool voted; byte log }
typedef Pledge  { bool made; byte term; byte log }

Node    n[N];
Message late;        /* from a run that has ended */
Disk    copy;
bool    over;        /* ends the search */
byte    restarts;
byte    led;         /* the terms that have had a leader */
byte    committed;   /* the entries acknowledged to clients; each stands for all before it */

/*
 * Only node 0 pledges. The others' disks are sound, so their pledges can only lose messages and
 * open gates sooner, and with -DPLEDGES they have no gate at all. These go by holder, 1 or 2.
 */
bool   bound[N];       /* node 0 ignores the third node for this holder's sake */
Pledge sent[N];        /* on its way under the holder's present ticket; it may arrive any number of times */
Pledge held[N];
bool   confirmed[N];   /* a confirmation is on its way, of a release asked for since the last pledge */
bool   unread[N];      /* by follower: its acknowledgement was sent while node 0 ignored it */

#define third(j) (N - (j))
#ifdef NO_IGNORING_LEADERS
#define heedsLeader(i, j) true
#else
#define heedsLeader(i, j) (i != 0 || !bound[third(j)])
#endif
#ifdef NO_IGNORING_VOTERS
#define heedsVoter(i, j) true
#else
#define heedsVoter(i, j) (i != 0 || !bound[third(j)])
#endif
#ifdef NO_IGNORING_CANDIDATES
#define heedsCandidate(i, j) true
#else
#define heedsCandidate(i, j) (i != 0 || !bound[third(j)])
#endif
/* Who voted matters only to a node that may ignore one voter. */
#ifdef PLEDGES
#define ballot(i, j) n[i].grants[i == 0 && j == 2]
#else
#define ballot(i, j) n[i].grants[0]
#endif
#define elects(i, j) ((ballot(i, j) & entry(n[i].term)) && heedsVoter(i, j))
#define backs(i, j)  (n[i].match[j] && (i != 0 || !unread[j] || heedsVoter(i, j)))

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

inline dropGrants(g, terms) { n[g].grants[0] = n[g].grants[0] & ~(terms); n[g].grants[1] = n[g].grants[1] & ~(terms) }

inline follow(f, newTerm) {
  if :: newTerm > n[f].term -> n[f].term = newTerm; n[f].voted = false :: else fi;
  dropGrants(f, entry(n[f].term) - 1);
  if :: f == 0 -> unread[1] = false; unread[2] = false :: else fi;
  n[f].role = follower; n[f].unsynced = false; n[f].match[next(f)] = false; n[f].match[prev(f)] = false
}

#define mayVote(i, t, l) (open(i) && (t > n[i].term || t == n[i].term && !n[i].voted) && deserves(i, l))
inline vote(voter, forWhom, inTerm) {
  follow(voter, inTerm); n[voter].voted = true; ballot(forWhom, voter) = ballot(forWhom, voter) | entry(inTerm)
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

inline take(asker, whose, itsTerm, itsLog) {
  /* Each answer is enough by itself, so the lowest is kept. */
  if :: !n[asker].answered[whose] || itsLog < n[asker].reported[whose] -> n[asker].reported[whose] = itsLog :: else fi;
  n[asker].answered[whose] = true;
  if :: !open(asker) -> n[asker].highest = max(n[asker].highest, itsTerm) :: else fi
}

inline drop(p) { p.made = false; p.term = 0; p.log = 0 }

inline hear(i, j) {
  take(i, j, n[j].term, n[j].log);
#ifndef NO_VOID_ON_QUERY
  if :: i == 0 -> drop(sent[j]) :: else fi;
#endif
  if
  :: i == 0 && held[j].made ->
     take(0, third(j), held[j].term, held[j].log);
#ifndef NO_INHERITANCE
     bound[j] = true
#endif
  :: else
  fi;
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
  if
  :: n[i].role != follower -> late.role = n[i].role; late.from = i; late.term = n[i].term; late.log = n[i].log
  :: else
  fi;
  n[i].log = synced(i);
  if :: n[i].unsynced && n[i].role == candidate -> n[i].term-- :: else fi;
  follow(i, 0);
#ifdef NO_RUN_IN_QUERY
  n[i].answered[next(i)] = true;   /* an answer from the cluster's first days arrives */
#else
  forgetAnswers(i);
#endif
  if
  :: i == 0 -> bound[1] = false; bound[2] = false; confirmed[1] = false; confirmed[2] = false
  :: else -> drop(held[i]); drop(sent[i])
  fi;
#if defined(PLEDGES)
  if :: i == 0 -> n[i].gate = gated :: else fi
#elif !defined(NO_GATE)
  n[i].gate = gated
#endif
}

/*
 * Pledges. Nobody needs to be down: that only decides when they are worth making. A ticket is
 * never used twice, so one that is void acts as if its pledge were lost, and a holder always has one.
 */
#ifdef PLEDGES
#ifdef NO_WHOLE_TO_PLEDGE
#define fitToPledge open(0)
#else
#define fitToPledge (n[0].gate == whole)
#endif
#ifdef NO_SINGLE_PLEDGE
#define mayPledge(j) fitToPledge
#else
#define mayPledge(j) (fitToPledge && !bound[third(j)])
#endif

inline pledge(j) {
  bound[j] = true;
#ifndef NO_FRESH_CONFIRMATION
  confirmed[j] = false
#endif
}

active [2] proctype holder() provided (!over) {
  byte me = 1 + _pid % 2;
  do
  :: d_step { mayPledge(me) -> pledge(me) }   /* It is lost, or overtaken by the one before. */
  :: d_step { mayPledge(me) -> pledge(me); sent[me].made = true;
#ifndef NO_PLEDGED_TERM
       sent[me].term = n[0].term;
#endif
#ifndef NO_PLEDGED_FLOOR
       sent[me].log = n[0].log
#endif
     }
  :: d_step { sent[me].made -> held[me].made = true; held[me].term = sent[me].term; held[me].log = sent[me].log }
  :: d_step { bound[me] && open(0) && n[third(me)].term > n[0].term -> follow(0, n[third(me)].term) }   /* but terms are news */
  :: d_step { drop(held[me]) }                /* An old release arrives. */
  :: d_step { drop(sent[me]) }                /* An old query arrives. */
  :: d_step { bound[me] -> drop(held[me]); confirmed[me] = true;
#ifndef NO_VOID_ON_RELEASE
       drop(sent[me])
#endif
     }
#ifdef NO_CONFIRMATION
  :: d_step { bound[me] = false }
#endif
  :: d_step { confirmed[me] -> bound[me] = false; confirmed[me] = false }
  od
}
#endif

inline meet(j) {
  d_step {
    if
    :: n[j].role == candidate && heedsCandidate(me, j) && mayVote(me, n[j].term, n[j].log) -> vote(me, j, n[j].term)
    :: n[j].role == leader && heedsLeader(me, j) && mayAppend(me, n[j].term) && !n[j].match[me] ->
       append(me, n[j].term, n[j].log); n[j].match[me] = true;
       if :: j == 0 -> unread[me] = bound[third(me)] :: else fi
    :: n[j].role == leader && heedsLeader(me, j) && mayAppend(me, n[j].term) && n[j].match[me] && n[me].log != n[j].log ->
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
  :: d_step { self.role == candidate && !self.unsynced && (elects(me, next(me)) || elects(me, prev(me))) ->
       assert(!(led & entry(self.term)));                                  /* two leaders */
       assert((committed & (entry(self.term) - 1) & ~self.log) == 0);      /* a lost write */
       led = led | entry(self.term); dropGrants(me, entry(self.term));
       self.role = leader; self.log = self.log | entry(self.term); self.unsynced = true }
  :: d_step { self.unsynced -> self.unsynced = false }
  :: d_step { (self.role == leader && (!self.unsynced && (backs(me, next(me)) || backs(me, prev(me)))
#ifdef NO_LEADER_SYNC
       || self.match[next(me)] && self.match[prev(me)]
#endif
       )) -> committed = committed | entry(self.term);
       assert(self.term >= n[next(me)].term || n[next(me)].role != leader || (n[next(me)].log & entry(self.term)));
       assert(self.term >= n[prev(me)].term || n[prev(me)].role != leader || (n[prev(me)].log & entry(self.term))) }
  :: meet(next(me))
  :: meet(prev(me))
  :: d_step { late.role == candidate && late.from != me && heedsCandidate(me, late.from) && mayVote(me, late.term, late.log) ->
       vote(me, late.from, late.term) }
  :: d_step { late.role == leader && late.from != me && heedsLeader(me, late.from) && mayAppend(me, late.term) ->
       append(me, late.term, late.log) }
  :: d_step { asks(me, next(me)) && answers(next(me)) -> hear(me, next(me)) }
  :: d_step { asks(me, prev(me)) && answers(prev(me)) -> hear(me, prev(me)) }
  :: d_step { restarts < RESTARTS -> restarts++; restart(me) }
  od
}

active proctype oldDisk() provided (!over) {
  d_step { copy.term = n[0].term; copy.voted = n[0].voted; copy.log = synced(0) }
  d_step {
    restart(0); n[0].term = copy.term; n[0].voted = copy.voted; n[0].log = copy.log;
    copy.term = 0; copy.voted = false; copy.log = 0
  }
}

/* From any state: once all are back, are released and have asked again, somebody can win an election. */
#define canWin(i) (mayCampaign(i) && (open(next(i)) && deserves(next(i), n[i].log) || open(prev(i)) && deserves(prev(i), n[i].log)))

active proctype allBack() {
  byte k, peer;
  d_step {
    drop(held[1]); drop(held[2]); bound[1] = false; bound[2] = false;
    for (k : 0 .. 2 * N - 1) {
      peer = (k < N -> next(k) : prev(k));
      if :: asks(k % N, peer) && answers(peer) -> hear(k % N, peer) :: else fi
    }
    assert(canWin(0) || canWin(1) || canWin(2));
    over = true
  }
}
