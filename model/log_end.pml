/*
 * How a node knows that its Raft log has not lost its end (internal/storage/raftlog/end.go).
 *
 * The log is a count of frames, and the end file has two slots. The power fails at any step, and leaves the slot that
 * was being written old, new or bad. While the node is down, damage may take frames off the end, and spoil any slots.
 *
 * A start that raises no alarm has every confirmed frame. And power cuts alone raise none.
 *
 *   -DNO_TURNS      one slot takes every record;
 *   -DNO_BEYOND     a bad slot always passes for a torn one;
 *   -DNO_AMENDING   a frame's start is not recorded first.
 */
#define FRAMES 6
#define BAD 255

byte slot[2], length = 1, confirmed; /* The segment's header counts as the first frame. */
bit latest;
bool damaged;

inline put(value) {
  if
  :: slot[latest] = value
  :: slot[latest] = value; goto down
  :: slot[latest] = BAD; goto down
  :: goto down
  fi
}

active proctype node() {
  bool alarm;
down:
  do
  :: length > 0 -> length--; damaged = true
  :: slot[0] = BAD; damaged = true
  :: slot[1] = BAD; damaged = true
  :: break
  od;
  latest = slot[1] >= slot[0];
#ifdef NO_BEYOND
  alarm = length < (slot[latest] == BAD -> slot[1 - latest] : slot[latest]);
#else
  alarm = (slot[latest] == BAD -> length <= slot[1 - latest] : length < slot[latest]);
#endif
  assert(alarm || length >= confirmed);
  assert(!alarm || damaged);
  if
  :: alarm
  :: else ->
#ifndef NO_AMENDING
     put(length);
#endif
     do
     :: length < FRAMES ->
        length++;
#ifndef NO_TURNS
        latest = 1 - latest;
#endif
        put(length);
        confirmed = length
     :: goto down
     od
  fi
}
