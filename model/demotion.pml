/*
 * The restart rule beside a demoted voter (internal/replication/membership and rejoin). restart.pml has the rule with fixed voters.
 *
 * Replica 0 leads term 1. It may demote replica 2 and promote it again at any time, since it may be wrong about who is absent.
 * It logs one write, at any point, and every other entry must survive as well.
 * Every log is a prefix of its log, so a length stands for it. In term 2 anybody may campaign, and the winner does nothing.
 *
 * The disk of replica 0 or 1 is copied at any moment of term 1, and at any later one process TWIN starts from the copy. The original goes on
 * beside it. A process that takes no steps is down, hung or cut off. Everything is synced at once.
 *
 * Each -DNO_* removes one rule, and must fail. So must -DNO_RECOVERY_ALONE, which asserts that the twin never does without replica 2.
 *
 * -DTIE adds the tie-breaks of version 0.1.0, for which a recovery must still allow (rejoin/tiebreak.go). It lets the catalog
 * know the order of incarnations. forks.pml shows that it cannot, which is why none is granted any more.
 * Either voter may ask the catalog for one at any time,
 * and the request may be delayed for any time. The one that is chosen counts replica 2 as a voter. With -DCOPIED=2 the twin
 * is of that replica, and -DNO_GOING_ON asserts that it never helps to commit anything without an answer of replica 1.
 */
#ifndef ENTRIES
#define ENTRIES 4
#endif
#ifndef CAMPAIGNS
#define CAMPAIGNS 1
#endif

#define TWIN   3
#define ABSENT 2
#define bit(i) (1 << (i))
#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))

mtype = { write, demote, promote, seal, off, recovering, catchingUp, normal }

typedef Process {
  mtype phase = normal;
  byte length; byte applied;
  bool inTerm2; bool voted; bool candidate; byte votes;
  bool fenced   /* it knows of the twin's incarnation */
}

Process n[4];
byte copied;   /* the replica that the twin is a copy of */
bool elected;
byte campaigns, electedWith;

/* The leader's log, with the group after each entry. */
mtype kind[ENTRIES + 1];
bool demoted[ENTRIES + 1], unsealed[ENTRIES + 1];
byte lastChange, committed, match[3];
bool leads = true, written;

/* The twin's recovery. */
byte answered, target, newest;
bool promotionLogged, sawTerm2;
byte unpromotedIn;   /* the group of the other voter, if its answer has shown no promotion logged */

/* Tie-breaks. A group is known by the index of its last change. Each process has asked for one group, and holds a grant for one. */
byte groupAt[ENTRIES + 1], askedFor[4], holds[4];
byte grantAt, grantTo;
bool listed;      /* the catalog has recorded the twin's incarnation */
byte grantSeen;   /* the grant in the view that shows this to the twin */
byte unled;       /* the length that replica 2 has reported without a vote */
bool chosenAnswered;

hidden byte k;

#define id(p)       ((p) == TWIN -> copied : (p))
#define inRaft(p)   (n[p].phase == catchingUp || n[p].phase == normal)
#define heeds(p, q) (id(p) != id(q) && inRaft(p) && inRaft(q) && n[p].fenced == n[q].fenced)
#define votes(p)    (id(p) != ABSENT || !demoted[n[p].applied])
/* A majority is two either way. While replica 2 is demoted it is not one of them. */
#define majority(set, at) ((set & 3) == 3 || !demoted[at] && (set & 4) && (set & 3))
#define group(p)     groupAt[n[p].applied]
#define lastLogged(p) groupAt[n[p].length]
#define tied(p)      (n[p].phase == normal && id(p) != ABSENT && demoted[n[p].applied] && !unsealed[n[p].applied])
#ifdef NO_PROMOTION_FIRST
#define unchanged(p) true
#else
#define unchanged(p) (lastLogged(p) == group(p) || kind[lastLogged(p)] == promote && groupAt[lastLogged(p) - 1] == group(p))
#endif
#define chosen(p)    (tied(p) && holds[p] == group(p) && unchanged(p))
#define enough(p, set) (majority(set, n[p].applied) || chosen(p) && (set & 4))
#define holders(i)  (1 | (match[1] >= i -> 2 : 0) | (match[2] >= i -> 4 : 0))
#define pending(what) (lastChange > n[0].applied && kind[lastChange] == what)

