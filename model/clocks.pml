/*
 * The votes on the time (internal/meta/clustertime, catalog/clocks.go and catalog/agent/clock.go).
 *
 * Of three nodes, one at a time has a wall clock that is fast or slow. Any monotonic clock may leap, and any node may
 * restart. Node 0 leads the catalog, and votes among the clocks in the heartbeats. Node 1 also reads its peers' clocks.
 * Each time is given by how it differs from the true one.
 *
 * The agreed time, which deletes records, is never ahead. The time that dates a commit is right.
 *
 * A clock that was mended is heard once before it goes wrong again, since the catalog could not tell that from a clock
 * that has stayed wrong. Nodes that are long gone, and so lose their say among five or more, are left out. So are drift
 * and heartbeats that were long on their way. One scene breaks, and is a known limit:
 *
 *   -DIMPATIENT   where nobody knows the time and no majority agrees, the clocks that are up decide in the end.
 *
 *   -DNO_TURNS         a reading keeps its vote after another clock has been set;
 *   -DNO_STAND_IN      the time so far does not stand in for a silent clock;
 *   -DNO_FORGETTING    the leader keeps its readings and its time through a leap;
 *   -DNO_LEAP_CHECK    a node stays sure of the time through a leap;
 *   -DNO_WAITING       a node that is not sure dates a commit by its wall clock;
 *   -DNO_STEADINESS    a clock that was set during a node's round may vote against that node's;
 *   -DNO_NEW_ROUND     a round goes on when the node's own clock is set;
 *   -DNO_MAJORITY      a node takes the time of the first peer that answers.
 *
 * With -DJUMPS any number of wall clocks may be fast at once. Commits may then be dated wrongly, but the ceiling
 * (clustertime/ceiling.go) still keeps the agreed time from being ahead. Nodes carry the ceiling for the next leader, and
 * it is logged for when none does. A restart here is a reboot, since a node's marker keeps its ceiling through any other.
 * No monotonic clock leaps here, since that and a jump together are time that has passed.
 *
 *   -DNO_CEILING       the agreed time is whatever most clocks show;
 *   -DNO_LOGGING       where no node has carried the ceiling, it begins again at the cluster's time.
 */
#ifndef FAULTS
#define FAULTS 3
#endif
#define SLOW  1
#define RIGHT 2
#define FAST  3 /* 0 is no time. */

byte faults, wall[3] = RIGHT, sure[3];
bool unheard[3]; /* mended since its last heartbeat */

/* The leader's readings: what each clock showed, that as carried forward, and the time that its node knew. */
byte shown[3], carried[3], told[3], cluster;
bool inTurn[3];

/* Node 1's round. */
bool asking, unsteady[3];
byte answer[3], peersTime;

/* The leader's ceiling, and the one that each node carries. The one in the log is right. */
byte ceiling, kept[3];

hidden byte j, soFar, result;

#define count(f, t)  ((f(0) == t) + (f(1) == t) + (f(2) == t))
#define any(f)       (3 - count(f, 0))
/* The earlier middle one of some votes, with `soFar` for each that is missing. */
#ifdef NO_STAND_IN
#define standIns(f)  0
#else
#define standIns(f)  (soFar != 0 -> count(f, 0) : 0)
#endif
#define votes(f, t)  (count(f, t) + (soFar == t -> standIns(f) : 0))
#define all(f)       (any(f) + standIns(f))
#define median(f)    (2 * votes(f, SLOW) >= all(f) -> SLOW : (2 * votes(f, FAST) > all(f) -> FAST : RIGHT))

#define voting(i)    (inTurn[i] -> carried[i] : 0)
#define showing(i)   (inTurn[i] -> shown[i] : 0)
#define knowing(i)   told[i]
#define answering(i) (i == 1 -> wall[1] : (unsteady[i] && answer[i] != wall[1] -> 0 : answer[i]))
#define keeping(i)   kept[i]
#define onWall(i)    wall[i]
#define later(t)     (t == 0 || t == FAST -> t : t + 1)

inline endRound() { asking = false; answer[0] = 0; answer[2] = 0; unsteady[0] = false; unsteady[2] = false; peersTime = 0 }

inline forgetReadings() {
  for (j : 0 .. 2) { shown[j] = 0; carried[j] = 0; told[j] = 0; inTurn[j] = false }
  cluster = 0; ceiling = 0
}

