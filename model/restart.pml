/*
 * The restart rule (internal/replication/rejoin), on top of a small Raft with N fixed voters. demotion.pml has it beside an absent voter.
 *
 * A leader adds one entry per term, so a log is a set of terms, one bit each, and the greater
 * number is the more up-to-date log. Votes and acknowledgements may be counted long after they
 * were given. A process that takes no steps is down, hung or cut off.
 *
 * Replica 0's disk is copied at any moment, and at any later one process TWIN starts from the copy.
 * Process 0 goes on beside it, and so also stands for its own delayed messages. Besides, any process
 * may lose what it has not synced, and then resume (a marker vouches for it) or recover (a reboot).
 *
 * -DRESUMES lets a process that is catching up restart once under its marker. It asks again, but may go on by its stored target
 * instead of the missing answers. The code does that only for a current disk, and here any may.
 * -DTAILS lets any process but a leader take the entries by which another's log goes on from its own, whatever its term (package mend).
 * -DREADS adds a read, -DFORGETS lets an empty twin drop its vector, and -DLED skips the election of term 1.
 * Each -DNO_* removes one rule, and must fail.
 */
#ifndef N
#define N 3
#endif
#ifndef TERMS
#define TERMS 2
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS 3
#endif
#ifndef VOUCHED
#define VOUCHED 0
#endif
#ifndef REBOOTS
#define REBOOTS 0
#endif
#ifndef NUMBERS
#define NUMBERS (1 + REBOOTS)   /* the highest number of an incarnation */
#endif

#define TWIN       N
#define NOBODY     255
#define id(p)      ((p) % N)
#define bit(i)     (1 << (i))
#define max(a, b)  ((a) > (b) -> (a) : (b))
#define count(s)   (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define majority(s) (2 * count(s) > N)

/* A crash vector has four bits for each replica: a number, and below it a nonce that tells the twins apart. */
#define latest(v, i)   ((v) >> 4 * (i) & 15)
#define with(v, i, x)  ((v) & ~(15 << 4 * (i)) | (x) << 4 * (i))
#define number(v, i)   (latest(v, i) / 2)

mtype = { follower, candidate, leader, off, recovering, catchingUp, normal, superseded }

typedef Disk { byte term; byte vote = NOBODY; byte log; int vector }
typedef Process {
  byte term; byte vote = NOBODY; byte log; int vector;
  Disk disk;
  mtype role = follower;
  byte backers;     /* the replicas that voted for a candidate, or that hold a leader's entry */
  mtype phase = off;
  byte answered; byte reportedTerm[N]; byte reportedLog[N];
  bool holds; byte floor   /* an earlier run's target, and whether it may stand in for answers */
}

Process n[N + 1];
bool twinsNonce;   /* is the greater */
bool over;         /* ends the search */
byte campaigns, vouched, reboots;
bool resumed;
byte led;          /* the terms that have had a leader */
byte committed;    /* the entries acknowledged to clients */
byte began[TERMS + 1];   /* the log with which each term's leader began */

/* One read, at a leader that lacks something committed before the read began. It must never be answered. */
byte reader = NOBODY, readTerm;
byte confirmed;    /* who has answered the leader's own ReadIndex round */
byte toldCaller;   /* who has answered the caller's, each with this vector: */
int  callersVector;

hidden byte k, fenced, round, p, q;
hidden int  merged;

#define inRaft(p)   (n[p].phase == catchingUp || n[p].phase == normal)
#define running(p)  (inRaft(p) || n[p].phase == recovering)
#define peers(p, q) (id(p) != id(q))
#ifdef NO_FENCE
#define heeds(p, q) (peers(p, q) && inRaft(p) && inRaft(q))
#else
#define heeds(p, q) (peers(p, q) && inRaft(p) && inRaft(q) && n[p].vector == n[q].vector)
#endif
#define termSynced(p) (n[p].disk.term == n[p].term)
#define logSynced(p)  (n[p].disk.log == n[p].log)

/* Of five, no answer is ever replaced or dropped, so all share one place. */
#define highest(values) max(max(values[0], values[1]), values[2])
#define target(p)       max(highest(n[p].reportedLog), n[p].floor)

