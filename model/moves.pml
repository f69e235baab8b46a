/*
 * The restart rule (internal/replication/rejoin) while a replica is moved.
 *
 * Of four replicas, NEW starts as a learner and is promoted, and then OUT is removed, or under -DCALLED_OFF NEW itself. A change of
 * the group counts from when it is applied, as in the library, and is followed by a seal. In between the group is joint: a majority is
 * one of the old voters and of the new. Under -DPLAIN it is any three of the four. At any moment one thing befalls the group:
 *
 *   by default    process TWIN starts from a copy of replica 0's disk, and process 0 goes on beside it.
 *                 The copy is its first disk, or under -DANY_COPY one from any time;
 *   -DGIVE_UP     an operator gives up any one replica, which goes on until it hears of that. All disks are sound.
 *
 * So a crash vector is one bit: whether a process has heard. Unsynced entries are left to restart.pml.
 *
 * A leader adds an entry only once its last is committed, and each kind once. So a log is a set
 * of entries, one bit each. Any founder leads term 1, and later terms only elect. Under -DSHORT the last seal is the last entry.
 *
 * Each -DNO_* removes one rule, and must fail.
 */
#ifndef CAMPAIGNS
#define CAMPAIGNS 1
#endif
#ifndef NEW
#define NEW 3
#endif
#ifndef OUT
#define OUT 1
#endif
#ifdef CALLED_OFF
#define GONE NEW
#else
#define GONE OUT
#endif
#define N         4
#define TWIN      N
#define NEW_ERA   3   /* the first term after a give-up */
#define id(p)     ((p) % N)
#define bit(i)    (1 << (i))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define count(s)  (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))

#define OPENING   0
#define PROMOTION 1
#define JOINED    2   /* the seal of the promotion */
#define REMOVAL   3
#define SEAL      4   /* Once it is committed, the catalog may drop GONE. */
#define WRITE     5
#define has(log, kind) (((log) & bit(kind)) != 0)

/* A stage is how many of the two changes have been applied. */
#define logged(log)        (has(log, PROMOTION) + has(log, REMOVAL))
#define voters(stage)      (stage == 0 -> 15 - bit(NEW) : (stage == 1 -> 15 : 15 - bit(GONE)))
#define votes(p, stage)    ((voters(stage) & bit(id(p))) != 0)
#define majorityOf(s, all) (2 * count((s) & (all)) > count(all))

mtype = { follower, candidate, leader, off, recovering, catchingUp, normal }

typedef Process {
  byte term = 1; bool voted = true; byte log; byte stage; bool heard;
  mtype role = follower; byte backers;
  mtype phase = normal;
  byte answered, highest, newest; byte reported[N];
  bool promoted;      /* its own log or some answer has that change unapplied */
  bool sealed;        /* it has applied JOINED */
  bool sawSeal;       /* some answer's sender had */
  bool removing;      /* some answer has the removal */
  bool knowsDropped   /* its catalog no longer lists GONE, which may still answer */
}

Process r[N + 1];
byte    lost;        /* the replica that was given up, as a set */
byte    committed;
byte    led, campaigns;
byte    later = 255; /* what all later leaders began with */

#define self        r[me]
#define inRaft(p)   (r[p].phase == catchingUp || r[p].phase == normal)
#define peers(p, q) (id(p) != id(q))
#ifdef NO_FENCE
#define heeds(p, q) (peers(p, q) && inRaft(p) && inRaft(q))
#else
#define heeds(p, q) (peers(p, q) && inRaft(p) && inRaft(q) && r[p].heard == r[q].heard)
#endif
#define counted(p)  (voters(r[p].stage) & ~(r[p].heard -> lost : 0))
#ifdef PLAIN
#define joint(p)    false
#else
#define joint(p)    (counted(p) == 15)
#endif
#ifdef NO_OLD_MAJORITY
#define ofBoth(s)   majorityOf(s, 15 - bit(OUT))
#else
#define ofBoth(s)   (majorityOf(s, voters(0)) && majorityOf(s, 15 - bit(OUT)))
#endif
#define backed(p)   (joint(p) -> ofBoth(r[p].backers) : majorityOf(r[p].backers, counted(p)))

