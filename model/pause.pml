/*
 * A pause that stops all of a node's clocks (docs/design.md, section 6). An index shard's leader, node 0, holds a source
 * lease, and stays leader. Nodes 1 and 2 are its followers, or two other nodes if it has none. Any one answer passes a round.
 * Any step may be delayed for ever. Before the fetch is sent, any clocks may stop. From then on those of one node may.
 * A follower may restart, which begins its clock again. A query is read before its round, as a page is, or after it.
 * The age that it reports must be no less than the fetch's true age as the query arrived: leases and lag both go by it.
 * Each -DNO_* removes one rule, and must fail.
 */
#define END     3
#define UNKNOWN 100

byte now, clock[3], stops;
bit runOf[3];
typedef Reading { bool any; bit start; byte time, asked }
Reading sent[3], heard[3], noted[3];   /* on its way back; the last to arrive; that one as the fetch was sent */
bool open[3];                          /* the question of the last round is on its way */
byte askedAt;
bool fetched, arrived, roundAfter, late[3], witness[3];
byte fetchedAt, fetchedTruly;

#define copy(a, b) a.any = b.any; a.start = b.start; a.time = b.time; a.asked = b.asked
#define raise(x) age = ((x) > age -> (x) : age)

inline tick(n) { if :: clock[n]++ :: !fetched || stops == n fi }

inline note(f) {
  copy(noted[f], heard[f]);
#ifdef NO_PLAIN_READING
  noted[f].time = noted[f].time + clock[0] - heard[f].asked   /* It supposes that the follower's clock has run since. */
#endif
}

inline ageBy(f) {
  if
  :: !witness[f]
#ifndef NO_RUN_CHECK
  :: witness[f] && noted[f].any && noted[f].start != heard[f].start -> age = UNKNOWN
#endif
  :: witness[f] && !noted[f].any ->
#ifndef NO_UNKNOWN_AGE
     age = UNKNOWN
#endif
  :: else -> raise(heard[f].time - noted[f].time + readAt - heard[f].asked)
  fi
}

active proctype clocks() {
  select (stops : 0 .. 1);
end:
  do
  :: atomic { now < END -> now++; tick(0); tick(1); clock[2]++ }
  :: d_step { !runOf[1] -> runOf[1] = 1; clock[1] = 0 }
  od
}

active proctype leader() {
end:
  do
  :: d_step { askedAt = clock[0]; open[1] = true; roundAfter = arrived;
#ifdef BOTH
       open[2] = true
#endif
     }
  :: d_step { !fetched -> fetched = true; fetchedAt = clock[0]; fetchedTruly = now; note(1); note(2) }
  od
}

active [2] proctype follower() {
  byte f = _pid - 1;
end:
  do
  :: d_step { open[f] -> open[f] = false; late[f] = roundAfter;
       sent[f].any = true; sent[f].start = runOf[f]; sent[f].time = clock[f]; sent[f].asked = askedAt }
  :: d_step { sent[f].any -> copy(heard[f], sent[f]);
#ifdef NO_ROUND_AFTER_ARRIVAL
       witness[f] = true
#else
       witness[f] = late[f]
#endif
     }
  od
}

active proctype query() {
  byte trueAge, readAt, age;
end:
  d_step { fetched -> arrived = true; trueAge = now - fetchedTruly }
  readAt = clock[0];
endRound:
  d_step { witness[1] || witness[2] ->
    age = readAt - fetchedAt;
#ifndef NO_OTHER_CLOCKS
    ageBy(1); ageBy(2);
#endif
    assert(age >= trueAge)
  }
}
