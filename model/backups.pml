/*
 * Backups of uneven age, with moves between them (internal/replication/rejoin/unwitnessed.go).
 *
 * Replicas 0 to 2 found a shard on nodes 0 to 2. Move m adds replica 2 + m on the node that has been free for longest, and removes
 * replica OUTm. Move OFF is called off instead, so that its learner is removed. Each node is then rolled back to any moment, or left as it is.
 * The catalog's plan is the latest, and may still list the last to leave. Whoever can be elected must have all that any disk had.
 *
 * There is one history, so a log is a position in it, and writes lie between any two. Under -DLOGGED a change may be logged and not applied.
 * A replica hears any of the others at one moment. A node says "absent" of every replica that it lacks. Crash vectors are equal at once.
 * Sets of replicas, and of nodes, are bits.
 *
 * Each -DNO_* removes one rule, and must fail.
 */
#ifndef N
#define N 4
#endif
#ifndef MOVES
#define MOVES 2
#endif
#ifndef OUT1
#define OUT1 0
#endif
#ifndef OUT2
#define OUT2 1
#endif
#ifndef OUT3
#define OUT3 2
#endif
#ifndef OFF
#define OFF 0
#endif
#define REPLICAS  (3 + MOVES)
#define POSITIONS (2 + 6 * MOVES)
#define NO_TARGET 255
#define bit(i)    (1 << (i))
#define in(i, s)  (((s) >> (i) & 1) != 0)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define count(s)  (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1) + ((s) >> 5 & 1))

/* The history. Position 0 is an empty log. */
typedef Group { byte voters, learners, removed, former, outgoing, incoming, promoting, removing, holders }
hidden Group at[POSITIONS];
hidden byte nodeOf[REPLICAS], vacant[N + MOVES], last, leaver;

mtype = { recovering, catchingUp, normal }

typedef Node {
  byte has;            /* its replica as a set, which may be empty */
  byte log;
  mtype phase; bool current; byte target
}

Node n[N];
byte plan, leaving;
byte gone;             /* given up */
byte best;

hidden byte i, j, g, heard, answered, newest, furthest, doubtful, unlisted, promoted, asked, lender, reach, backers, lost;
hidden byte unconfirmed, handedTo, neverVoted, missing;

#define self          n[me]
#define most(s, all)  (2 * count((s) & (all)) > count(all))
#define majority(s, p, all) (at[p].outgoing && (all) == at[p].voters -> most(s, (all) & ~at[p].incoming) && most(s, (all) & ~at[p].outgoing) : most(s, all))
#define votes(x)      (n[x].has & at[n[x].log].voters)
#define reported(x)   (votes(x) -> n[x].log : 0)
#define lists(p)      (at[p].voters | at[p].learners | at[p].removed)
#define applied(p)    (at[p].promoting || at[p].removing -> p - 1 : p)
#ifdef NO_REACHING_NEWEST_GROUP
#define knowsNewest   true
#else
#define knowsNewest   (self.log >= applied(newest))
#endif

/* The node makes the plan's replica, if there is one. A founder begins with the first group. */
inline fill(x) {
  n[x].has = 0; n[x].log = 0; n[x].phase = recovering; n[x].current = false; n[x].target = NO_TARGET;
  for (j : 0 .. REPLICAS - 1) { if :: in(j, plan) && nodeOf[j] == x -> n[x].has = bit(j); n[x].log = j < 3 :: else fi }
}

/* This is replica.regroup. */
inline giveUp() {
  gone = gone | lost;
  for (i : 0 .. N - 1) {
    g = n[i].log;
    if
    :: n[i].phase == catchingUp || at[g].voters & ~plan || applied(g) != g || count(at[g].voters & ~gone) / 2 < count(at[g].voters) / 2 -> n[i].phase = recovering
    :: else
    fi
  }
}

