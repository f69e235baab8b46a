/*
 * Old disks at each step of a change of the group (internal/replication/rejoin, and replica/lend.go): whose log may a commit
 * rest on, and does a replica that recovers get to know it?
 *
 * Replica 0 leads, and logs writes and these changes, each with its seal. All of them concern the last replica:
 *
 *   -DREMOVE    it is removed;               -DDEMOTE    it is demoted, and promoted again;
 *   -DPROMOTE   it is a learner at first;    -DFOUNDED   it is demoted in the first group, and is promoted.
 *
 * Every log is a prefix of the leader's, so a length stands for it. At any moments DISKS replicas reboot, each with its disk of any earlier time.
 * Under -DHUNG the leader goes on beside its copy. Under -DRESTARTS a process may restart while it catches up.
 * Under -DGIVE_UP an operator also gives one replica up, of which all hear at once. The catalog lists them all throughout.
 *
 * Nobody is elected, since restart.pml and demotion.pml have the terms and votes. Instead, in every state:
 *   - whoever could be elected has each committed entry that is still on some disk;
 *   - if the leader stopped and all others exchanged their messages, somebody could be elected.
 *
 * Each -DNO_* removes one rule, and must fail. So must -DNO_DOUBT_LIFTED, which asserts that no recovery target ever spares the demoted voter's answer.
 */
#ifndef N
#define N 3
#endif
#ifndef DISKS
#define DISKS 1
#endif
#ifndef WRITES
#define WRITES 1
#endif

#define LAST      (N - 1)
#define ALL       ((1 << N) - 1)
#define NONE      255
#define bit(i)    (1 << (i))
#define in(i, s)  (((s) >> (i) & 1) != 0)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define count(s)  (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1))
#define most(s, all) (2 * count((s) & (all)) > count(all))

/* A stage is how many changes and seals have been applied. Stage LEAVES takes the last replica's vote, and JOINS gives it one. */
#if defined(REMOVE)
#define STAGES 2
#define LEAVES 1
#define JOINS  NONE
#elif defined(DEMOTE)
#define STAGES 4
#define LEAVES 1
#define JOINS  3
#else
#define STAGES 2
#define LEAVES 0
#define JOINS  1
#endif
#define out(stage)      ((stage) >= LEAVES && (stage) < JOINS)
#define voting(stage)   (out(stage) -> ALL - bit(LAST) : ALL)
#define unsealed(stage) ((stage) % 2)
#define justLeft(stage) (LEAVES > 0 && (stage) == LEAVES)   /* Group.Removed */
#ifdef REMOVE
#define former(stage) out(stage)
#else
#define former(stage) false
#endif
#if defined(DEMOTE) || defined(FOUNDED)
#define demoted(stage) out(stage)
#else
#define demoted(stage) false
#endif

mtype = { normal, recovering, catchingUp, off }

typedef Replica {
  mtype phase = normal;
  byte length, commit, applied;
  byte knows;                /* its crash vector: the replicas whose reboot it has heard of */
  bool current = true;
  byte stored = NONE;        /* Disk.Target */
  /* Its recovery. The sets say whose answer it holds, and what that said. */
  byte newest; bool doubted;
  byte answered, sound, voteless, promoting, removing;
  byte ends[N], targets[N]
}

Replica r[N];
byte rebooted, lost;

/* The leader. It is apart from r[0] once that has rebooted. */
bool leads = true;
byte stage[STAGES + WRITES + 1];
byte length, committed, applied, fenced, match[4];

/* The rest is scratch. */
hidden byte p, q, k, c, round, group, target, reach, old, asked, fetch, spare, backers, kept, electable, end, voter, doubt, enough, again, lower, had;

#define inRaft(i)        (r[i].phase == normal || r[i].phase == catchingUp)
#define logs(i, change)  (stage[r[i].applied] < (change) && (change) <= stage[r[i].length])
#define counted(i)       (voting(stage[r[i].applied]) & ~lost)
#define reported(i, j)   (in(j, r[i].answered & ~r[i].voteless) -> r[i].ends[j] : 0)
#define pending(change)  (stage[applied] < (change) && (change) <= stage[length])
#if defined(REMOVE) || defined(NO_WITHHOLDING)
#define withheld false
#else
#define withheld (pending(LEAVES) || pending(JOINS))
#endif

