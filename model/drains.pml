/*
 * A group that goes on changing while a replica recovers from an old disk (internal/replication/rejoin). The replica then
 * holds answers from different times, and counts them by a group or a plan that may be later than all of them.
 *
 * The log is a fixed list of changes, each followed by its seal. Replicas that are not among the first voters are learners.
 *
 *   by default   A moves to D while C is demoted;        -DTWO_JOINT   A moves to D and B to E, by joint groups;
 *   -DJOINT      A moves to D, and then C is demoted;    -DTWO         C is demoted, D and E come, and B and C go;
 *   -DFIVE       A moves to F, in a group of five;       -DGROW        C is demoted, D and E come, and C is promoted;
 *   -DSHRINK     D and E go, and C moves to F.
 *
 * Every log is a prefix of that list, so a length stands for it. Each replica of the set OLD reboots once, at any moment,
 * with its first disk, or under -DANY_COPY with one from any time. Those of the set CUT hear from no leader.
 * Under -DPLAN a replica may hear at any time that the catalog has dropped those whose removal is sealed, and they may delete
 * themselves. Under -DCATALOG the group is the catalog's own, so answers bring that news, and only from logs that have it.
 * Under -DREPLAY a voter may answer before it has applied its log again. -DN adds learners that are never promoted.
 *
 * In every state, whoever could be elected has each committed entry. Terms and hung originals are left to restart.pml and
 * moves.pml, writes between a change and its seal to changes.pml, and entries that only old disks held to backups.pml.
 *
 * Each -DNO_* removes one rule, and must fail. So must -DNO_SPARING, which asserts that nobody does without a voter's answer.
 * -DFORMER_RULE=n is a rule that once stood or was tried, and must fail too. See neverVoted.
 */
#define A 1
#define B 2
#define C 4
#define D 8
#define E 16
#define F 32

#if defined(JOINT)
#define SCENE promote(D, A); remove(A); demote(C)
#elif defined(TWO_JOINT)
#define SCENE promote(D, A); remove(A); promote(E, B); remove(B)
#define SIZE 5
#elif defined(TWO)
#define SCENE demote(C); promote(D, 0); promote(E, 0); remove(B); remove(C)
#define SIZE 5
#elif defined(GROW)
#define SCENE demote(C); promote(D, 0); promote(E, 0); promote(C, 0)
#define SIZE 5
#elif defined(FIVE)
#define SCENE promote(F, A); remove(A)
#define SIZE 6
#elif defined(SHRINK)
#define SCENE remove(E); remove(D); promote(F, C); remove(C)
#define SIZE 6
#else
#define SCENE demote(C); promote(D, 0); remove(A); promote(C, 0)
#endif
#ifndef SIZE
#define SIZE 4
#endif
#ifndef N
#define N SIZE
#endif
#ifndef OLD
#define OLD A
#endif
#ifndef CUT
#define CUT 0
#endif

#ifdef FORMER_RULE
#define NO_ASKING_AGAIN
#define NO_KEPT_TARGET
#define NO_KEPT_ANSWER
#define NO_UNCHANGED_VOTERS
#define NO_CURRENT_VOTERS
#endif

#define ALL       ((1 << N) - 1)
#define bit(i)    (1 << (i))
#define in(i, s)  (((s) >> (i) & 1) != 0)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define count(s)  sizes[s]
#define most(s, all) (2 * count((s) & (all)) > count(all))

/* wire.Group after each entry. Promotes and removes are whom the entry gives a vote, and whose it takes away. */
typedef Group { byte voters, demoted, outgoing, incoming, removed, former, promotes, removes, unsealed }
hidden Group at[12];
hidden byte entries, sizes[64];

#define voting(g)      (at[g].voters & ~at[g].demoted)
#define learners(g)    (ALL & ~at[g].voters & ~at[g].former)
#define droppable(g)   (at[g].former & ~at[g].removed)
#define majority(s, g) (most(s, voting(g) & ~at[g].incoming) && most(s, voting(g) & ~at[g].outgoing))

mtype = { normal, recovering, catchingUp, deleted }