/* These are State.unconfirmed and State.voters. The answers are those of the nodes in heard. */
inline weigh() {
  newest = self.log; answered = 0; promoted = 0; furthest = self.log; doubtful = gone;
  for (i : 0 .. N - 1) { if :: in(i, heard) -> newest = max(newest, n[i].log); answered = answered | n[i].has :: else fi }
  for (i : 0 .. N - 1) {
    if
    :: in(i, heard) || i == me ->
       if :: n[i].has & at[newest].voters -> promoted = promoted | at[n[i].log].promoting; furthest = max(furthest, reported(i)) :: else fi
    :: else
    fi
  }
  missing = 0; doubtful = doubtful | at[newest].voters;
  for (i : 0 .. N - 1) {
    if
    :: !in(i, heard) && i != me -> missing = missing | n[i].has; doubtful = doubtful & ~n[i].has
    :: else -> if :: n[i].current || furthest >= n[i].target -> doubtful = doubtful & ~n[i].has :: else fi
    fi
  }
  unlisted = (at[newest].voters | promoted) & ~plan & ~self.has;
  doubtful = doubtful | unlisted & at[newest].voters;
  unconfirmed = newest == 0 || majority(doubtful, newest, at[newest].voters);

  asked = (newest == 0 -> plan : (at[newest].voters | promoted | at[newest].removed) & plan);
  if :: unconfirmed || (at[newest].voters | promoted) & (~plan | gone) -> asked = asked | plan & ~(leaving & at[newest].former) :: else fi;
  if :: unconfirmed -> asked = asked | unlisted | at[newest].removed :: else fi;
#ifndef NO_HEARD_LEARNERS
  for (i : 0 .. N - 1) { if :: unconfirmed && in(i, heard) && !votes(i) -> asked = asked | n[i].has :: else fi }
#endif
  asked = asked & ~self.has & ~gone;

  /* The nodes that have lost a member since the newest group. */
  handedTo = 0;
#ifndef NO_ASKING_FORMER_HOLDERS
  for (j : 0 .. REPLICAS - 1) { if :: unconfirmed && !in(j, plan | at[newest].former) -> handedTo = handedTo | bit(nodeOf[j]) :: else fi }
#endif
#ifdef NO_DOUBT_WHEN_EMPTY
  if :: newest == 0 -> handedTo = 0 :: else fi;
#endif

  j = 0; neverVoted = !(self.has & at[newest].voters);
  for (i : 0 .. N - 1) {
    if :: in(i, heard) && n[i].log != 0 -> j = j | n[i].has :: else fi;
    if :: (in(i, heard) || i == me) && self.has & at[n[i].log].promoting -> neverVoted = false :: else fi
  }
  neverVoted = neverVoted && most(j, at[newest].voters);
#ifndef NO_DOUBT_FOR_LEARNERS
  neverVoted = neverVoted && !unconfirmed;
#endif

  reach = 0; lender = N;
  for (i : 0 .. N - 1) { if :: in(i, heard) -> reach = max(reach, reported(i)) :: else fi }
  for (i : 0 .. N - 1) {
    if
    :: in(i, heard) && n[i].has & asked && !votes(i) && self.has & at[newest].voters && n[i].log > max(reach, self.log) &&
       (n[i].has == at[newest].removed || unconfirmed || 2 * count(at[newest].voters & gone) >= count(at[newest].voters)) -> lender = i
    :: else
    fi
  }
  /* What a node has speaks before the node says that it has nothing else. */
  j = missing & asked;
  for (i : 0 .. N - 1) { if :: in(i, handedTo) && n[i].has & missing && n[i].log != 0 -> j = j | n[i].has :: else fi }
  missing = j
}

/* This is replica.advanceRejoin. */
inline advance() {
  weigh();
  lost = (unconfirmed -> unlisted & ~gone & ~answered : 0);
  if :: self.has & at[newest].voters || self.has == at[newest].removed && !(at[newest].voters & ~gone & ~lost) :: else -> lost = 0 fi;
#ifdef NO_ANSWERS_BEFORE_GIVING_UP
  if :: lost -> missing = 0 :: else fi;
#endif
  if
#ifndef NO_DOUBT_WHEN_EMPTY
  :: newest == 0 -> assert(missing || best == 0)   /* It would say that no copy is left. */
#endif
  :: lender != N -> self.log = n[lender].log
  :: lender == N && !missing && lost -> giveUp()
  :: lender == N && (!missing && !lost || missing && neverVoted) ->
     reach = 0;
     for (i : 0 .. N - 1) { if :: in(i, heard) && n[i].has & asked -> reach = max(reach, reported(i)) :: else fi }
     if
     :: self.log >= reach && knowsNewest -> self.phase = normal; self.current = true; self.target = NO_TARGET
     :: else -> self.phase = catchingUp; self.target = reach
     fi
  :: else
  fi
}