inline forget(who, whose) {
  r[who].answered = r[who].answered & ~bit(whose); r[who].sound = r[who].sound & ~bit(whose); r[who].voteless = r[who].voteless & ~bit(whose);
  r[who].ends[whose] = 0; r[who].targets[whose] = 0
}

inline enter(who, newPhase) {
  for (k : 0 .. LAST) { forget(who, k) }
  r[who].phase = newPhase; r[who].newest = 0; r[who].doubted = false; r[who].promoting = 0; r[who].removing = 0
}

inline recover(who) {
  enter(who, recovering); r[who].applied = r[who].commit;
  r[who].promoting = logs(who, JOINS) << who; r[who].removing = logs(who, LEAVES) << who
}

inline stop() { leads = false; length = 0; applied = 0; fenced = 0; match[1] = 0; match[2] = 0; match[LAST] = 0 }

inline fence(news) {
  for (k : 1 .. LAST) { if :: in(k, news & ~fenced) -> leads = leads && match[k] <= committed; match[k] = 0 :: else fi }
  if :: leads -> fenced = fenced | news :: else -> stop() fi
}

#ifdef NO_FRESH_ANSWERS
#define outdates(news, whose) in(whose, news)
#else
#define outdates(news, whose) (news)
#endif

inline hear(who, news) {
  for (k : 0 .. LAST) { if :: outdates(news & ~r[who].knows, k) && r[who].phase == recovering -> forget(who, k) :: else fi }
  r[who].knows = r[who].knows | news;
  if :: who == 0 && !in(0, rebooted) -> fence(news) :: else fi
}

#ifdef NO_TARGET_REACHED
#define mayBeOld(isCurrent, itsTarget) (!(isCurrent) && (itsTarget) == NONE)
#else
#define mayBeOld(isCurrent, itsTarget) (!(isCurrent) && reach < (itsTarget))
#endif
#ifdef NO_REACH_BY_VOTERS
#define vouches(i) true
#else
#define vouches(i) in(i, voting(group))
#endif

/* What replica p makes of its answers: State.unconfirmed, voters, mustFetch and unanswered. */
inline judge() {
  group = max(r[p].newest, stage[r[p].applied]); target = 0;
  for (k : 0 .. LAST) { target = max(target, (vouches(k) -> reported(p, k) : 0)) }
  reach = max(target, r[p].length); old = mayBeOld(r[p].current, r[p].stored) << p;
  for (k : 0 .. LAST) { old = old | (in(k, r[p].answered) && mayBeOld(in(k, r[p].sound), r[p].targets[k])) << k }
  doubt = (r[p].phase == recovering -> most(old | lost, voting(group)) : r[p].doubted);

  asked = voting(group);
  if :: justLeft(group) || (r[p].promoting & voting(group)) || !former(group) && (lost & voting(group)) -> asked = ALL :: else fi;
#ifndef NO_ASKING_IF_UNCONFIRMED
  if :: demoted(group) && most(old, voting(group)) || doubt && !former(group) -> asked = ALL :: else fi;
#endif
  asked = asked & ~bit(p);

  fetch = r[p].phase == recovering && in(p, voting(group)) && in(LAST, asked & r[p].voteless) && reach < r[p].ends[LAST] && (false
#ifndef NO_FETCH_FROM_REMOVED
    || justLeft(group)
#endif
#ifndef NO_FETCH_IF_UNCONFIRMED
    || doubt
#endif
    || 2 * count(lost & voting(group)) >= count(voting(group)));
  spare = count(voting(group)) == 4 && !unsealed(group) && !r[p].removing;
  enough = !fetch && ((asked & ~lost & ~r[p].answered) == 0 || count(asked & ~r[p].sound) <= spare ||
    p == LAST && out(group) && !demoted(group) && !r[p].promoting && most(r[p].answered, voting(group)))
}

/* State.Advance. */
inline advance() {
  judge();
  if
  :: r[p].phase == recovering && enough ->
#ifdef NO_DOUBT_LIFTED
     assert(p == LAST || in(LAST, r[p].answered) || r[p].sound);
#endif
     r[p].phase = catchingUp; r[p].doubted = doubt
  :: else
  fi;
  if
  :: r[p].phase == catchingUp ->
     target = 0;
     for (k : 0 .. LAST) { if :: in(k, asked) -> target = max(target, reported(p, k)) :: else -> forget(p, k) fi }
     r[p].stored = target;
     if :: r[p].length >= target -> enter(p, normal); r[p].current = true; r[p].stored = NONE :: else fi
  :: else
  fi
}