#if defined(NO_WITHHOLDING_DEMOTION)
#define withheld pending(promote)
#elif defined(NO_WITHHOLDING_PROMOTION)
#define withheld pending(demote)
#else
#define withheld (pending(demote) || pending(promote))
#endif
#ifdef NO_SEAL
#define settled(at) true
#else
#define settled(at) (!unsealed[at])
#endif
#ifdef NO_LOGGED_PROMOTION
#define spared (demoted[newest] && settled(newest))
#else
#define spared (demoted[newest] && settled(newest) && (!promotionLogged || unpromotedIn == groupAt[newest]))
#endif

#if !defined(TIE)
#define mayHaveCounted false
#elif defined(NO_LISTING)
#define mayHaveCounted (grantAt >= groupAt[newest])
#else
#define mayHaveCounted (!listed || grantSeen >= groupAt[newest])
#endif
#if !defined(TIE) || defined(NO_FETCH)
#define fetches false
#elif defined(NO_FETCH_FROM_PROMOTED)
#define fetches (demoted[newest] && mayHaveCounted)
#else
#define fetches (!demoted[newest] || mayHaveCounted)
#endif
#define hasAnswers (copied == ABSENT -> (answered == 3 || chosenAnswered) : \
  ((answered & bit(1 - copied)) && ((answered & bit(ABSENT)) || spared && !mayHaveCounted)))

inline append(what) {
  n[0].length++; k = n[0].length; kind[k] = what;
  demoted[k] = (what == demote || what != promote && demoted[k - 1]);
  unsealed[k] = (what == demote || what == promote || what == write && unsealed[k - 1]);
  if :: what != write -> lastChange = k :: else fi;
  groupAt[k] = lastChange
}

inline enterTerm2(p) { n[p].inTerm2 = true; if :: p == 0 -> leads = false :: else fi }

/* Whoever learns of the twin forgets what the original has said. The original never does, which is the worst that it can do. */
inline fence(p) {
  if
  :: n[p].fenced
  :: else ->
     n[p].fenced = true; n[p].candidate = false; n[p].votes = 0;
     if :: p == 0 -> leads = leads && match[copied] <= committed; match[copied] = 0 :: else fi
  fi
}

inline noteChanges(p) {
  newest = max(newest, n[p].applied);
  for (k : n[p].applied + 1 .. n[p].length) { promotionLogged = promotionLogged || kind[k] == promote }
  skip
}

/* The code leans on this only if it must discount the answer of replica 2. Here the twin always may. */
inline noteUnpromoted(p) {
  unpromotedIn = group(p);
#ifndef NO_UNPROMOTED_WITNESS
  for (k : n[p].applied + 1 .. n[p].length) { unpromotedIn = (kind[k] == promote -> 0 : unpromotedIn) }
#endif
  skip
}

inline advance() {
  if
  :: n[TWIN].phase == recovering && hasAnswers ->
#ifdef NO_RECOVERY_ALONE
     assert(answered & bit(ABSENT));
#endif
     if :: fetches -> n[TWIN].length = max(n[TWIN].length, unled) :: else fi;
     unled = 0; chosenAnswered = false;
     n[TWIN].phase = catchingUp; n[TWIN].inTerm2 = n[TWIN].inTerm2 || sawTerm2; n[TWIN].voted = n[TWIN].inTerm2;
     answered = 0; newest = 0; promotionLogged = false; unpromotedIn = 0; sawTerm2 = false
  :: else
  fi;
  if :: n[TWIN].phase == catchingUp && n[TWIN].length >= target -> n[TWIN].phase = normal; target = 0 :: else fi
}

#define mayAppend (leads && n[0].length < ENTRIES)
#define mayChange (mayAppend && lastChange <= n[0].applied)

