/*
 * A duplicate is refused without waiting for any commit of its own (index/unique/claims.go and base/write.go).
 *
 * The rival record takes and gives up a value. Its changes are committed at its shard, arrive at the index shard at
 * any later time, and are logged there later still. The loser's leader has worked its write out on a record that a
 * successor may have changed, under a definition that may have been replaced by one without the index.
 *
 * `duplicate` is right if the rival had the value at some instant of the call, and the write was judged by the record
 * and the definition of some such instant. A refused write must never commit.
 *
 *   -DNO_CATCH_UP       the index shard judges by whatever has arrived;
 *   -DNO_QUEUED_DELETES it goes by a logged entry although a later change has arrived;
 *   -DNO_BARRIER        the loser's leader answers without showing that it leads;
 *   -DNO_SAME_TABLE     it answers although the definition has changed, which has the write tried again.
 */
#define CHANGES 4

/* The rival has the value after each odd change. */
byte committed, received, logged;
#define has(lsn) (lsn % 2 == 1)

bool calling, ownedInCall;
/* The fetch that was sent during the call has been answered, and reaches this far. */
bool fetched;
byte through;

bool deposed, staleInCall, redefined, refused, confirmed, told, written;

#ifdef NO_CATCH_UP
#define caughtUp true
#else
#define caughtUp (fetched && received >= through)
#endif
#ifdef NO_QUEUED_DELETES
#define seemsOwner (has(received) || has(logged))
#else
#define seemsOwner has(received)
#endif
#ifdef NO_BARRIER
#define mayTell refused
#else
#define mayTell (refused && confirmed)
#endif
#ifdef NO_SAME_TABLE
#define sameTable true
#else
#define sameTable (!redefined)
#endif

active proctype world() {
end:
  do
  :: d_step { committed < CHANGES -> committed++; ownedInCall = ownedInCall || calling && has(committed) }
  :: d_step { received < committed -> received++ }
  :: d_step { logged < received -> logged++ }
  :: d_step { !deposed -> deposed = true }
  :: d_step { !redefined && !deposed -> redefined = true }
  :: d_step { !calling -> calling = true; ownedInCall = has(committed); staleInCall = deposed }
  :: d_step { calling && !fetched -> fetched = true; through = committed }
  :: d_step { calling && !refused && caughtUp && seemsOwner -> refused = true }
  /* The barrier begins with the claim, so it may pass before the refusal. */
  :: d_step { calling && !deposed -> confirmed = true }
  :: d_step { mayTell && sameTable && !told -> told = true; assert(ownedInCall && !staleInCall && !written) }
  /* The abort meets another definition, so it has no effect. The next attempt needs no claim. */
  :: d_step { refused && redefined && !deposed && !told -> written = true }
  od
}