/* Replica p asks q: answerRejoin, and State.Answered. */
#define mayAsk(i, j) (i != j && (r[i].phase == recovering || r[i].phase == catchingUp) && r[j].phase != off && \
  (r[j].applied == r[j].commit || in(j, counted(j))))
inline ask() {
  hear(q, r[p].knows); hear(p, r[q].knows); judge();
  voter = in(q, counted(q)); end = (voter -> r[q].length : 0); had = in(q, r[p].answered); again = false;
  r[p].newest = max(r[p].newest, stage[r[q].applied]);
  r[p].promoting = r[p].promoting & ~bit(q) | logs(q, JOINS) << q;
  r[p].removing = r[p].removing & ~bit(q) | logs(q, LEAVES) << q;
#ifdef NO_STARTING_OVER
  lower = end < reported(p, q);
#else
  lower = r[p].phase == recovering && end < reported(p, q);
  again = r[p].phase == catchingUp && max(end, r[p].length) < reported(p, q);
#endif
  if
  :: again -> recover(p)
  :: !again && (!had || lower || r[q].current && !in(q, r[p].sound) && spare || r[p].phase == recovering &&
       (doubt && !in(q, r[p].sound) && (r[q].current || r[q].stored != NONE) || fetch && q == LAST)) ->
     forget(p, q);
     r[p].answered = r[p].answered | bit(q); r[p].sound = r[p].sound | r[q].current << q; r[p].voteless = r[p].voteless | (!voter) << q;
     r[p].ends[q] = r[q].length; r[p].targets[q] = r[q].stored
  :: else
  fi;
  advance()
}

/* Replica p takes the next thing that the last replica lends it, and starts again. */
inline borrow() {
  judge();
  if
  :: fetch && r[p].length < r[LAST].applied -> r[p].length = r[LAST].applied; r[p].commit = r[p].length; recover(p)
#ifndef NO_ENTRIES_AFTER_STATE
  :: fetch && r[p].length >= r[LAST].applied && r[p].length < r[LAST].length -> r[p].length++; recover(p)
#else
  :: fetch && r[p].length >= r[LAST].applied -> r[p].ends[LAST] = 0; advance()
#endif
  :: else
  fi
}

/* Replica p asks q whether it would get its vote, and is refused. The refusal names the last change that q has applied. */
#define mayCampaign(i) (r[i].phase == normal && in(i, counted(i)) && stage[r[i].applied] == stage[r[i].commit])
#define refuses(j, i)  (inRaft(j) && (r[i].length < r[j].length || r[j].phase == catchingUp && r[i].length < r[j].stored))
#define isRefused(i, j) (i != j && mayCampaign(i) && in(j, counted(i)) && refuses(j, i) && stage[r[i].commit] < stage[r[j].applied])
inline refuse() {
  hear(q, r[p].knows); hear(p, r[q].knows);
  end = 0; do :: stage[end] < stage[r[q].applied] -> end++ :: else -> break od;
  if
  :: end <= r[p].length -> r[p].commit = end
#ifndef NO_FETCH_WHEN_REFUSED
  :: end > r[p].length && !in(q, counted(q)) && (lost & voting(stage[r[p].applied])) -> recover(p)
#endif
  :: else
  fi
}

inline elect() {
  kept = 0; electable = false;
  for (k : 0 .. LAST) { kept = max(kept, r[k].length) }
  for (c : 0 .. LAST) {
    backers = 0;
    for (k : 0 .. LAST) { backers = backers | (inRaft(k) && !refuses(k, c)) << k }
    if
    :: mayCampaign(c) && most(backers, counted(c)) ->
       assert(r[c].length >= min(committed, kept));   /* a lost write */
       electable = true
    :: else
    fi
  }
  skip
}

inline settle() {
  elect();
  for (round : 1 .. 2 * (STAGES + WRITES) + 4) {
    if :: electable -> break :: else fi;
    for (p : 0 .. LAST) { r[p].applied = r[p].commit }
    for (p : 0 .. LAST) {
      for (q : 0 .. LAST) { if :: mayAsk(p, q) -> ask() :: isRefused(p, q) -> refuse() :: else fi }
      borrow()
    }
    elect()
  }
  assert(electable);   /* no leader for good */
  /* All runs end in one state. */
  for (p : 0 .. LAST) { enter(p, off); r[p].length = 0; r[p].commit = 0; r[p].applied = 0; r[p].knows = 0; r[p].current = false; r[p].stored = 0 }
  stop(); rebooted = ALL
}