/* This is State.voters. */
#define group max(self.newest, self.stage)
#define planned (voters(group) & lost -> 15 : 0)
#define asked ((self.knowsDropped -> voters(2) : voters(group) | bit(GONE) | planned | (self.promoted -> bit(NEW) : 0)) & ~lost & ~bit(id(me)))
#define target(j)    (asked & bit(j) -> self.reported[j] : 0)
#define reaches(log) (log >= target(0) && log >= target(1) && log >= target(2) && log >= target(3))
#ifdef NO_LEARNER_CHECK
#define neverVoted (id(me) == NEW && majorityOf(self.answered, voters(0)))
#else
#define neverVoted (id(me) == NEW && group == 0 && !self.promoted && majorityOf(self.answered, voters(0)))
#endif

/* Four voters can spare an answer. If they are joint, the two that stay are a majority, and cannot spare each other's. */
#define MOVERS  (bit(NEW) | bit(OUT))
#define missing (asked & ~self.answered)
#ifdef NO_SEALED_PROMOTION
#define isSealed true
#else
#define isSealed (self.sealed || self.sawSeal)
#endif
#ifdef NO_MOVER
#define hasMover true
#else
#define hasMover ((MOVERS & (missing | bit(id(me)))) != 0)
#endif
#define sparesMover (group == 1 && isSealed && !self.removing && !lost && count(missing) == 1 && hasMover && !self.knowsDropped)
#ifdef NO_ALL_ANSWERS_WHILE_JOINT
#define enough (count(asked & ~self.answered) <= (group == 1))
#else
#define enough ((asked & ~self.answered) == 0 || sparesMover)
#endif

#define majorityShrinks(p) (count(counted(p)) / 2 < count(voters(r[p].stage)) / 2)
#ifdef NO_RECOVERY_AFTER_GIVE_UP
#define mustRecover(p) false
#else
#define mustRecover(p) (majorityShrinks(p) || logged(r[p].log) > r[p].stage)
#endif

inline follow(f, newTerm) {
  if :: newTerm > r[f].term -> r[f].term = newTerm; r[f].voted = false :: else fi;
  r[f].role = follower; r[f].backers = 0
}

inline enterRaft(e, atLeast) {
  follow(e, atLeast);
  if :: lost -> follow(e, NEW_ERA) :: else fi;
  r[e].voted = true
}

inline recover(v) {
  follow(v, 0); r[v].phase = recovering;
  r[v].promoted = r[v].stage == 0 && has(r[v].log, PROMOTION)
}

inline advance() {
  if
  :: self.phase == recovering && (enough || neverVoted) ->
     enterRaft(me, self.highest); self.phase = catchingUp; self.highest = 0
  :: else
  fi;
  if
  :: self.phase == catchingUp && reaches(self.log) ->
     self.phase = normal; self.answered = 0; self.newest = 0; self.promoted = false; self.removing = false; self.sawSeal = false; self.knowsDropped = false;
     self.reported[0] = 0; self.reported[1] = 0; self.reported[2] = 0; self.reported[3] = 0
  :: else
  fi
}

/* This is replica.vectorChanged. */
inline hear(h) {
  if
  :: r[h].heard
  :: else ->
     r[h].heard = true;
     if
     :: (lost -> lost == bit(h) : h == 0) -> follow(h, 0); r[h].phase = off
     :: lost && lost != bit(h) -> if :: mustRecover(h) -> recover(h) :: else -> enterRaft(h, 0) fi
     :: !lost && h != 0 && (r[h].role == candidate || (r[h].backers & bit(0)) && (r[h].log & ~committed)) -> follow(h, r[h].term + 1)
     :: else
     fi
  fi
}

inline take(whose, itsTerm, itsLog, itsStage) {
  self.sawSeal = self.sawSeal || itsStage > 0 && r[whose].sealed;
  self.answered = self.answered | bit(id(whose)); self.highest = max(self.highest, itsTerm);
  self.reported[id(whose)] = (votes(whose, itsStage) -> itsLog : 0);
#ifndef NO_NEWEST_GROUP
  self.newest = max(self.newest, itsStage);
#endif
#ifndef NO_UNAPPLIED_PROMOTION
  self.promoted = self.promoted || itsStage == 0 && has(itsLog, PROMOTION);
#endif
#ifndef NO_UNAPPLIED_REMOVAL
  self.removing = self.removing || has(itsLog, REMOVAL);
#endif
  advance()
}

