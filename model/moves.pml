/*
 * The restart gate and pledges while a replica is moved (docs/design.md, section 2).
 *
 * Of four replicas, NEW starts as a learner and is promoted, and then OUT is removed. A change of
 * the group counts from when it is applied, as in the library. Replica 0 may pledge, and restarts
 * once: with its first disk, or under -DANY_COPY with one from any time. Late messages and unsynced entries are left to restart.pml.
 *
 * A leader adds an entry only once its last is committed, and each kind once. So a log is a set
 * of entries, one bit each. Any founder leads term 1, and term 2 only elects.
 *
 * Each -DNO_* removes one rule, and must fail.
 */
#ifndef CAMPAIGNS
#define CAMPAIGNS 1
#endif
#ifndef PLEDGES
#define PLEDGES 1
#endif
#ifndef NEW
#define NEW 3
#endif
#ifndef OUT
#define OUT 1
#endif
#define N 4
#define bit(i)    (1 << (i))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define count(s)  (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))

#define OPENING   0
#define PROMOTION 1
#define REMOVAL   2
#define SEAL      3   /* Once it is committed, the catalog may drop OUT. */
#define WRITE     4
#define has(log, kind) (((log) & bit(kind)) != 0)

/* A stage is how many of the two changes have been applied. */
#define voters(stage)      (stage == 0 -> 15 - bit(NEW) : (stage == 1 -> 15 : 15 - bit(OUT)))
#define votes(i, stage)    ((voters(stage) & bit(i)) != 0)
#define majority(s, stage) (2 * count((s) & voters(stage)) > count(voters(stage)))

mtype = { follower, candidate, leader, gated, behind, whole }

typedef Replica { byte term = 1; bool voted = true; byte log; byte stage; mtype role = follower; byte backers }
typedef Pledge  { byte absent; byte term; byte log; byte stage }   /* absent is 0 if there is none */

Replica r[N];
Replica copy;
byte    committed;
byte    led, campaigns, pledges;
byte    later;       /* the log with which the latest leader began */

/* Replica 0's memory. */
mtype  gate = whole;
bool   knowsDropped; /* its catalog no longer lists OUT, which may still answer */
byte   ignored[N];   /* by witness */
byte   answered, highest, newest, witness;
byte   reported[N];
bool   promoted, removed;   /* some answer has that change in its log */
Pledge held[N];      /* by witness */
Pledge shown;        /* the one that came with the answer of `witness` */

#define open(i)     (i != 0 || gate != gated)
#define isWhole(i)  (i != 0 || gate == whole)
#define ignores(j)  (j != 0 && (ignored[1] == j || ignored[2] == j || ignored[3] == j))
#define heeds(i, j) (open(i) && (i != 0 || !ignores(j)))

#define group    max(newest, r[0].stage)
#ifdef NO_ASKING_THE_REMOVED
#define unsealed 0
#else
#define unsealed bit(OUT)
#endif
#define asked    ((knowsDropped -> voters(2) : voters(group) | unsealed | (promoted -> bit(NEW) : 0)) & 14)
#define floorOf(j) (asked & bit(j) -> reported[j] : 0)
#define reaches(log) (log >= floorOf(1) && log >= floorOf(2) && log >= floorOf(3))

#define inherits (witness != 0 && votes(witness, group) && votes(shown.absent, group))
#define standsIn (inherits && !(witness == OUT && (removed || knowsDropped)))
#define missing  (asked & ~answered & ~(standsIn -> bit(shown.absent) : 0))
#ifdef NO_LEARNER_CHECK
#define neverVoted (NEW == 0 && majority(answered, 0))
#else
#define neverVoted (NEW == 0 && group == 0 && !promoted && majority(answered, 0))
#endif

#define self r[me]

inline follow(f, newTerm) {
  if :: newTerm > r[f].term -> r[f].term = newTerm; r[f].voted = false :: else fi;
  r[f].role = follower; r[f].backers = 0
}

inline drop(p) { p.absent = 0; p.term = 0; p.log = 0; p.stage = 0 }

inline forgetAnswers() {
  answered = 0; highest = 0; newest = 0; witness = 0; promoted = false; removed = false;
  reported[1] = 0; reported[2] = 0; reported[3] = 0; drop(shown)
}

inline checkFloor() { if :: gate == behind && reaches(r[0].log) -> gate = whole; forgetAnswers() :: else fi }

inline hearOfGroup(itsLog, itsStage) {
#ifndef NO_NEWEST_GROUP
  newest = max(newest, itsStage);
#endif
#ifndef NO_UNAPPLIED_PROMOTION
  promoted = promoted || itsStage == 0 && has(itsLog, PROMOTION);
#endif
  removed = removed || itsStage < 2 && has(itsLog, REMOVAL)
}

inline restart() {
  follow(0, 0); forgetAnswers(); gate = gated; knowsDropped = false; ignored[1] = 0; ignored[2] = 0; ignored[3] = 0
}

inline propose(kind) { self.log = self.log | bit(kind); self.backers = bit(me) }