inline mirror() { if :: !in(0, rebooted) -> r[0].length = length; r[0].commit = committed; r[0].applied = applied :: else fi }
inline append(change) { length++; stage[length] = stage[length - 1] + change; mirror() }

#define holders(i) (1 | (match[1] >= i) << 1 | (match[2] >= i) << 2 | (match[LAST] >= i) << LAST)

active proctype leader() {
  do
  :: d_step { leads && length - stage[length] < WRITES -> append(0) }
  :: d_step { leads && stage[length] < STAGES && stage[applied] == stage[length] -> append(1) }
  /* As in the library, a change takes effect only when it is applied. */
  :: d_step { leads && committed < length && most(holders(committed + 1), voting(stage[applied])) -> committed++; mirror() }
  :: d_step { leads && applied < committed -> applied++; mirror() }
  :: d_step { r[0].phase != off || r[1].phase != off -> settle() }
  od
}

#define self r[me]
#define hearsLeader (leads && me != 0 && inRaft(me) && self.knows == fenced && !(me == LAST && former(stage[applied])))
#ifdef NO_STARTING_OVER_AT_GIVE_UP
#define startsOver(i) (r[i].phase == recovering)
#else
#define startsOver(i) (r[i].phase == recovering || r[i].phase == catchingUp)
#endif
#define mustRecover(i) (count(counted(i)) / 2 < count(voting(stage[r[i].applied])) / 2 || logs(i, JOINS) || logs(i, LEAVES))
/* A disk that has a change also has the commit of the one before. One that the change was withheld from has the commit of that too. */
#if defined(REMOVE) || defined(NO_WITHHOLDING)
#define possible (stage[was] <= stage[knew] + 1)
#else
#define possible (stage[was] <= stage[knew] + (me != LAST || unsealed(stage[knew])))
#endif

/* Only the last replica is slow to apply, since only its answer depends on that. */
inline follow() {
  self.commit = max(self.commit, min(committed, self.length));
  if :: me != LAST -> self.applied = self.commit :: else fi;
  p = me; advance()
}

inline meet(other) {
  if
  :: d_step { mayAsk(me, other) -> p = me; q = other; ask() }
  :: d_step { (me != 0 || !leads || in(0, rebooted)) && isRefused(me, other) -> p = me; q = other; refuse() }
  fi
}

proctype replica(byte me) {
  byte was, knew;
  do
  /* A message from the leader, with the next entry or without. */
  :: d_step { hearsLeader && self.length < length && !(me == LAST && withheld) ->
       self.length++; match[me] = self.length; follow() }
  :: d_step { hearsLeader -> follow() }
  :: d_step { leads && me != 0 && self.phase != off && !in(0, self.knows) -> hear(me, fenced); fence(self.knows); if :: !in(0, rebooted) -> hear(0, self.knows) :: else fi }
  :: d_step { self.applied < self.commit && (me != 0 || !leads || in(0, rebooted)) -> self.applied = self.commit; p = me; advance() }

  :: meet((me + 1) % N)
#if N > 2
  :: meet((me + 2) % N)
#endif
#if N > 3
  :: meet((me + 3) % N)
#endif
  :: d_step { self.phase == recovering -> p = me; borrow() }
#ifdef RESTARTS
  :: d_step { self.phase == catchingUp -> recover(me) }
#endif

#ifdef GIVE_UP
  :: d_step { !lost && self.phase != off ->
       lost = bit(me); stop(); self.length = 0; self.commit = 0; self.applied = 0;
       enter(me, off);
       for (p : 0 .. LAST) {
         if :: startsOver(p) || inRaft(p) && mustRecover(p) -> recover(p) :: else -> forget(p, me) fi;
         advance()
       }
       skip }
#endif
  :: atomic { count(rebooted) < DISKS && !in(me, rebooted | lost) ->
       select(was : 0 .. self.length); select(knew : 0 .. min(was, self.commit));
       d_step {
         if
         :: possible ->
            rebooted = rebooted | bit(me); self.length = was; self.commit = knew; self.knows = bit(me); self.current = false; recover(me);
#ifndef HUNG
            if :: me == 0 -> stop() :: else fi
#endif
         :: else
         fi;
         was = 0; knew = 0
       } }
  od
}

init {
  byte i;
  atomic { for (i : 0 .. LAST) { run replica(i) } }
}
