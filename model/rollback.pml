/*
 * A machine whose memory and disk are rolled back to a snapshot (internal/replication/rollback, host/rollback.go).
 *
 * The node stamps its frames with its run, its log's position, how many frames it has taken from the peer, and how many of
 * those it has stored. The peer echoes the stamps. The resumed node must take no frame that the peer sends once the peer has heard
 *
 *   - of a frame that the node took after the snapshot, if no process has restarted;
 *   - that the node has stored the count of such a frame, whatever has restarted; or
 *   - of a sync after the snapshot, by a run that the snapshot lacks, or by any if the node restarts before it has synced as much.
 *
 * A node that was not rolled back raises no alarm. With -DDELAYS one frame can be delayed in each direction, for any time. Others pass it at
 * once, or are lost. A pause is a time without steps.
 *
 * Each -DNO_* removes one rule, and must fail.
 */
#define MAX 2
#ifdef DELAYS
#define RUNS 2
#define END 2
#else
#define RUNS 3
#define END 3
#define DELAYS 0
#endif
#define max(a, b) ((a) > (b) -> (a) : (b))

typedef Node { byte process, start, position, taken, stored }
typedef Echo { byte process, position, taken, stored, otherProcess, other; bool proves }
#define copy(to, from) to.process = from.process; to.start = from.start; to.position = from.position; to.taken = from.taken; to.stored = from.stored

Node node, snapshot, late, heard, earlier, spare;
Echo echo;
byte runs = 1, highestStored;
bool saved, resumed;
/* What the peer has heard that the snapshot lacks. */
bool knowsTaken, knowsStored, knowsLaterRun;
byte knownPosition;

inline hear(s) {
  highestStored = max(highestStored, s.stored);
  if
  :: s.process != heard.process ->
     if
     :: s.process == earlier.process -> copy(spare, earlier)
     :: else -> copy(spare, s)
     fi;
     if :: s.process == earlier.process || heard.position >= earlier.position -> copy(earlier, heard) :: else fi;
     copy(heard, spare); heard.start = 0; heard.stored = 0;
     spare.process = 0; spare.start = 0; spare.position = 0; spare.taken = 0; spare.stored = 0
  :: else
  fi;
#ifdef NO_HIGHEST
  heard.position = s.position; heard.taken = s.taken
#else
  heard.position = max(heard.position, s.position); heard.taken = max(heard.taken, s.taken)
#endif
}

#ifdef NO_COUNT_OF_TAKEN
#define tookMore(n) false
#else
#define tookMore(n) (n > node.taken)
#endif
#ifdef NO_STORED_COUNT
#define storedMore(n) false
#else
#define storedMore(n) (n > node.stored)
#endif
#ifdef NO_OTHER_RUN
#define otherRunPassed(p) false
#else
#define otherRunPassed(p) (p > node.start)
#endif
#ifdef NO_ECHOED_RUN
#define echoedRunPassed(p) false
#else
#define echoedRunPassed(p) (p > node.start)
#endif

inline take(ofRun, atPosition, count, countStored, otherRun, ofOther, due) {
  if
  :: storedMore(countStored) || ofRun != node.process && echoedRunPassed(atPosition) ||
     ofRun == node.process && (atPosition > node.position || tookMore(count)) || otherRun != node.process && otherRunPassed(ofOther) ->
     assert(resumed); goto recovers
  :: else -> assert(!(due)); node.taken++
  fi
}

#define sameRun (node.process == snapshot.process)
#define mustNotice (resumed && (knowsStored || sameRun && (knowsTaken || knowsLaterRun) || !sameRun && knownPosition > node.start))

init {
  node.process = 1; node.position = 1;
  do
  :: atomic {
    if
    :: node.position < END -> node.position++   /* It syncs by itself too, and so counts on. */
    :: node.stored < node.taken -> node.stored = node.taken
    :: runs < RUNS ->
       runs++; node.process = runs; node.start = node.position; node.position++; node.taken = node.stored; echo.proves = echo.proves && knowsStored
    :: !saved -> saved = true; copy(snapshot, node)
    :: saved && !resumed -> resumed = true; copy(node, snapshot)
    :: hear(node);
       if
       :: saved && !resumed ->
          knowsTaken = knowsTaken || sameRun && node.taken > snapshot.taken;
          knowsStored = knowsStored || node.stored > snapshot.taken;
          knowsLaterRun = knowsLaterRun || !sameRun;
          knownPosition = node.position
       :: else
       fi
    :: DELAYS && late.process == 0 -> copy(late, node)
    /* The transport lets nothing of a process follow its successor. */
    :: late.process != 0 && late.process == heard.process -> hear(late)
    :: node.taken < MAX -> take(heard.process, heard.position, heard.taken, highestStored, earlier.process, earlier.position, mustNotice)
    :: DELAYS && echo.process == 0 ->
       echo.process = heard.process; echo.position = heard.position; echo.taken = heard.taken; echo.stored = highestStored;
       echo.otherProcess = earlier.process; echo.other = earlier.position; echo.proves = mustNotice
    /* A frame from before the rollback would come by a connection that the snapshot lacks. */
    :: echo.process != 0 && node.taken < MAX && (echo.proves || !resumed) ->
       take(echo.process, echo.position, echo.taken, echo.stored, echo.otherProcess, echo.other, echo.proves)
    fi
  }
  od;
recovers: skip
}
