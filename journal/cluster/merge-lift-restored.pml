/*
 * merge-lift.pml with rules for a child that may have forgotten its decision (resharding-tables.md). It was not built.
 *
 * A child that has been set back never calls the merge off by itself. It pulls each fence again, and a parent then heeds no
 * call-off from before that pull. A parent that has lifted its fence says so, and the child then calls the merge off again.
 * It holds as it stands, and breaks with each of these:
 *
 *   -DLATE_CALL_OFF  a parent heeds a call-off that was under way before the child was set back
 *   -DPARENT_TOO     the parent that has lifted its fence is set back as well
 */
mtype = { undecided, serving, calledOff };
mtype child = undecided;
bool fenced[2], lifted[2], copied[2], callOff[2], indexCutOver, childWrote, restored, parentRestored;
/* A parent has taken a write after lifting its fence, and something that has read it, such as an index shard or a backup, still has it. */
bool wroteAfterLift;

proctype parent(byte p) {
  do
  :: d_step { !fenced[p] && !lifted[p] -> fenced[p] = true }
#ifdef LATE_CALL_OFF
  :: d_step { fenced[p] && child == undecided -> copied[p] = true }
#else
  :: d_step { fenced[p] && child == undecided -> copied[p] = true; callOff[p] = false }
#endif
  :: d_step { child == calledOff -> callOff[p] = true }
  :: d_step { fenced[p] && callOff[p] -> fenced[p] = false; lifted[p] = true }
  :: d_step { lifted[p] && child == undecided -> child = calledOff }
  :: d_step { !fenced[p] -> assert(!indexCutOver && !childWrote); wroteAfterLift = wroteAfterLift || lifted[p] }
#ifdef PARENT_TOO
  :: d_step { lifted[p] && !parentRestored -> parentRestored = true; lifted[p] = false; fenced[p] = true }
#endif
  od
}

init {
  run parent(0); run parent(1);
  do
  :: d_step { child == undecided && copied[0] && copied[1] -> child = serving; assert(!wroteAfterLift) }
  :: d_step { child == undecided && !restored -> child = calledOff }
  :: d_step { child == serving -> childWrote = true }
  :: d_step { child == serving -> indexCutOver = true }
  :: d_step { !restored -> restored = true; child = undecided; childWrote = false; copied[0] = false; copied[1] = false }
  od
}