#define asks(j) (self.phase == recovering && peers(me, j) && r[j].phase != off && lost != bit(j) && !(self.answered & bit(id(j))))
#define unborn  (r[NEW].log == 0 && !r[NEW].heard)
#ifdef NO_ABSENCE_CHECK
#define mayBeAbsent true
#else
#define mayBeAbsent (group > 0 || self.promoted)
#endif
#ifdef NO_REPLAY_BEFORE_ANSWERING
#define answersInReplay(j) true
#else
#define answersInReplay(j) votes(j, 0)
#endif

inline meet(j) {
  if
  :: d_step { r[j].role == candidate && heeds(me, j) && (r[j].term > self.term || r[j].term == self.term && !self.voted) &&
       r[j].log >= self.log && reaches(r[j].log) ->
       follow(me, r[j].term); self.voted = true; r[j].backers = r[j].backers | bit(id(me)) }
  :: d_step { r[j].role == leader && heeds(me, j) && r[j].term >= self.term && (id(me) != GONE || r[j].stage < 2) ->
       follow(me, r[j].term); self.log = r[j].log; self.stage = max(self.stage, r[j].stage); self.sealed = self.sealed || r[j].sealed;
       r[j].backers = r[j].backers | bit(id(me)); advance() }
  :: d_step { asks(j) -> hear(j); take(j, r[j].term, r[j].log, r[j].stage) }
  /* It has just restarted, and has yet to apply the changes again. */
  :: d_step { asks(j) && r[j].stage > 0 && r[j].role == follower && answersInReplay(j) -> hear(j); take(j, r[j].term, r[j].log, 0) }
  /* NEW has yet to be made. Its node answers in its place, and records nothing. */
  :: d_step { asks(j) && j == NEW && unborn && mayBeAbsent -> take(NEW, 0, 0, 0) }
  fi
}

inline propose(kind) { self.log = self.log | bit(kind); self.backers = bit(id(me)) }

proctype process(byte me) {
#define idle (self.role == leader && (self.log & ~committed) == 0)
  do
  :: d_step { self.phase == normal && votes(me, self.stage) && self.role != leader && campaigns < CAMPAIGNS ->
       campaigns++; follow(me, self.term + 1); self.role = candidate; self.voted = true; self.backers = bit(id(me)) }
  :: d_step { self.role == candidate && backed(me) ->
       assert(!(led & bit(self.term)));        /* two leaders */
       assert((committed & ~self.log) == 0);   /* a lost write */
       led = led | bit(self.term); later = later & self.log; follow(me, 0) }
  :: d_step { self.role == leader && !idle && backed(me) ->
       assert((self.log & ~later) == 0);       /* a write that a later leader lacks */
       committed = committed | self.log; self.stage = logged(self.log); self.sealed = has(self.log, JOINED) }
  :: d_step { idle && self.stage == 0 && (self.backers & bit(NEW)) -> propose(PROMOTION) }
  :: d_step { idle && self.stage == 1 && !self.sealed -> propose(JOINED) }
  :: d_step { idle && self.stage == 1 && self.sealed && me != GONE -> propose(REMOVAL) }
  :: d_step { idle && self.stage == 2 && !has(self.log, SEAL) -> propose(SEAL) }
#ifndef SHORT
  :: d_step { idle && has(self.log, SEAL) && !has(self.log, WRITE) -> propose(WRITE) }
#endif
  :: meet((me + 1) % (N + 1))
  :: meet((me + 2) % (N + 1))
  :: meet((me + 3) % (N + 1))
  :: meet((me + 4) % (N + 1))
  :: d_step { me != TWIN && (lost || r[TWIN].heard) -> hear(me) }
  :: d_step { (self.phase == recovering || self.phase == catchingUp) && has(committed, SEAL) -> self.knowsDropped = true; advance() }
  od
}

init {
  byte i;
  atomic {
    r[TWIN].phase = off;
    select(i : 0 .. N - 1); votes(i, 0);
    r[i].role = leader; r[i].log = bit(OPENING); r[i].backers = bit(i); led = bit(1);
    for (i : 0 .. N) { run process(i) }
  }
#ifdef GIVE_UP
  atomic { select(i : 0 .. N - 1); lost = bit(i) }
#else
#ifdef ANY_COPY
  d_step { r[TWIN].term = r[0].term; r[TWIN].voted = r[0].voted; r[TWIN].log = r[0].log; r[TWIN].stage = r[0].stage; r[TWIN].sealed = r[0].sealed }
#endif
  d_step { r[TWIN].heard = true; recover(TWIN) }
#endif
}
