/*
 * A machine that is resumed from a snapshot of an earlier incarnation (internal/replication/rollback). rollback.pml has what happens within one.
 *
 * Each incarnation has a rank, above the one on its disk. The time of day only makes it likelier that a restored disk's is high enough,
 * so here the clock shows anything. The witness refuses a rank that is no higher than the one that it echoes. It may restart, and then has only a
 * short list of stored ranks. An incarnation does nothing with the witness before it has taken an echo of itself, and its replicas do not
 * recover without the witness.
 *
 * Once the witness has worked with an incarnation that the snapshot lacks, the resumed node must get no echo of itself, since
 * that would meet a challenge. A node starts again only if it has been resumed or restored, and then once.
 *
 * A copy of the node's directory says that it is a guest while none of its run's replicas has taken part. An earlier run's may have, and it may be
 * a snapshot too, so here any frame may say so. A guest gets an echo of itself, and the witness records nothing. That would hide a rollback from
 * an incarnation that the witness has heard. Other copies are started beside the node and stopped again, any number of times.
 *
 * Each -DNO_* removes one rule, and must fail.
 */
#define INCARNATIONS 5
#define max(a, b) ((a) > (b) -> (a) : (b))

typedef Node { byte id, rank; bool works }
#define copy(to, from) to.id = from.id; to.rank = from.rank; to.works = from.works

Node node, snapshot;
byte last = 1, backup, heardID, echoed, clock;
/* The two highest ranks that the witness has heard, or one of them twice. */
byte lower, higher;
bool saved, resumed, knows, restored;
/* A bit for each incarnation that the witness has ever heard. */
byte heard;

inline begin(above) {
  select(clock : 0 .. 3);
  last++; node.id = last; node.works = false;
#ifdef NO_RANK_FROM_DISK
  node.rank = max(clock, 1);
#else
  node.rank = max(above + 1, clock);
#endif
  clock = 0; resumed = false
}

#ifdef NO_STORED_RANKS
#define isStored(rank) false
#else
#define isStored(rank) (rank == lower || rank == higher)
#endif
#ifdef NO_FLOOR
#define isBelow(rank) false
#else
#define isBelow(rank) (rank < lower)
#endif
#ifdef NO_REFUSAL
#define refuses(rank) false
#else
#define refuses(rank) (echoed >= rank || isStored(rank) || isBelow(rank))
#endif
#ifdef NO_CHECK_OF_GUESTS
#define isGuest(i, r) (i != 0)
#else
#define isGuest(i, r) (i != heardID && !refuses(r))
#endif

#define admit(i, r) heardID = i; echoed = r; heard = heard | 1 << i; lower = (higher == 0 || r < higher -> r : higher); higher = max(higher, r)

init {
  node.id = 1; node.rank = 1;
  do
  :: atomic {
    if
    :: last < INCARNATIONS -> begin(node.rank)
    :: backup = node.rank
    :: last < INCARNATIONS && backup != 0 -> restored = true; begin(backup)
    :: !saved && node.works -> saved = true; copy(snapshot, node)
    :: saved && snapshot.id != 0 -> copy(node, snapshot); snapshot.id = 0; resumed = true; restored = true

    :: echoed = 0

    /* A guest's frame. If the witness does not take it for one, it is like any other. */
    :: isGuest(node.id, node.rank) -> assert(!(heard & 1 << node.id))

    /* A frame of another copy, which never takes part. */
    :: select(clock : 1 .. 4);
       if
       :: refuses(clock) -> echoed = higher
       :: else ->
#ifdef NO_GUESTS
          admit(7, clock)
#else
          skip
#endif
       fi;
       clock = 0

    /* A frame to the witness, and its echo. */
    :: true ->
       if
       :: node.id == heardID -> echoed = node.rank
       :: node.id != heardID && refuses(node.rank) -> echoed = higher
       :: else -> admit(node.id, node.rank)
       fi;
       if
       :: heardID != node.id ->
          assert(echoed >= node.rank);
          assert(restored);
          if :: last == INCARNATIONS -> goto done :: else fi;
          restored = false;
#ifdef NO_RAISE
          begin(node.rank)
#else
          begin(echoed)
#endif
       :: else ->
          assert(!resumed || !knows);
          node.works = true;
          knows = knows || snapshot.id != 0 && node.id != snapshot.id
       fi
    fi
  }
  od;
done: skip
}