active proctype leader() {
  do
  :: d_step { mayAppend && !written -> written = true; append(write) }
  :: d_step { mayChange && unsealed[n[0].length] -> append(seal) }
  :: d_step { mayChange && !unsealed[n[0].length] && !demoted[n[0].length] -> append(demote) }
  :: d_step { mayChange && !unsealed[n[0].length] && demoted[n[0].length] -> append(promote) }
#ifdef TIE
  /* This stands for any change that leaves the voters as they are. */
  :: d_step { mayChange && !unsealed[n[0].length] && demoted[n[0].length] -> append(seal) }
#endif
  /* As in the library, a change takes effect only when it is applied. */
  :: d_step { leads && committed < n[0].length && enough(0, holders(committed + 1)) ->
#ifdef NO_GOING_ON
       assert(!(copied == ABSENT && n[0].fenced && !n[1].fenced && match[1] <= committed));
#endif
       committed++; assert(!elected || electedWith >= committed) }
  :: d_step { leads && n[0].applied < committed -> n[0].applied++ }
  od
}

#define self n[me]

#ifdef NO_FORMER_INCARNATIONS
#define isListed(p) (p != TWIN || listed)
#else
#define isListed(p) (p == TWIN -> listed : (p != copied || !listed))
#endif
#ifdef NO_CHOICE
#define isFree(p) true
#else
#define isFree(p) (askedFor[p] > grantAt || askedFor[p] == grantAt && grantTo == id(p))
#endif

inline vote(c) {
  n[c].candidate && heeds(me, c) && !self.voted && n[c].length >= self.length && (me != TWIN || n[c].length >= target) ->
  enterTerm2(me); self.voted = true; n[c].votes = n[c].votes | bit(id(me))
}

proctype process(byte me) {
  do
  /* A message from the leader, with the next entry or without. */
  :: d_step { leads && heeds(me, 0) && !self.inTerm2 && self.length < n[0].length && !(id(me) == ABSENT && withheld && !chosen(0)) ->
       self.length++; self.applied = max(self.applied, min(committed, self.length)); match[id(me)] = self.length; advance() }
  :: d_step { leads && heeds(me, 0) && !self.inTerm2 -> self.applied = max(self.applied, min(committed, self.length)) }

  :: d_step { self.phase == normal && votes(me) && !self.voted && campaigns < CAMPAIGNS ->
       campaigns++; enterTerm2(me); self.voted = true; self.candidate = true; self.votes = bit(id(me)) }
  :: d_step { vote((me + 1) % 4) }
  :: d_step { vote((me + 2) % 4) }
  :: d_step { vote((me + 3) % 4) }
  :: d_step { self.candidate && enough(me, self.votes) ->
       assert(!elected);                   /* two leaders in a term */
       assert(self.length >= committed);   /* a lost write */
       elected = true; electedWith = self.length; self.candidate = false; self.votes = 0 }

  :: d_step { me != TWIN && me != copied && n[TWIN].phase != off -> fence(me) }
  :: d_step { id(me) != copied && n[TWIN].phase == recovering && !(answered & bit(me)) ->
       fence(me); answered = answered | bit(me); sawTerm2 = sawTerm2 || self.inTerm2; noteChanges(me);
       if :: votes(me) -> target = max(target, self.length) :: else fi;   /* A learner sets no target. */
       if :: me != ABSENT && copied != ABSENT -> noteUnpromoted(me) :: else fi;
#ifdef TIE
       if :: !votes(me) -> unled = self.length :: else fi;
#ifdef NO_UNCHANGED_GROUP
       chosenAnswered = chosenAnswered || chosen(me);
#else
       chosenAnswered = chosenAnswered || chosen(me) && lastLogged(me) == group(me);
#endif
#endif
       advance() }

#ifdef TIE
  :: d_step { tied(me) && !askedFor[me] -> askedFor[me] = group(me) }
  :: d_step { askedFor[me] > holds[me] && isListed(me) && isFree(me) ->
#ifdef NO_NAMED_INCARNATION
       holds[id(me)] = askedFor[me];
#endif
       grantAt = askedFor[me]; grantTo = id(me); holds[me] = grantAt }
  :: d_step { me == TWIN && self.phase != off && !listed && copied != ABSENT -> listed = true; grantSeen = grantAt; advance() }
#endif
  od
}

init {
  byte i;
  atomic {
    n[TWIN].phase = off;
#ifdef COPIED
    copied = COPIED;
#else
    select(i : 0 .. 1); copied = i;
#endif
    for (i : 0 .. 3) { run process(i) }
  }
  d_step { campaigns == 0 -> n[TWIN].length = n[copied].length; n[TWIN].applied = n[copied].applied }
  d_step { n[TWIN].phase = recovering; n[TWIN].fenced = true; noteChanges(TWIN) }
}
