/*
 * How a node knows that its Raft log has not lost its end (internal/storage/raftlog/end.go and copy.go).
 *
 * The log is a count of frames, and the end file has two slots. A slot is written after its frame is durable, or together
 * with it and then with a copy. The power fails at any step. It leaves a slot without a copy old, new or bad. It leaves
 * each sector of a frame and its copy old or new. While the node is down, damage may take frames off the end, and spoil
 * any slots and copies.
 *
 * A start that raises no alarm has every confirmed frame. And power cuts alone raise none.
 *
 *   -DNO_TURNS      one slot takes every record;
 *   -DNO_BEYOND     a bad slot always passes for a torn one;
 *   -DNO_AMENDING   a frame's start is not recorded first;
 *   -DNO_SPARING    it is, even where the older slot has it, beside a torn copy;
 *   -DNO_COPY       a record without a copy is written together with its frame;
 *   -DNO_SECTOR_SUMS  a spoiled copy passes for a torn one.
 */
#define FRAMES 6
#define BAD 255

mtype = { none, whole, torn, spoiled };
byte slot[2], length = 1, confirmed; /* The segment's header counts as the first frame. */
mtype copy[2] = none;
bit latest;
bool damaged;

#ifdef NO_SECTOR_SUMS
#define looksTorn(i) (copy[i] == torn || copy[i] == spoiled)
#else
#define looksTorn(i) (copy[i] == torn)
#endif
#ifdef NO_COPY
#define COPIED(state) none
#else
#define COPIED(state) state
#endif
#define mends(i) (slot[i] == length + 1 && copy[i] == whole)
#define isShortOf(i) (slot[i] != BAD && length + looksTorn(i) < slot[i])

inline put(value) {
  if
  :: slot[latest] = value; copy[latest] = none
  :: slot[latest] = value; copy[latest] = none; goto down
  :: slot[latest] = BAD; goto down
  :: goto down
  fi
}

inline writeTogether() {
  if
  :: length++; slot[latest] = length; copy[latest] = COPIED(whole)
  :: if
     :: skip
     :: copy[latest] == whole -> copy[latest] = torn /* Its first sector is the old one. */
     :: slot[latest] = length + 1; copy[latest] = COPIED(torn)
     :: slot[latest] = length + 1; copy[latest] = COPIED(whole)
     fi;
     if :: length++ :: skip fi;
     goto down
  fi
}

active proctype node() {
  bool alarm;
down:
  do
  :: length > 0 -> length--; damaged = true
  :: slot[0] = BAD; damaged = true
  :: slot[1] = BAD; damaged = true
  :: copy[0] != none -> copy[0] = spoiled; damaged = true
  :: copy[1] != none -> copy[1] = spoiled; damaged = true
  :: break
  od;
  latest = slot[1] >= slot[0];
  length = length + (mends(0) || mends(1));
  alarm = isShortOf(0) || isShortOf(1);
#ifndef NO_BEYOND
  alarm = alarm || slot[latest] == BAD && length <= slot[1 - latest];
#endif
  assert(alarm || length >= confirmed);
  assert(!alarm || damaged);
  if
  :: alarm
  :: else ->
     if
#ifndef NO_SPARING
     :: copy[latest] == torn && slot[latest] == length + 1 && slot[1 - latest] == length -> latest = 1 - latest
#endif
     :: else ->
#ifndef NO_AMENDING
        put(length);
#endif
        skip
     fi;
     do
     :: length < FRAMES ->
#ifndef NO_TURNS
        latest = 1 - latest;
#endif
        if
        :: length++; put(length)
        :: writeTogether()
        fi;
        confirmed = length
     :: goto down
     od
  fi
}