typedef Replica {
  mtype phase = normal;
  byte length, applied;
  byte dropped;                  /* by its plan */
  /* Its recovery. The sets say whose answer it holds, and what that said. */
  byte newest;
  byte knownGroup, knownDropped; /* when it numbered its incarnation */
  byte answered, counted, current, voteless, changing, promoted, removing;
  byte ends[N], groups[N]
}

Replica r[N];
byte committed, rebooted;

/* The rest is scratch. */
hidden byte j, k, g, asked, missing, spare, target, fetch, shown, doubt, enough, outdated, backers, holders;

inline next() {
  entries++;
  at[entries].voters = at[entries - 1].voters; at[entries].demoted = at[entries - 1].demoted; at[entries].former = at[entries - 1].former
}
inline seal() {
  at[entries].unsealed = true; next();
  at[entries].outgoing = at[entries - 1].outgoing; at[entries].incoming = at[entries - 1].incoming
}
inline promote(who, relieved) {
  next(); at[entries].voters = at[entries].voters | who; at[entries].demoted = at[entries].demoted & ~who; at[entries].promotes = who;
  at[entries].outgoing = relieved; at[entries].incoming = (relieved -> who : 0); seal()
}
inline demote(who) { next(); at[entries].demoted = who; at[entries].removed = who; at[entries].removes = who; seal() }
inline remove(who) {
  next(); at[entries].removed = voting(entries) & who; at[entries].removes = who; at[entries].former = at[entries].former | who;
  at[entries].voters = at[entries].voters & ~who; at[entries].demoted = at[entries].demoted & ~who;
  if :: at[entries].removed -> seal() :: else fi
}

#define self           r[me]
#define inRaft(i)      (r[i].phase == normal || r[i].phase == catchingUp)
#define rejoining      (self.phase == recovering || self.phase == catchingUp)
#define reported(i, q) (in(q, r[i].voteless) -> 0 : r[i].ends[q])

inline forget(whose) {
  self.answered = self.answered & ~bit(whose); self.current = self.current & ~bit(whose); self.voteless = self.voteless & ~bit(whose);
  self.ends[whose] = 0; self.groups[whose] = 0
}

/* It numbers an incarnation, so every answer that counts from now on is given from now on. */
inline askAgain() {
  for (k : 0 .. N - 1) { forget(k) }
  self.knownGroup = self.newest; self.knownDropped = self.dropped
}

inline enter(newPhase) {
  self.phase = newPhase; self.newest = 0; self.counted = 0; self.changing = 0; self.promoted = 0; self.removing = 0; askAgain()
}

inline noteChanges(whose, from) {
  self.changing = self.changing & ~bit(whose);
  for (k : from + 1 .. r[whose].length) {
    self.promoted = self.promoted | at[k].promotes; self.removing = self.removing | at[k].removes;
    self.changing = self.changing | (at[k].promotes || at[k].removes) << whose
  }
  skip
}

inline recover() { enter(recovering); noteChanges(me, self.applied) }

/* Who may pass for a learner. */
#if FORMER_RULE == 1   /* any that is no voter */
#define isLearner (!in(me, at[g].voters))
#elif FORMER_RULE == 2 || FORMER_RULE == 3   /* nor just removed; and under 3 an answer with a newer group replaces the first */
#define isLearner (!in(me, at[g].voters | at[g].removed))
#elif FORMER_RULE == 4   /* nor ever removed, nor a voter by its own disk */
#define isLearner (!in(me, at[g].voters | at[g].former | at[self.applied].voters))
#else
#define isLearner in(me, learners(g))
#endif
#ifdef NO_UNCHANGED_VOTERS
#define unchanged ALL
#else
#define unchanged (~self.changing)
#endif
#ifdef NO_CURRENT_VOTERS
#define sound ALL
#else
#define sound self.current
#endif
#define neverVoted(heard) (isLearner && !in(me, self.promoted) && most((heard) & unchanged & sound, at[g].voters))

#ifdef NO_CHECK_OF_GROUP
#define groupIsLater false
#else
#define groupIsLater (g > shown)
#endif
#ifdef NO_CHECK_OF_PLAN
#define planIsLater false
#else
#define planIsLater (((voting(g) | at[g].removed | self.promoted) & ~bit(me) & self.dropped & ~self.knownDropped) != 0)
#endif

