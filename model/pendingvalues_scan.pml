/*
 * A stalled replica lists its pending values by a scan of its records (internal/shard/index/unique/recordscan.go).
 *
 * Its log has three changes, each of which gives a value to a record of its own. Each part of the scan reads one record, as applied then.
 * Between the parts the replica may apply more, or restart with less applied. The last part lists the change log after some LSN,
 * and all that is logged and not applied.
 *
 * Every value beyond the index shard's checkpoint is listed. Each -DNO_* removes one rule, and must fail.
 *
 *   -DNO_LEAST        the change log takes over at the LSN of the first part;
 *   -DNO_CHANGE_LOG   the last part lists only what is not applied.
 */
#define CHANGES 3

byte checkpoint, applied, least, part, shift, lsn;
bool listed[CHANGES + 1];

init {
  select (checkpoint : 0 .. CHANGES);
  select (shift : 0 .. CHANGES - 1);   /* The keys need not be in the order of the changes. */
  for (part : 0 .. CHANGES - 1) {
    select (applied : 0 .. CHANGES);
    lsn = 1 + (part + shift) % CHANGES;
    listed[lsn] = lsn > checkpoint && lsn <= applied;
#ifdef NO_LEAST
    least = (part == 0 -> applied : least)
#else
    least = (part == 0 || applied < least -> applied : least)
#endif
  }
  select (applied : 0 .. CHANGES);
#ifdef NO_CHANGE_LOG
  least = applied;
#endif
  for (lsn : 1 .. CHANGES) {
    assert(lsn <= checkpoint || listed[lsn] || lsn > least || lsn > applied)
  }
}
