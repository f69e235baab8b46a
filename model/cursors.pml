/*
 * The position of a change feed's reader (internal/shard/base/positions.go), through elections, restores, and a feed
 * that is switched off and on.
 *
 * One shard commits changes, each with a time by a clock that may be wrong, or only moves its time on. Its disks may be
 * copied, perhaps with a last commit that the next leader abandons, and may be put back, which makes that commit good.
 *
 * If the shard takes the reader's position, the reader must have exactly the shard's changes up to that time. And
 * unless a disk was put back or the feed was switched off, the shard must take it.
 *
 *   -DNO_TIMELINES    only an era begins a new name, and an election does not;
 *   -DNO_ENDS         a position is not held to the time at which its timeline ended;
 *   -DNO_NEW_NAME     a feed that is switched on again goes on under its leader's name.
 */
#define STEPS 6
#define IDS   (STEPS + 2)

typedef Shard {
  byte time, name;
  byte end[IDS];    /* by name: the time at which it ended, or 0 */
  byte at[IDS]      /* by change: its time, or 0 if the shard does not have it */
}

Shard s, copy;
byte step, myTime, myName, seen;
bool copied, mayExpire;
hidden byte k, has;

inline assign(to, from) {
  to.time = from.time; to.name = from.name;
  for (k : 0 .. IDS - 1) { to.end[k] = from.end[k]; to.at[k] = from.at[k] }
  skip
}

inline rename(shard) { shard.end[shard.name] = shard.time; shard.name = step }
inline commit(shard, later) { shard.time = shard.time + later; shard.at[step] = shard.time }

#ifdef NO_TIMELINES
#define elect() skip
#else
#define elect() rename(s)
#endif
#ifdef NO_ENDS
#define ended (s.end[myName] != 0)
#else
#define ended (myTime <= s.end[myName])
#endif
#define taken (myName == s.name && myTime <= s.time || ended)

inline changesThrough(limit) {
  has = 0;
  for (k : 0 .. IDS - 1) { has = has | (s.at[k] != 0 && s.at[k] <= limit) << k }
  skip
}

active proctype shardAndReader() {
  s.time = 1; myTime = 1;
  for (step : 1 .. STEPS) {
    if
    :: d_step { commit(s, 1) }
    :: d_step { commit(s, 2) }
    :: s.time++
    :: d_step { elect() }
    :: d_step { rename(s) }   /* a power cut */
    :: d_step { !copied -> copied = true; assign(copy, s) }
    :: d_step { !copied -> copied = true; assign(copy, s); commit(copy, 2); elect() }
    :: d_step { copied -> assign(s, copy); rename(s); mayExpire = true }
    /* A write while the feed is off leaves no row, so it lies before every position. */
    :: d_step {
         mayExpire = true; s.at[step] = 1; s.time++;
         for (k : 0 .. IDS - 1) { s.end[k] = 0 }
#ifndef NO_NEW_NAME
         s.name = step;
#endif
         skip }
    :: d_step {
         if
         :: taken ->
            changesThrough(myTime); assert(has == seen);
            changesThrough(s.time); seen = has; myTime = s.time; myName = s.name
         :: else -> assert(mayExpire)
         fi }
    fi
  }
}