/* What it makes of the answers of a set: State.voters, unwitnessed, mustFetch, unanswered and answersMayBeOutdated. */
inline judge(heard) {
  g = max(self.newest, self.applied);
  doubt = majority(bit(me) | (heard) & ~self.current | self.dropped, g);
  asked = voting(g) | self.promoted;
  if :: asked & self.dropped -> asked = ALL & ~at[g].former :: else fi;
  asked = (doubt -> ALL & ~droppable(g) : (asked | at[g].removed) & ~self.dropped) & ~bit(me);

  target = 0; fetch = 0; shown = max(self.applied, self.knownGroup);
  for (k : 0 .. N - 1) {
    if :: in(k, heard) -> target = max(target, reported(me, k)) :: else fi;
    if :: in(k, (heard) & asked & ~self.voteless) -> shown = max(shown, self.groups[k]) :: else fi
  }
  for (k : 0 .. N - 1) {
    fetch = fetch | (self.phase == recovering && in(me, voting(g)) && in(k, asked & self.voteless) &&
      self.ends[k] > max(target, self.length) && (doubt || in(k, voting(g) | at[g].removed))) << k
  }

  missing = asked & ~(heard);
  spare = count(voting(g) & ~self.dropped & ~self.removing);
  if :: at[g].unsealed || at[g].outgoing -> spare = min(spare, count(voting(g)) - 1) :: else fi;
  spare = max(spare / 2, 1) - 1;
  if
  :: missing && missing == at[g].incoming && !at[g].unsealed && in(me, at[g].voters & ~at[g].outgoing) && !(voting(g) & self.dropped) &&
     !(self.removing & voting(g)) && !(self.promoted & ~voting(g)) -> spare++
  :: else
  fi;
  enough = !fetch && (!missing || count(missing | asked & ~self.current) <= spare && count(missing) == 1 || neverVoted(heard) && !doubt);
  outdated = groupIsLater || planIsLater
}

/* Machine.Advance. */
inline advance() {
  judge(self.answered);
  if
#ifndef NO_ASKING_AGAIN
  :: self.phase == recovering && enough && outdated -> askAgain()
  :: self.phase == recovering && enough && !outdated ->
#else
  :: self.phase == recovering && enough ->
#endif
#ifdef NO_SPARING
     assert(!missing);
#endif
     self.phase = catchingUp
  :: else
  fi;
  if
  :: self.phase == catchingUp ->
#ifndef NO_KEPT_TARGET
     self.counted = self.counted | asked;
#endif
     target = 0;
     for (k : 0 .. N - 1) {
       if :: !in(k, asked) && (!in(k, self.counted) || self.length >= reported(me, k)) -> forget(k) :: else fi;
       target = max(target, reported(me, k))
     }
     if :: self.length >= max(target, self.newest) -> self.dropped = 0; enter(normal) :: else fi
  :: else
  fi
}

#if defined(FORMER_RULE) && FORMER_RULE != 3
#define replaces(q, group) false
#else
#define replaces(q, group) (group > self.groups[q])
#endif

/* State.answered. Whether a later answer replaces the first depends on who seems to be down, so here it may or may not. */
inline take(q, group) {
  j = r[q].phase != deleted && in(q, voting(group));
  if
  :: self.phase == catchingUp && max(j * r[q].length, self.length) < reported(me, q) -> recover()
  :: else ->
     self.newest = max(self.newest, group); noteChanges(q, group);
#ifdef CATALOG
     self.dropped = self.dropped | droppable(r[q].applied);
#endif
     if
     :: !in(q, self.answered) || replaces(q, group) && !keepsFirst || self.phase == recovering && j * r[q].length < reported(me, q) ->
        forget(q);
        self.answered = self.answered | bit(q); self.current = self.current | (r[q].phase == normal) << q;
        self.voteless = self.voteless | (!j) << q; self.ends[q] = r[q].length; self.groups[q] = group
     :: else
     fi
  fi
}

/* The other seems to be down, so its answer goes if the rest are enough. */
inline doWithout(q) {
  judge(self.answered & ~bit(q));
#ifdef NO_KEPT_ANSWER
  outdated = false;
#endif
  if :: in(q, asked) && enough && !outdated -> forget(q) :: else fi
}

