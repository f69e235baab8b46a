/*
 * A leader's lease (docs/design.md, section 2). Replica 0 leads, and no other may be elected while it counts on its lease.
 * Only the next term is modelled, since whoever is in it promises the old leader nothing more.
 *
 * Time passes in ticks. In each, the leader's clocks advance by 4 and a follower's by 5, which is the bound on drift.
 * A slower follower needs no case of its own, since one that is free may always wait.
 * Any message may be delayed for ever. The leader may be suspended, or have its wall clock set back, but not both.
 * It may hand over, and never learn whether that worked. A follower may restart, and forget its promise.
 * With -DTWIN any one replica may be replaced by a copy while the original runs on. With -DMOVE the leader adds a
 * voter, which a candidate may not know of. Each -DNO_* removes one rule, and must fail.
 */
#ifdef MOVE
#define N 4
#elif !defined(N)
#define N 3
#endif
#define SMALL (N < 5)             /* Five replicas have sound clocks, no restarts, and one candidate. */
#define PROMISE 10
#ifdef NO_DRIFT_ALLOWANCE
#define LEASE 10
#else
#define LEASE 8
#endif

typedef Age { byte monotonic = LEASE, wall = LEASE }
#define older(a) a.monotonic = (suspended || a.monotonic >= LEASE -> a.monotonic : a.monotonic + 4); \
                 a.wall = (setBack || a.wall >= LEASE -> a.wall : a.wall + 4)
#define copy(a, b) a.monotonic = b.monotonic; a.wall = b.wall
#if defined(NO_WALL_CLOCK)
#define fresh(a) (a.monotonic < LEASE)
#elif defined(NO_MONOTONIC_CLOCK)
#define fresh(a) (a.wall < LEASE)
#else
#define fresh(a) (a.monotonic < LEASE && a.wall < LEASE)
#endif

/* The leader. It has one round under way, which stands for any of them. */
Age asked, counted[N];
byte answered[N];                 /* a promise for that round is on its way back: 1, or 2 if its giver has fenced the twin */
bool leads = true, renounced, suspended, setBack, maySuspend;
byte told;                        /* the follower to which "campaign now" is on its way, or 0 */
byte voters = (N == 4 -> 3 : N);

byte bound[N];                    /* how long each is still silent, by its own clock */
bool voting[N], moved[N];        /* it has stopped promising, in order to vote; it is in the next term */
byte candidate = N, votes;
bool handOver, elected;

/* The original of the twin runs on. It promises as ever, but those who have fenced it do not heed it. */
byte twin = N;
bool fenced[N], recovering;
byte i, n;

#define takesPart(f) (f != twin || !recovering)
#ifdef NO_STOPPING
#define willing(f) (!moved[f])
#else
#define willing(f) (!moved[f] && !voting[f])
#endif
#ifdef NO_WAIT_TO_CAMPAIGN
#define mayCampaign(f) true
#else
#define mayCampaign(f) (bound[f] == 0)
#endif
#ifdef NO_WAIT_TO_VOTE
#define mayVote(f) true
#else
#define mayVote(f) (bound[f] == 0)
#endif

inline presume(f) {
#ifdef NO_SILENCE_AFTER_RESTART
  bound[f] = 0
#else
  bound[f] = PROMISE
#endif
}

active proctype clocks() {
  if :: SMALL -> maySuspend = true :: skip fi;
end:
  do
  :: atomic {
       if :: SMALL -> suspended = maySuspend; setBack = !maySuspend :: skip fi;
       d_step {
         older(asked);
         for (i : 1 .. N - 1) { older(counted[i]) };
         for (i : 0 .. N - 1) { bound[i] = (bound[i] > 5 -> bound[i] - 5 : 0) };
         suspended = false; setBack = false; i = 0
       }
     }
  od
}

active proctype leader() {
end:
  do
  :: d_step { leads -> asked.monotonic = 0; asked.wall = 0; for (i : 1 .. N - 1) { answered[i] = 0 }; i = 0 }
#ifdef MOVE
  :: voters = N
#endif
  :: d_step { n = 1;
       for (i : 1 .. voters - 1) { n = n + fresh(counted[i]) };
       assert(!(leads && !renounced && 2 * n > voters && elected));
       i = 0; n = 0
     }
  od
}

/* A follower's node answers rounds beside the replica's own work. */
active [N - 1] proctype node() {
  byte f = _pid - 1;
end:
  do
  :: d_step { f < voters && !answered[f] && takesPart(f) && willing(f) -> bound[f] = PROMISE; answered[f] = 1 + fenced[f] }
  :: d_step { f == twin && !answered[f] -> answered[f] = 1 }   /* the original */
  :: d_step { answered[f] == 1 + fenced[0] -> answered[f] = 0;
#ifdef NO_AGE_FROM_QUESTION
       counted[f].monotonic = 0; counted[f].wall = 0
#else
       copy(counted[f], asked)
#endif
     }
  od
}

inline vote(f) {
  moved[f] = true; voting[f] = false; bound[f] = 0;
  votes++;
  leads = leads && (f != 0 || twin == 0)
}

active [N] proctype replica() {
  byte f = _pid - N - 1;
end:
  do
  :: d_step { takesPart(f) && candidate == N && (SMALL || f == N - 1) && f < voters && (f > 0 || twin == 0) && mayCampaign(f) -> voting[f] = true; candidate = f };
     d_step { vote(f) }
  :: d_step { takesPart(f) && candidate < N && !moved[f] && mayVote(f) -> voting[f] = true };
     d_step { vote(f) }
  :: d_step { SMALL && f > 0 && f != twin && !moved[f] -> presume(f) }   /* it restarts */

#ifdef TWIN
  :: d_step { twin == N && !moved[f] && (SMALL || f <= 1) -> twin = f; recovering = true; bound[f] = 0 }
  :: d_step { twin < N && f != twin && !fenced[f] -> fenced[f] = true;
#ifndef NO_FORGETTING
       if :: f == 0 -> counted[twin].monotonic = LEASE; counted[twin].wall = LEASE :: else fi
#endif
     }
  :: d_step { f == twin && recovering ->
       for (i : 0 .. N - 1) { n = n + fenced[i] };
       if :: 2 * n > N -> recovering = false; fenced[f] = (f > 0); presume(f) :: else fi;
       i = 0; n = 0
     }
#else
  :: d_step { f > 0 && f < voters && leads && told == 0 -> told = f;
#ifndef NO_RENOUNCING
       renounced = true
#endif
     }
  :: d_step { f > 0 && told == f && !moved[f] && candidate == N -> candidate = f; handOver = true; vote(f) }
  :: d_step { handOver && !moved[f] -> vote(f) }
#endif
  /* A candidate that knows only of the first three voters counts only those. */
  :: d_step { f == candidate && (2 * votes > N || N == 4 && f < 3 && votes - moved[N - 1] >= 2) -> elected = true }
  od
}
