/*
 * A machine whose memory and disk are set back to a snapshot (internal/replication/rollback, host/rollback.go).
 *
 * The node stamps its frames with its run, its log's position, and how many frames it has taken from the peer. The peer echoes
 * the stamps. Once the peer has heard of a frame that the node took after the snapshot, the resumed node must take no frame that
 * the peer sends. If a process has restarted, that holds for a frame that led to a sync. A node that was not set back raises no alarm.
 *
 * One frame can be delayed in each direction, for any time. Others pass it at once, or are lost. A pause is a time without steps.
 *
 * Each -DNO_* removes one rule, and must fail.
 */
#define MAX 2
#define max(a, b) ((a) > (b) -> (a) : (b))

typedef Stamp { byte process, start, position, taken }
typedef Echo { byte process, position, taken, other; bool proves }
#define copy(to, from) to.process = from.process; to.start = from.start; to.position = from.position; to.taken = from.taken

Stamp node, snapshot, late, heard, earlier, spare;
Echo echo;
byte runs = 1;
bool saved, resumed;
bool knows;       /* the peer has heard of something that the snapshot lacks */
bool knowsSync;   /* and of a sync */

inline hear(stamp) {
  if
  :: stamp.process != heard.process ->
     if
     :: stamp.process == earlier.process -> copy(spare, earlier)
     :: else -> copy(spare, stamp)
     fi;
     if :: stamp.process == earlier.process || heard.position >= earlier.position -> copy(earlier, heard) :: else fi;
     copy(heard, spare); heard.start = 0;
     spare.process = 0; spare.start = 0; spare.position = 0; spare.taken = 0
  :: else
  fi;
#ifdef NO_HIGHEST
  heard.position = stamp.position; heard.taken = stamp.taken
#else
  heard.position = max(heard.position, stamp.position); heard.taken = max(heard.taken, stamp.taken)
#endif
}

#ifdef NO_COUNT_OF_TAKEN
#define tookMore(n) false
#else
#define tookMore(n) (n > node.taken)
#endif
#ifdef NO_EARLIER_RUN
#define otherRunPassed(p) false
#else
#define otherRunPassed(p) (p > node.start)
#endif
#ifdef NO_LATER_RUN
#define echoedRunPassed(p) false
#else
#define echoedRunPassed(p) (p > node.start)
#endif

inline take(itsRun, itsPosition, itsCount, othersPosition, due) {
  if
  :: itsRun == node.process && (itsPosition > node.position || tookMore(itsCount) || otherRunPassed(othersPosition)) ||
     itsRun != node.process && echoedRunPassed(itsPosition) ->
     assert(resumed); goto recovers
  :: else -> assert(!(due)); node.taken++
  fi
}

#define mustNotice (resumed && (knowsSync || knows && node.process == snapshot.process))

init {
  node.process = 1; node.position = 1;
  do
  :: atomic {
    if
    :: node.position < MAX + 2 -> node.position++   /* It syncs by itself too, and so counts on. */
    :: runs < 3 -> runs++; node.process = runs; node.start = node.position; node.position++; node.taken = 0; echo.proves = echo.proves && knowsSync
    :: !saved -> saved = true; copy(snapshot, node)
    :: saved && !resumed -> resumed = true; copy(node, snapshot)
    :: hear(node);
       if
       :: saved && !resumed ->
          knows = knows || node.taken > snapshot.taken; knowsSync = knowsSync || node.position > snapshot.position
       :: else
       fi
    :: late.process == 0 -> copy(late, node)
    /* The transport lets nothing of a process follow its successor. */
    :: late.process != 0 && late.process == heard.process -> hear(late)
    :: node.taken < MAX -> take(heard.process, heard.position, heard.taken, earlier.position, mustNotice)
    :: echo.process == 0 ->
       echo.process = heard.process; echo.position = heard.position; echo.taken = heard.taken; echo.other = earlier.position; echo.proves = mustNotice
    :: echo.process != 0 && node.taken < MAX -> take(echo.process, echo.position, echo.taken, echo.other, echo.proves)
    fi
  }
  od;
recovers: skip
}