inline borrow(q) {
  judge(self.answered);
  if :: in(q, fetch) -> self.length = r[q].length; self.applied = r[q].applied; recover() :: else fi
}

/* Any voter that has all committed entries may be the leader. */
#define leads(i)  (i < N && r[i].phase == normal && r[i].applied == committed && in(i, voting(committed)))
#define led       (leads(0) || leads(1) || leads(2) || leads(3) || leads(4) || leads(5))
#define follows   (inRaft(me) && !in(me, (CUT) | at[committed].former) && led)
#define withheld  in(me, at[committed + 1].promotes | at[committed + 1].removes & at[committed + 1].demoted)

inline findHolders(entry) {
  holders = 0;
  for (k : 0 .. N - 1) { holders = holders | (inRaft(k) && r[k].length >= entry) << k }
  skip
}

proctype replica(byte me) {
  byte was, other; bool keepsFirst;
  do
  /* As in the library, a change is committed by the group before it. */
  :: d_step { leads(me) && self.length > committed && !in(me, at[committed + 1].removes) ->
       findHolders(committed + 1);
       if :: majority(holders, committed) -> committed++; self.applied = committed :: else fi }

  :: atomic {
       if
       :: d_step { self.applied < committed && follows -> self.length = max(self.length, committed); self.applied = committed }
       :: d_step { self.length <= committed && committed < entries && follows && !withheld -> self.length = committed + 1; self.applied = committed }
#ifdef PLAN
       :: d_step { rejoining && self.dropped != droppable(committed) -> self.dropped = droppable(committed) }
#endif
#ifndef NO_KEPT_TARGET
       /* State.targetMayBeLost. */
       :: d_step { self.phase == catchingUp -> judge(self.answered); if :: self.answered & ~asked -> recover() :: else fi }
#endif
       :: rejoining ->
          select(other : 0 .. N - 1);
          if
          :: other == me
          :: other != me ->
             if
             :: was = r[other].applied
#if FORMER_RULE != 3
             :: self.phase == catchingUp && replaces(other, r[other].applied) -> was = r[other].applied; keepsFirst = true
#endif
#ifdef REPLAY
             :: r[other].phase == normal && in(other, voting(0)) -> was = 0
#endif
             fi;
             d_step { take(other, was) }
          :: d_step { self.phase == catchingUp && self.length < reported(me, other) -> doWithout(other) }
          :: d_step { self.phase == recovering && in(other, self.voteless) && self.length < r[other].length -> borrow(other) }
          fi
       fi;
       d_step { other = 0; was = 0; keepsFirst = false; if :: rejoining -> advance() :: else fi } }

#if defined(PLAN) || defined(CATALOG)
  :: d_step { self.phase == normal && in(me, droppable(committed)) -> self.phase = deleted; self.length = 0; self.applied = 0 }
#endif

  :: atomic { in(me, (OLD) & ~rebooted) ->
#ifdef ANY_COPY
       select(was : 0 .. self.length);
#endif
       d_step {
         findHolders(committed);
         if
         :: holders & voting(committed) & ~bit(me) ->
            rebooted = rebooted | bit(me); self.length = was; self.applied = min(self.applied, was); recover()
         :: else
         fi;
         was = 0
       } }
  od
}

init {
  byte i;
  atomic {
    d_step { for (k : 1 .. ALL) { sizes[k] = sizes[k / 2] + k % 2 }; skip }
    d_step { at[0].voters = (SIZE == 6 -> A + B + C + D + E : A + B + C); SCENE }
    for (i : 0 .. N - 1) { run replica(i) }
  }
  do
  :: d_step { rebooted ->
       for (j : 0 .. N - 1) {
         backers = 0;
         for (g : 0 .. N - 1) {
           target = r[g].length;
           for (k : 0 .. N - 1) { target = max(target, reported(g, k)) }
           backers = backers | (inRaft(g) && r[j].length >= target) << g
         }
         g = r[j].applied;
         if
         :: r[j].phase == normal && in(j, voting(g)) && majority(backers, g) -> assert(r[j].length >= committed)   /* a lost write */
         :: else
         fi
       }
       skip }
  od
}