inline forgetTime(i) {
  sure[i] = 0;
  if
  :: i == 1 -> endRound()
  :: else
  fi
}

inline leap(i) {
#ifdef NO_LEAP_CHECK
  sure[i] = later(sure[i]);
#else
  forgetTime(i);
#endif
  if
  :: i == 0 ->
#ifdef NO_FORGETTING
     for (j : 0 .. 2) { carried[j] = later(carried[j]); told[j] = later(told[j]) }
     cluster = later(cluster)
#else
     forgetReadings()
#endif
  :: else
  fi
}

inline heartbeat(i) {
#ifndef NO_TURNS
  for (j : 0 .. 2) { inTurn[j] = inTurn[j] && carried[i] == wall[i] }
#endif
  shown[i] = wall[i]; carried[i] = wall[i]; told[i] = sure[i]; inTurn[i] = true; unheard[i] = false
}

#ifdef IMPATIENT
#define decides(f) true
#else
#define decides(f) (soFar != 0 || count(f, result) >= 2)
#endif

#ifdef NO_LOGGING
#define logged cluster
#else
#define logged RIGHT
#endif

inline moveCeiling() {
  soFar = 0;
  ceiling = (ceiling != 0 -> ceiling : (any(keeping) > 0 -> median(keeping) : logged));
  ceiling = (cluster < ceiling -> cluster : ceiling)
}

inline vote() {
#if defined(JUMPS) && !defined(NO_CEILING)
  moveCeiling();
  assert(count(showing, FAST) < 2 || ceiling != FAST);
#else
  assert(count(showing, FAST) < 2);
#endif
  soFar = 0;
  soFar = (cluster != 0 || any(knowing) == 0 -> cluster : median(knowing));
  result = median(voting);
  cluster = (decides(voting) -> result : cluster)
}

inline countClocks() {
  soFar = peersTime;
  result = median(answering);
  if
#ifdef NO_MAJORITY
  :: answer[2] != 0 -> sure[1] = answer[2]; endRound()
#endif
  :: decides(answering) -> sure[1] = result; endRound()
  :: else
  fi
}

#define mayGoWrong(i) (count(onWall, RIGHT) == 3 && !unheard[i])

inline setClock(i, t) {
  wall[i] = t;
#ifndef NO_STEADINESS
  unsteady[i] = unsteady[i] || asking && i != 1 && answer[i] == 0;
#endif
#ifndef NO_NEW_ROUND
  if
  :: i == 1 -> endRound()
  :: else
  fi;
#endif
  skip
}

active [3] proctype node() {
  do
#ifdef JUMPS
  :: d_step { faults < FAULTS -> faults++; setClock(_pid, FAST) }
  :: d_step { ceiling != 0 -> kept[_pid] = ceiling }
#else
  :: d_step { faults < FAULTS && mayGoWrong(_pid) -> faults++; setClock(_pid, FAST) }
  :: d_step { faults < FAULTS && mayGoWrong(_pid) -> faults++; setClock(_pid, SLOW) }
  :: d_step { faults < FAULTS -> faults++; leap(_pid); skip }
  :: d_step { sure[_pid] != 0 -> assert(sure[_pid] == RIGHT) }
#endif
  :: d_step { wall[_pid] != RIGHT -> setClock(_pid, RIGHT); unheard[_pid] = true }
  :: d_step { faults < FAULTS -> faults++; forgetTime(_pid); kept[_pid] = 0 }
  :: d_step { heartbeat(_pid) }
  :: d_step { cluster != 0 -> forgetTime(_pid); sure[_pid] = cluster }
#ifdef NO_WAITING
  :: d_step { sure[_pid] == 0 -> assert(wall[_pid] == RIGHT) }
#endif
  :: d_step { faults < FAULTS && _pid == 0 -> faults++; forgetReadings() } /* A new term begins. */
  :: d_step { _pid == 0 && any(voting) > 0 -> vote() }
  :: d_step { _pid == 1 && sure[1] == 0 -> endRound(); asking = true }
  :: d_step { _pid != 1 && asking && answer[_pid] == 0 -> answer[_pid] = wall[_pid]; peersTime = (sure[_pid] != 0 -> sure[_pid] : peersTime) }
  :: d_step { _pid == 1 && asking -> countClocks(); skip }
  od
}