#ifdef NO_ENOUGH_ANSWERS
#define ANSWERS (N / 2)
#else
#define ANSWERS (N / 2 + 1)
#endif
#ifdef NO_TARGET_ON_VOTES
#define deserves(p, l) (l >= n[p].log)
#else
#define deserves(p, l) (l >= n[p].log && l >= target(p))
#endif
#ifdef NO_TARGET_ON_CAMPAIGNS
#define mayCampaign(p) inRaft(p)
#else
#define mayCampaign(p) (n[p].phase == normal)
#endif
#ifdef NO_SYNC_BEFORE_ASKING
#define asksForVotes(p) (n[p].role == candidate)
#else
#define asksForVotes(p) (n[p].role == candidate && termSynced(p))
#endif
#ifdef NO_ANSWER_WHILE_RECOVERING
#define answers(p) inRaft(p)
#else
#define answers(p) running(p)
#endif
#if N == 3 && !defined(NO_FRESH_ANSWERS)
#define asks(p, q) (peers(p, q) && (n[p].phase == recovering || n[p].phase == catchingUp))
#else
#define asks(p, q) (peers(p, q) && n[p].phase == recovering && !(n[p].answered & bit(id(q))))
#endif
#ifdef NO_VECTOR_FOR_CALLERS
#define agrees(p) true
#else
#define agrees(p) (toldCaller == 0 || n[p].vector == callersVector)
#endif

inline sync(s) { n[s].disk.term = n[s].term; n[s].disk.vote = n[s].vote; n[s].disk.log = n[s].log; n[s].disk.vector = n[s].vector }

/* Without crashes, what is unsynced could only multiply the states. */
inline syncSoon(s) { if :: VOUCHED + REBOOTS == vouched + reboots -> sync(s) :: else fi }

inline follow(f, newTerm) {
  if :: newTerm > n[f].term -> n[f].term = newTerm; n[f].vote = NOBODY :: else fi;
  n[f].role = follower; n[f].backers = 0;
  if :: f == reader -> confirmed = 0 :: else fi
}

/* Whom a vote went to matters only if that candidate can forget having asked. */
inline castVote(v, forWhom) { n[v].vote = (VOUCHED > 0 -> forWhom : id(v)) }

inline dropAnswer(d, whose) {
  n[d].answered = n[d].answered & ~bit(whose); n[d].reportedTerm[whose] = 0; n[d].reportedLog[whose] = 0
}
inline dropAnswers(d) { for (k : 0 .. N - 1) { dropAnswer(d, k) }; skip }

inline dropTarget(d) { n[d].holds = false; n[d].floor = 0 }

inline outbid(o) {
  dropTarget(o);
  n[o].vector = with(n[o].vector, id(o), 2 * number(n[o].vector, id(o)) + 2 + ((o == TWIN) == twinsNonce));
  dropAnswers(o)
}

inline recover(r) {
#ifdef NO_RECOVERY
  n[r].phase = normal
#else
  n[r].phase = recovering; outbid(r); sync(r)
#endif
}

inline advanceBy(a, stored) {
  if
  :: n[a].phase == recovering && (stored || count(n[a].answered) >= ANSWERS) ->
     n[a].holds = false;
     if :: count(n[a].answered) >= ANSWERS -> n[a].floor = 0 :: else fi;
#ifndef NO_HIGHEST_TERM
     k = highest(n[a].reportedTerm); follow(a, k);
#endif
#ifndef NO_ABSTAINING
     if :: n[a].vote == NOBODY -> n[a].vote = id(a) :: else fi;
#endif
     for (k : 0 .. N - 1) { n[a].reportedTerm[k] = 0 }
     n[a].phase = catchingUp; sync(a)
  :: else
  fi;
  if :: n[a].phase == catchingUp && n[a].log >= target(a) -> n[a].phase = normal; dropAnswers(a); dropTarget(a) :: else fi
}

inline advance(b) { advanceBy(b, false) }

/* This is State.Merge and replica.vectorChanged. */
inline merge(m, theirs) {
  fenced = 0; merged = n[m].vector;
  for (k : 0 .. N - 1) {
    if
    :: latest(theirs, k) > latest(merged, k) ->
       merged = with(merged, k, latest(theirs, k)); fenced = fenced | bit(k);
       if :: n[m].phase == recovering -> dropAnswer(m, k) :: else fi
    :: else
    fi
  }
  n[m].vector = merged;
  if
  :: (fenced & bit(id(m))) && n[m].phase == recovering ->
#ifndef NO_OUTBIDDING
     outbid(m);
#endif
     sync(m)
#ifndef NO_SUPERSEDING
  :: (fenced & bit(id(m))) && inRaft(m) -> follow(m, 0); dropAnswers(m); n[m].phase = superseded; sync(m)
#endif
#ifndef NO_FORGETTING_VOTES
  :: fenced && !(fenced & bit(id(m))) && n[m].role == candidate -> follow(m, n[m].term + 1)
#endif
#ifndef NO_FORGETTING_ACKS
  :: (fenced & n[m].backers) && !(fenced & bit(id(m))) && n[m].role == leader && !(committed & bit(n[m].term)) ->
     follow(m, n[m].term + 1)
#endif
  :: else
  fi;
#ifndef NO_FORGETTING_ROUNDS
  if :: m == reader -> confirmed = confirmed & ~fenced :: else fi;
#endif
  skip
}

