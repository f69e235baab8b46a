/*
 * How one node tells its own directory from a copy (internal/storage/fingerprint). copies.pml has what follows from that.
 *
 * The node writes, stops and loses power. Its files are copied to a second directory, and either may be started next.
 * A snapshot reads its files unseen, and they are put back in place. Their owner changes.
 *
 * A directory that the node trusts at a start has every confirmed write. And it trusts the directory that was last its
 * own, unless that has been disowned or restored, or its files were touched after a crash or beside a twin.
 *
 * Each step is atomic, the log has one segment, and the store has data format 6 or later.
 *
 *   -DTWIN        the file system has no birth times or lasting inodes, so a twin's change time is the identity;
 *   -DELSEWHERE   the directories are on two machines, which share no notes, so the operator disowns the original;
 *   -DUNNAMED     no tenure is noted, as for a copy from 0.1.0, so the operator disowns an original that has run again.
 *
 *   -DNO_IDENTITY           a copy keeps the identity, as it would keep a time of modification;
 *   -DNO_DEADLINE           a log that was rewritten is not noticed;
 *   -DNO_NOTE               the machine keeps no note of the directory that was left;
 *   -DNO_NAMING_ORIGINAL    a copy forgets its original when it renews its fingerprint;
 *   -DNO_TENURE             the note names only the fingerprint, which an original replaces if it runs again;
 *   -DNO_LATE_NOTE          the note is made at the copy's first start;
 *   -DNO_DISOWNING          `disown` does nothing.
 */
#ifndef STEPS
#define STEPS 10
#endif
#define NONE 2

typedef Dir {
  byte says;        /* the identity that the fingerprint records, or 0 if there is no directory */
  byte is;          /* the one that the file system shows */
  byte tenure;
  byte writes, lastRun; /* of the log */
  bool own;
  bool dated, late  /* the log has a deadline; its files were changed since the node wrote them */
}

Dir dir[2], snapshot;
byte notedTenure;
byte step = 1, confirmed, running = NONE, home, snapped = NONE;
byte original;             /* what the running copy was made from */
byte markedRun, markedEnd; /* the marker, which a power cut clears */
bool noted[2 * STEPS + 2], touched[2];

#define here  dir[running]
#define other dir[1 - running]

#define vouched (here.lastRun == markedRun && here.writes == markedEnd)
#ifdef TWIN
#define proven (here.says == here.is || vouched)
#else
#define proven (here.says == here.is)
#endif
#ifdef ELSEWHERE
#define needsDisowning true
#elif defined(UNNAMED)
#define needsDisowning (other.says != copiedFrom[running])
#else
#define needsDisowning false
#endif
byte copiedFrom[2]; /* what the operator knows: the identity that a directory's files had when they were copied */

inline assign(to, from) {
  to.says = from.says; to.tenure = from.tenure; to.writes = from.writes; to.lastRun = from.lastRun; to.own = from.own; to.dated = from.dated
}

inline note() {
#if !defined(NO_NOTE) && !defined(ELSEWHERE)
  noted[original] = original != 0;
#endif
  skip
}

inline renew() {
  here.is = step; touched[running] = false;
#ifdef NO_NAMING_ORIGINAL
  here.says = step
#else
  here.says = (original != 0 -> original : step)
#endif
}

inline takeOver() {
#ifndef NO_DISOWNING
  if
  :: other.says != 0 && needsDisowning -> other.own = false; other.is = STEPS + step; other.says = other.is
  :: else
  fi;
#endif
  note();
#if !defined(NO_TENURE) && !defined(ELSEWHERE) && !defined(UNNAMED)
  if
  :: !here.own -> notedTenure++; here.tenure = notedTenure
  :: else
  fi;
#endif
  here.own = true; home = running; original = 0
}

inline start(d) {
  running = d;
  original = (here.says == here.is -> 0 : here.says);
  here.own = here.own && proven && !noted[here.says] && here.tenure == notedTenure && (!here.dated || !here.late || vouched);
  assert(!here.own || here.writes == confirmed);
  assert(here.own || home != d || touched[d]);
#ifdef NO_LATE_NOTE
  note();
#endif
  if
  :: here.own -> takeOver()
  :: else -> home = (home == d -> NONE : home)
  fi;
  renew();
  here.dated = true; here.late = false; here.lastRun = step; markedRun = step; markedEnd = here.writes
}

inline copy(from, to) {
  assign(dir[to], dir[from]);
  copiedFrom[to] = dir[from].says; dir[to].late = true;
#ifdef NO_IDENTITY
  dir[to].is = dir[from].is
#else
  dir[to].is = step
#endif
}

inline restore(d) {
#ifndef NO_DEADLINE
  dir[d].late = dir[d].late || dir[d].writes != snapshot.writes;
#endif
  assign(dir[d], snapshot);
  home = (home == d -> NONE : home); snapped = NONE
}

active proctype node() {
  d_step { dir[0].says = 1; dir[0].is = 1; dir[0].lastRun = 1; dir[0].own = true }
  do
  :: atomic {
       step <= STEPS -> step++;
       if
       :: running == NONE -> start(0)
       :: running == NONE && dir[1].says != 0 -> start(1)
       :: running != NONE && here.own -> confirmed++; here.writes = confirmed; markedEnd = confirmed
       :: running != NONE && !here.own -> here.writes = confirmed; markedEnd = confirmed; takeOver(); renew()
       :: running != NONE -> running = NONE; original = 0
       :: running != NONE -> renew(); here.dated = false; running = NONE; original = 0
       :: running == NONE && home != NONE -> dir[home].late = true; touched[home] = touched[home] || dir[home].dated
       :: running = NONE; original = 0; markedRun = 0; markedEnd = 0
       :: running == NONE && home == 0 && dir[1].says == 0 -> copy(0, 1)
       :: running != NONE -> assign(snapshot, here); snapped = running
       :: running == NONE && snapped != NONE -> restore(snapped)
#ifdef TWIN
       :: home != NONE -> dir[home].is = step; touched[home] = true
#endif
       fi
     }
  od
}
