/*
 * A unique index that is unconfirmed goes on beside a source that is stalled (internal/shard/index/unique/stalled.go).
 *
 * One record takes a value. Its claim is logged at the index shard, and its commit then reaches any of the source's
 * three replicas. Each of those may have applied it, if a majority has it, and may have trimmed its change log since.
 * Then the power fails. One replica of the source stays dark. The others return on their own disks, on copied files or
 * on block-exact snapshots, and so may the majority of the index shard, which then has forgotten the claim.
 * One of the others may instead have stayed up as the leader, with a claim that it has yet to log.
 *
 * The index shard may give the value to another record only if no disk that is running knows of the first, and only if
 * a snapshot has hidden a commit that was acknowledged. Each -DNO_* removes one rule, and must fail.
 */
#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1))
#define RUNNING 3

/* Each is a set of the source's replicas. */
byte logged, applied, trimmed, snapshots, copies, claiming;
byte clean;   /* has reported, and not named the value */

inline some(s, among) { select (s : 0 .. 7); s = s & (among) }

init {
  bool committed;
  atomic {
    some(logged, 7);
    committed = size(logged) >= 2;
    some(applied, committed * logged);
    some(trimmed, applied)
  }
  atomic {
    some(snapshots, RUNNING);
    some(copies, RUNNING & ~snapshots);
    logged = logged & ~(snapshots | copies); applied = applied & logged; trimmed = trimmed & logged;
    some(claiming, 1 & ~(snapshots | copies | logged))
  }

  clean = RUNNING & ~logged;
#ifdef NO_UNAPPLIED
  clean = RUNNING & ~applied;
#endif
#ifdef NO_TRIM_CHECK
  clean = clean | RUNNING & trimmed;
#endif
#ifndef NO_ATTEMPTS
  clean = clean & ~claiming;
#endif
#ifndef NO_SILENT_COPIES
  clean = clean & ~copies;
#endif

#ifdef NO_EVERY_REPLICA
  clean != 0;
#else
  clean == RUNNING;
#endif
  assert(!((logged | claiming) & RUNNING) && (!committed || snapshots))
}