inline ask(asker, other) {
  merge(other, n[asker].vector);
#ifdef NO_SYNC_BEFORE_ANSWERING
  syncSoon(other);
#else
  sync(other);
#endif
  merge(asker, n[other].vector);
  if
  :: !running(other) || (fenced & bit(id(asker))) || n[asker].vector != n[other].vector
  :: else ->
     if
     :: N > 3 ->
        n[asker].reportedLog[0] = max(n[asker].reportedLog[0], n[other].log);
        n[asker].reportedTerm[0] = max(n[asker].reportedTerm[0], n[other].term)
     :: N == 3 && (!(n[asker].answered & bit(id(other))) || n[other].log < n[asker].reportedLog[id(other)]) ->
        /* Each answer is enough by itself, so the lowest is kept. */
        n[asker].reportedLog[id(other)] = n[other].log;
        n[asker].reportedTerm[id(other)] = (n[asker].phase == recovering -> n[other].term : 0)
     :: else
     fi;
     n[asker].answered = n[asker].answered | bit(id(other));
     advance(asker);
#if defined(RESUMES) && !defined(NO_LOST_TARGET)
     if
     :: n[asker].phase == catchingUp && count(n[asker].answered) == N - 1 && highest(n[asker].reportedLog) < n[asker].floor ->
        follow(asker, 0); recover(asker)
     :: else
     fi;
#endif
     skip
  fi;
  syncSoon(asker)
}

inline crash(c) {
  follow(c, 0); dropAnswers(c);
  n[c].term = n[c].disk.term; n[c].vote = n[c].disk.vote; n[c].log = n[c].disk.log; n[c].vector = n[c].disk.vector
}

#define self n[me]
bool forgot;
#define withinScope(p) (n[p].phase != recovering || number(n[p].vector, id(p)) <= NUMBERS)
#define backing(own)   (self.backers | (own -> bit(id(me)) : 0))

#define lastTerm(l) (l >= 8 -> 3 : (l >= 4 -> 2 : l / 2))
#ifdef NO_CONTINUATION
#define goesOn(l, from) (l != from)
#else
#define goesOn(l, from) (l > from && l % bit(lastTerm(from) + 1) == from)
#endif

inline meet(j) {
  if
  :: d_step { asksForVotes(j) && heeds(me, j) && deserves(me, n[j].log) &&
       (n[j].term > self.term || n[j].term == self.term && (self.vote == NOBODY || self.vote == id(j))) ->
       follow(me, n[j].term); castVote(me, id(j)); sync(me); n[j].backers = n[j].backers | bit(id(me)) }
  :: d_step { n[j].role == leader && heeds(me, j) && n[j].term >= self.term ->
       if
       :: !(n[j].backers & bit(id(me))) ->
          follow(me, n[j].term); self.log = n[j].log; n[j].backers = n[j].backers | bit(id(me)); advance(me)
       :: (n[j].backers & bit(id(me))) && self.log != n[j].log ->
          /* A heartbeat that takes a lost entry for granted. */
#ifdef NO_MATCH_CHECK
          assert(!(committed & bit(n[j].term)));
#endif
          follow(me, n[j].term + 1)
       :: else
       fi;
       sync(me) }
  :: d_step { asks(me, j) && answers(j) && withinScope(me) -> ask(me, j) }
  :: d_step { peers(me, j) && running(me) && (N == 3 || me != 0) && n[j].phase != off && withinScope(j) && self.vector != n[j].vector ->
       merge(me, n[j].vector); syncSoon(me) }
#ifdef TAILS
  :: d_step { peers(me, j) && running(me) && running(j) && self.role != leader && self.vector == n[j].vector && goesOn(n[j].log, self.log) ->
       follow(me, lastTerm(n[j].log)); self.log = n[j].log; sync(me); advance(me) }
#endif
  fi
}

/* The sound replicas are alike, so of five the first campaign is 0's or 1's, and only 2 joins in. */
#define stands(p) (N == 3 || id(p) < 2 || p == 2 && campaigns > 0)