inline meet(j) {
  d_step {
    if
    :: r[j].role == candidate && heeds(me, j) && (r[j].term > self.term || r[j].term == self.term && !self.voted) &&
       r[j].log >= self.log && (me != 0 || reaches(r[j].log)) ->
       follow(me, r[j].term); self.voted = true;
       if :: heeds(j, me) -> r[j].backers = r[j].backers | bit(me) :: else fi
    :: r[j].role == leader && heeds(me, j) && r[j].term >= self.term && (me != OUT || r[j].stage < 2) ->
       follow(me, r[j].term); self.log = r[j].log; self.stage = max(self.stage, r[j].stage);
       if :: heeds(j, me) -> r[j].backers = r[j].backers | bit(me) :: else fi;
       checkFloor()
    fi
  }
}

active [N] proctype replica() provided (led > 0) {
  byte me = _pid % N;
#define idle (self.role == leader && (self.log & ~committed) == 0)
  do
  :: d_step { isWhole(me) && votes(me, self.stage) && self.role != leader && self.term < 2 && campaigns < CAMPAIGNS ->
       campaigns++; follow(me, 2); self.role = candidate; self.voted = true; self.backers = bit(me) }
  :: d_step { self.role == candidate && majority(self.backers, self.stage) ->
       assert(led == 1);                       /* two leaders */
       assert((committed & ~self.log) == 0);   /* a lost write */
       led = 2; later = self.log; follow(me, 0) }
  :: d_step { self.role == leader && !idle && majority(self.backers, self.stage) ->
       assert(led == 1 || (self.log & ~later) == 0);   /* a write that a later leader lacks */
       committed = committed | self.log;
       self.stage = has(self.log, PROMOTION) + has(self.log, REMOVAL) }
  :: d_step { idle && self.stage == 0 -> propose(PROMOTION) }
  :: d_step { idle && self.stage == 1 && me != OUT -> propose(REMOVAL) }
  :: d_step { idle && self.stage == 2 && !has(self.log, SEAL) -> propose(SEAL) }
  :: d_step { idle && has(self.log, SEAL) && !has(self.log, WRITE) -> propose(WRITE) }
  :: meet((me + 1) % N)
  :: meet((me + 2) % N)
  :: meet((me + 3) % N)
  od
}

inline pledge(away) {
  d_step {
    gate == whole && votes(0, r[0].stage) && votes(me, r[0].stage) && votes(away, r[0].stage) &&
    ignored[1] + ignored[2] + ignored[3] == 0 && pledges < PLEDGES && led > 0 ->
    pledges++;
    ignored[me] = away; held[me].absent = away; held[me].term = r[0].term; held[me].log = r[0].log; held[me].stage = r[0].stage
  }
}

/* What each of the others is to replica 0: one who answers at the gate, and a witness. */
active [N - 1] proctype peer() {
  byte me = 1 + _pid % (N - 1);
  do
  :: d_step { gate == gated && !(answered & bit(me)) ->
       answered = answered | bit(me); highest = max(highest, self.term);
       reported[me] = (votes(me, self.stage) -> self.log : 0);
       hearOfGroup(self.log, self.stage);
       if
       :: held[me].absent != 0 && (witness == 0 || witness == OUT) ->
          witness = me; shown.absent = held[me].absent; shown.term = held[me].term; shown.log = held[me].log;
#ifndef NO_PLEDGED_GROUP
          hearOfGroup(held[me].log, held[me].stage)
#endif
       :: else
       fi }
  :: pledge(1 + me % 3)
  :: pledge(1 + (me + 1) % 3)
  :: d_step { ignored[me] != 0 && open(0) -> drop(held[me]); ignored[me] = 0 }     /* It releases. */
#ifdef NO_LAPSE_BY_CATALOG
  :: d_step { me == OUT || ignored[me] == OUT -> ignored[me] = 0 }
#else
  :: d_step { knowsDropped && (me == OUT || ignored[me] == OUT) -> ignored[me] = 0 }
#endif
  od
}

active proctype forgetful() {
  do
  :: d_step { gate == gated && (missing == 0 || count(missing) == 1 && neverVoted) ->
       if :: inherits -> ignored[witness] = shown.absent :: else fi;
       if
       :: standsIn && !(answered & bit(shown.absent)) -> reported[shown.absent] = shown.log; highest = max(highest, shown.term)
       :: else
       fi;
       follow(0, highest); r[0].voted = true; gate = behind; highest = 0; checkFloor() }
  :: d_step { has(committed, SEAL) && !knowsDropped -> knowsDropped = true; checkFloor() }
  od
}

active proctype scenario() {
  byte me;
  atomic {
    select(me : 0 .. N - 1); votes(me, 0);
    self.role = leader; propose(OPENING); led = 1; me = 0
  }
#ifdef ANY_COPY
  d_step { copy.term = r[0].term; copy.voted = r[0].voted; copy.log = r[0].log; copy.stage = r[0].stage }
#endif
  d_step {
    pledges = PLEDGES;   /* No later start could use one. */
    restart(); r[0].term = copy.term; r[0].voted = copy.voted; r[0].log = copy.log; r[0].stage = copy.stage;
    copy.term = 1; copy.voted = true; copy.log = 0; copy.stage = 0
  }
}
