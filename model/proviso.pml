/*
 * A page that its leader answers without a round, under a proviso (docs/design.md, section 2). The client asks a follower
 * for its term, run and clock at any time during the call, before the leader reads the page or after.
 * One open order and one source, as in invalidate.pml. Leader 1 does not know when leader 2 replaces it, which needs the vote of
 * the follower, or else its own. Any step may be delayed for ever. With -DPAUSE there is no election. Instead all the clocks of
 * leader 1 may stop at any time, or those of the follower, which may also restart. -DELECTION adds the election to that, in less time. The client has no clock.
 * Once anybody has seen the order closed, no later page may list it. Each -DNO_* removes one rule, and must fail.
 */
#ifdef ELECTION
#define T   1
#define END 2
#else
#define T   2   /* how long a lease lasts */
#define END 3
#endif

byte now, own, clock, stops;      /* true time; the clocks of leader 1 and of the follower; whose may stop */
bit start;                        /* the follower's run */
byte followerTerm = 1;
bool resigned, elected;           /* leader 1 has voted; leader 2 leads */

bool heard, noted; bit heardRun, notedRun;
byte heardClock, notedClock;      /* the follower's last reading at leader 1; that one as its fetch was sent */
bool sent, leased; byte sentAt;
bool arrived, confirmed, shown;   /* the close, at leader 1: a round has passed since it arrived; pages omit the order */
bool otherLeased;                 /* leader 2 has a lease from before the close, and lacks that */

bool committed, isHidden, seen;
byte quietAt;                     /* when the source's last grant has run out */

active proctype time() {
  select (stops : 0 .. 1);
end:
  do
#ifdef PAUSE
  :: atomic { now < END -> now++; if :: own++ :: stops == 0 fi; if :: clock++ :: stops == 1 fi }
  :: d_step { !start -> start = 1; clock = 0 }
#else
  :: d_step { now < END -> now++; own++; clock++ }
#endif
  od
}

active proctype replicas() {
end:
  do
  :: d_step { heard = true; heardRun = start; heardClock = clock }
  :: d_step { !sent -> sent = true; sentAt = own; noted = heard; notedRun = heardRun; notedClock = heardClock }
  :: d_step { sent && !leased && !committed -> leased = true; quietAt = now + T }
  :: d_step { committed -> arrived = true }
  :: d_step { arrived -> shown = true }
  :: d_step { arrived && !elected -> confirmed = true }
#if !defined(PAUSE) || defined(ELECTION)
  :: d_step { followerTerm = 2; elected = true }
  :: d_step { resigned = true; elected = true }
  :: d_step { elected && !committed -> otherLeased = true; quietAt = now + T }
#endif
  od
}

active proctype source() {
end:
  do
  :: d_step { !committed -> committed = true; isHidden = true }
  :: d_step { isHidden && (confirmed && shown || now >= quietAt) -> isHidden = false }
  :: d_step { elected && committed -> otherLeased = false; isHidden = false }     /* leader 2 has the close, and says so */
  :: d_step { committed && !isHidden -> seen = true }
  :: d_step { otherLeased && now < quietAt -> assert(!seen) }                     /* a page of leader 2 */
  od
}

bool calling, seenBefore, attested, answered, omitted, trusted;
byte saidTerm, saidClock, latest; bit saidRun, provisoRun;

active proctype client() {
end:
  do
  :: d_step { !calling -> calling = true; seenBefore = seen }
  :: d_step { (!attested
#ifndef NO_ATTESTATION_IN_CALL
       && calling
#endif
       ) -> attested = true; saidTerm = followerTerm; saidRun = start; saidClock = clock }
  :: atomic { (calling && !answered && !resigned && heard
#ifndef NO_CONFIRMED_CHANGES
       && (!shown || confirmed)
#endif
       ) ->
       select (latest : 0 .. END);                   /* any bound is safe, if the leases are timed up to it */
       answered = true; provisoRun = heardRun; omitted = shown;
       trusted = (!shown && leased && noted && notedRun == heardRun
#ifndef NO_OWN_CLOCK
         && own - sentAt < T
#endif
#ifndef NO_TIMING_TO_THE_BOUND
         && latest < notedClock + T
#else
         && heardClock < notedClock + T
#endif
       ) }
  :: d_step { (answered && attested
#ifndef NO_TERM_CHECK
       && saidTerm == 1
#endif
#ifndef NO_RUN_CHECK
       && saidRun == provisoRun
#endif
#ifndef NO_CLOCK_CHECK
       && saidClock <= latest
#endif
       ) -> assert(!(trusted && seenBefore)); seen = seen || omitted }
  od
}
