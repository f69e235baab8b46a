/*
 * A resumed machine meets a partner that is as far behind, before the one that knows better (internal/replication/rollback/challenge.go).
 *
 * Node A is resumed. Its partner B has not heard it since the snapshot, and has therefore noticed a silence or restarted. The
 * witness has, and is in reach: it answers before A's patience ends. A frame of the witness from before the snapshot may still be
 * in A's buffers. B must never heed A's replicas, since the two would be a majority without the witness's writes.
 * Nor may it confirm A's term to a third node.
 *
 * Each -DNO_* removes one rule, and must fail.
 */
#define MAX 4
#define max(a, b) ((a) > (b) -> (a) : (b))

typedef Node { byte takenInAll, asked, askedAfter, met, echoed, buffered }
#define copy(to, from) to.takenInAll = from.takenInAll; to.asked = from.asked; to.askedAfter = from.askedAfter; to.met = from.met; \
  to.echoed = from.echoed; to.buffered = from.buffered

Node a, snapshot;
byte challenge = 1;   /* B's */
byte heardByWitness;
bool saved, resumed, gap, heeded;

init {
  do
  :: atomic {
    if
    :: !saved -> saved = true; copy(snapshot, a)
    :: saved && !resumed -> resumed = true; gap = true; copy(a, snapshot)
    :: !saved && challenge < 3 -> gap = true

    /* A frame from A to B. */
    :: (!saved || resumed) ->
#ifndef NO_CHALLENGE
       if :: gap -> challenge++ :: else fi;
#endif
       gap = false;
       heeded = (a.met == challenge);
       assert(!resumed || !heeded)
    /* B confirms A's term. */
#ifdef NO_DOUBT_OF_LEADER
    :: assert(!resumed)
#else
    :: heeded && !gap -> assert(!resumed)
#endif
    /* From B to A. */
    :: (!saved || resumed) && a.takenInAll < MAX ->
       a.takenInAll++;
       if :: a.asked != challenge -> a.asked = challenge; a.askedAfter = a.takenInAll :: else fi

    /* From A to the witness, and back. Any frame that it sends to the resumed node shows the rollback (rollback.pml). */
    :: !resumed -> heardByWitness = a.takenInAll
    :: !resumed && a.buffered == 0 -> a.buffered = heardByWitness + 1
    :: resumed -> goto recovers
    :: a.buffered != 0 && a.takenInAll < MAX ->
       a.takenInAll++;
#ifdef NO_FRESH_ECHO
       a.echoed = a.takenInAll;
#else
       a.echoed = max(a.echoed, a.buffered - 1);
#endif
       a.buffered = 0

#ifdef NO_WAITING
    :: a.met = a.asked
#else
    :: a.echoed >= a.askedAfter -> a.met = a.asked
#endif
    fi
  }
  od;
recovers: skip
}