inline checkElections() {
  for (i : 0 .. N - 1) {
    backers = 0; g = n[i].log;
    for (j : 0 .. N - 1) {
      if :: n[j].log <= g && (n[j].phase == normal || n[j].phase == catchingUp && n[j].target <= g) -> backers = backers | n[j].has :: else fi
    }
    assert(!(n[i].phase == normal && votes(i) && majority(backers, g, at[g].voters & ~gone)) || g >= best)   /* a lost write */
  }
}

proctype node(byte me) {
  byte others;
  do
  :: atomic {
       self.has && self.phase == recovering;
       select(others : 0 .. bit(N - 1) - 1); skip;
       d_step { heard = others & (bit(me) - 1) | (others >> me) << (me + 1); others = 0; advance(); checkElections(); skip }
     }
  /* This is replica.leftBehind. */
  :: d_step { self.has & ~plan ->
#ifdef NO_OUTDOING
       lost = self.phase == normal && !(self.has & lists(self.log));
#else
       lost = false;
#endif
       for (i : 0 .. N - 1) { lost = lost || i != me && n[i].log >= self.log && !(self.has & lists(n[i].log)) }
       if :: lost -> fill(me); skip :: else fi }
  od
}

inline append() {
  last++;
  at[last].voters = at[last - 1].voters; at[last].learners = at[last - 1].learners; at[last].former = at[last - 1].former;
  at[last].outgoing = at[last - 1].outgoing; at[last].incoming = at[last - 1].incoming;
  at[last].holders = at[last].voters | at[last].learners
}

inline move(m, out) {
  g = bit(2 + m); nodeOf[2 + m] = vacant[m - 1]; leaver = (m == OFF -> 2 + m : out); vacant[N - 4 + m] = nodeOf[leaver];
  append(); at[last].learners = g; at[last].holders = at[last].holders | g;
  if
  :: m != OFF ->
#ifdef LOGGED
     append(); at[last].promoting = g; at[last].holders = at[last].voters;
#endif
     append(); at[last].voters = at[last].voters | g; at[last].learners = 0; at[last].outgoing = bit(leaver); at[last].incoming = g
  :: else
  fi;
#ifdef LOGGED
  append(); at[last].removing = bit(leaver);
#endif
  append(); at[last].removed = at[last].voters & bit(leaver); at[last].former = at[last].former | bit(leaver);
  at[last].voters = at[last].voters & ~bit(leaver); at[last].learners = 0; at[last].outgoing = 0; at[last].incoming = 0;
  if :: m != OFF -> append() :: else fi   /* the seal */
}

init {
  byte x, p;
  atomic {
    d_step {
      for (i : 0 .. 2) { nodeOf[i] = i }
      for (i : 3 .. N - 1) { vacant[i - 3] = i }
      last = 1; at[1].voters = 7; at[1].holders = 7;
      move(1, OUT1);
#if MOVES > 1
      move(2, OUT2);
#endif
#if MOVES > 2
      move(3, OUT3);
#endif
      plan = at[last].voters
    }
    if
    :: skip
    :: leaving = bit(leaver); plan = plan | leaving
    fi;
    for (x : 0 .. N - 1) {
      select(p : 0 .. last); skip;
      d_step {
        fill(x);
        for (j : 0 .. REPLICAS - 1) { if :: nodeOf[j] == x && in(j, at[p].holders) -> n[x].has = bit(j); n[x].log = p :: else fi }
        best = max(best, n[x].log)
      }
      if
      :: n[x].log == p
      :: n[x].log == last && n[x].has & plan -> n[x].phase = normal; n[x].current = true
      fi
    }
    p = 0;
    for (x : 0 .. N - 1) { run node(x) }
  }
}
