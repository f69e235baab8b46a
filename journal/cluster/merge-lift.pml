/*
 * A design that was not built (resharding-tables.md): the child's log decides a merge, and a parent lifts its fence if the
 * child has called the merge off. It holds as it stands, and breaks with each of these:
 *
 *   -DBY_FENCES  an index shard cuts over once it has both fences, as it does today
 *   -DRESTORE    the child is set back once to before its decision
 */
mtype = { undecided, serving, calledOff };
mtype child = undecided;
bool fenced[2], lifted[2], copied[2], told[2], indexCutOver, childWrote, restored;

proctype parent(byte p) {
  do
  :: d_step { !fenced[p] && !lifted[p] -> fenced[p] = true }
  :: d_step { fenced[p] -> copied[p] = true }
  :: d_step { fenced[p] -> told[p] = true }
  :: d_step { fenced[p] && child == calledOff -> fenced[p] = false; lifted[p] = true }
  /* It takes a write, of which an index shard that has cut over would never hear. */
  :: d_step { !fenced[p] -> assert(!indexCutOver && !childWrote) }
  od
}

init {
  run parent(0); run parent(1);
  do
  :: d_step { child == undecided && copied[0] && copied[1] -> child = serving }
  :: d_step { child == undecided -> child = calledOff }
  :: d_step { child == serving -> childWrote = true }
#ifdef BY_FENCES
  :: d_step { told[0] && told[1] -> indexCutOver = true }
#else
  :: d_step { child == serving -> indexCutOver = true }
#endif
#ifdef RESTORE
  :: d_step { !restored -> restored = true; child = undecided; childWrote = false }
#endif
  od
}