proctype process(byte me) provided (!over) {
  do
  :: d_step { mayCampaign(me) && stands(me) && self.role != leader && self.term < TERMS && campaigns < CAMPAIGNS ->
       campaigns++; follow(me, self.term + 1); self.role = candidate; self.vote = id(me); syncSoon(me) }
  /* As in the library, a candidate's own vote counts once it is synced, and the others' may be enough without it. */
  :: d_step { self.role == candidate && majority(backing(termSynced(me))) ->
       assert(!(led & bit(self.term)));                               /* two leaderships in a term */
       assert((committed & (bit(self.term) - 1) & ~self.log) == 0);   /* a lost write */
       led = led | bit(self.term); began[self.term] = self.log;
       self.role = leader; self.backers = 0; self.log = self.log | bit(self.term); syncSoon(me) }
  /* Likewise for a leader's own entry. The code waits for that sync, but only for the sake of reads' latency. */
  :: d_step { self.role == leader && !(committed & bit(self.term)) && majority(backing(logSynced(me))) ->
       committed = committed | bit(self.term);
       for (k : self.term + 1 .. TERMS) { assert(!(led & bit(k)) || (began[k] & bit(self.term))) }; skip }
  :: d_step { running(me) -> sync(me) }
  :: meet((me + 1) % (N + 1))
  :: meet((me + 2) % (N + 1))
  :: meet((me + 3) % (N + 1))
#if N == 5
  :: meet((me + 4) % (N + 1))
  :: meet((me + 5) % (N + 1))
#endif
  :: d_step { self.phase == normal && vouched < VOUCHED -> vouched++; crash(me) }
  :: d_step { self.phase != off && reboots < REBOOTS -> reboots++; crash(me); recover(me) }
#ifdef FORGETS
  /* An old disk that holds nothing, and is still recovering, drops the vector that it took from a stale one (lineage.go). It has answered others meanwhile. */
  :: d_step { me == TWIN && self.log == 0 && self.phase == recovering && !forgot -> forgot = true; self.vector = 0; recover(me) }
#endif
#ifdef RESUMES
  :: d_step { self.phase == catchingUp && !resumed ->
       resumed = true; round = target(me); crash(me); recover(me); self.holds = true;
#ifndef NO_KEPT_TARGET
       self.floor = round;
#endif
       skip }
  :: d_step { self.phase == recovering && self.holds -> advanceBy(me, true) }
#endif

#ifdef READS
  :: d_step { reader == NOBODY && self.role == leader && (committed & bit(self.term)) && committed >= bit(self.term + 1) ->
       reader = me; readTerm = self.term }
  :: d_step { reader != NOBODY && !toldCaller && n[reader].role == leader && n[reader].term == readTerm && heeds(me, reader) && self.term <= readTerm ->
       confirmed = confirmed | bit(id(me));
       assert(!majority(confirmed | bit(id(reader)))) }
  :: d_step { reader != NOBODY && !confirmed && inRaft(me) && self.term <= readTerm && agrees(me) && (me == reader -> self.role == leader : peers(me, reader)) ->
       toldCaller = toldCaller | bit(id(me)); callersVector = self.vector;
       assert(!(majority(toldCaller) && (toldCaller & bit(id(reader))))) }
#endif
  od
}

proctype oldDisk() provided (!over) {
#if N == 3   /* Of five it is the first disk, which has forgotten most. */
  d_step { n[TWIN].disk.term = n[0].disk.term; n[TWIN].disk.vote = n[0].disk.vote; n[TWIN].disk.log = n[0].disk.log; n[TWIN].disk.vector = n[0].disk.vector }
#endif
  d_step { crash(TWIN); recover(TWIN) }
}

#if N == 3
/* From any state: once one twin is off, a superseded one has restarted and all have asked again, somebody can win an election. */
#define live(i)   (i == 0 && n[0].phase == off -> TWIN : i)
#define wins(p, q) (mayCampaign(p) && heeds(q, p) && deserves(q, n[p].log))
#define canWin(i) (wins(live(i), live((i + 1) % N)) || wins(live(i), live((i + 2) % N)))

inline settle(gone) {
  n[gone].phase = off;
  for (round : 0 .. 4 * N * N - 1) {
    p = live(round % N); q = live(round / N % N);
    if
    :: n[p].phase == superseded -> recover(p)
    :: asks(p, q) && answers(q) -> ask(p, q)
    :: else -> if :: running(p) -> merge(p, n[q].vector) :: else fi
    fi
  }
  assert(canWin(0) || canWin(1) || canWin(2));
  over = true
}

proctype allBack() {
  if
  :: d_step { settle(TWIN) }
  :: d_step { n[TWIN].phase != off -> settle(0) }
  fi
}
#endif

init {
  byte i;
  atomic {
    for (i : 0 .. N - 1) { n[i].phase = normal; run process(i) }
    run process(TWIN); run oldDisk();
#if N == 3
    run allBack();
#endif
#ifdef LED
    select(i : 0 .. 1);
    d_step {
      for (k : 0 .. N - 1) { n[k].term = 1; n[k].vote = k }
      n[i].role = leader; n[i].log = bit(1); led = bit(1); campaigns = 1;
      for (k : 0 .. N - 1) { sync(k) }
      skip
    }
#endif
    if :: REBOOTS > 0 -> twinsNonce = true :: skip fi
  }
}
