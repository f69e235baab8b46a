/*
 * A sign-up in one commit's time. This is NOT built: journal/speed/sign-ups-in-one-commit.md says why.
 *
 * Two records, on two base shards, want one value. Each shard logs its record as staged while the index shard logs the
 * claim, and the caller is answered once both are logged. The decision is logged afterwards. A base shard's new leader
 * cannot know whether the caller was answered, so it claims again, and goes by that.
 *
 * The index shard's leader first reserves the value in memory, and a write is staged only after that. Each reservation
 * has that leader's term. If the index loses its log, it grants nothing until it has seen what every source has staged.
 *
 * No two records have the value, an acknowledged write is never aborted, and a read after it finds the record.
 *
 *   -DNO_STAGING       the record commits on the reservation alone, which is a claim from memory;
 *   -DNO_CLAIMING_AGAIN  a new leader aborts what it finds staged, as it does with any attempt today;
 *   -DNO_HELD_WATERMARK  its watermark passes the staged attempt, which ends the claim;
 *   -DNO_WAITING_READS   a read passes over a staged record;
 *   -DNO_SAME_TERM     the caller is answered early although another leader than the one that reserved has logged the claim;
 *   -DNO_RESERVATION   a write is staged at once, as in CockroachDB. That holds until the index loses its log (-DKEEPS_LOG).
 */
#define NOBODY 2

#define IDLE      0
#define STAGED    1
#define COMMITTED 2
#define ABORTED   3

byte record[2], reservedIn[2];
bool granted[2], prompt[2], inherited[2], acknowledged[2];

/* The index shard: its leader's term and reservation, and the logged holder of the value. */
byte term = 1, reserved = NOBODY, holder = NOBODY;
bool lost, unconfirmed;

#ifdef NO_RESERVATION
#define mayStage(s) true
#else
#define mayStage(s) (reservedIn[s] != 0)
#endif
#if defined(NO_RESERVATION) || defined(NO_SAME_TERM)
#define mayAnswer(s) true
#else
#define mayAnswer(s) (reservedIn[s] == term)
#endif

active [2] proctype base() {
  byte s = _pid;
end:
  do
  :: d_step { reservedIn[s] == 0 && !unconfirmed && reserved == NOBODY && holder == NOBODY -> reserved = s; reservedIn[s] = term }
#ifdef NO_STAGING
  :: d_step { record[s] == IDLE && mayStage(s) -> record[s] = COMMITTED }
#else
  :: d_step { record[s] == IDLE && mayStage(s) -> record[s] = STAGED }
#endif
  :: d_step { mayStage(s) && record[s] != ABORTED && !unconfirmed && holder != 1 - s && reserved != 1 - s ->
       holder = s; granted[s] = true; prompt[s] = mayAnswer(s) }
  :: d_step { record[s] == STAGED && granted[s] && prompt[s] && !inherited[s] -> acknowledged[s] = true }
  :: d_step { record[s] == STAGED && granted[s] -> record[s] = COMMITTED }
  /* The claim is refused as a duplicate, or the first leader gives it up at the deadline. */
  :: d_step { record[s] == STAGED && !granted[s] && (record[1 - s] == COMMITTED || !inherited[s]) -> record[s] = ABORTED }
  :: d_step { record[s] == STAGED && !inherited[s] -> inherited[s] = true; granted[s] = false }
#ifdef NO_CLAIMING_AGAIN
  :: d_step { record[s] == STAGED && inherited[s] -> record[s] = ABORTED }
#endif
#ifdef NO_HELD_WATERMARK
  :: d_step { inherited[s] && record[s] == STAGED && !granted[s] && holder == s -> holder = NOBODY }
#endif
  :: d_step { record[s] == ABORTED && (holder == s || reserved == s) ->
       holder = (holder == s -> NOBODY : holder); reserved = (reserved == s -> NOBODY : reserved) }
#ifdef NO_WAITING_READS
  :: d_step { record[s] == STAGED -> assert(!acknowledged[s]) }
#endif
  :: d_step { acknowledged[s] && record[s] == ABORTED -> assert(false) }
  :: d_step { record[0] == COMMITTED && record[1] == COMMITTED -> assert(false) }
  od
}

/* An attempt that its first leader still has is awaited, as it is today. */
#define settled(s) (record[s] >= COMMITTED || inherited[s] || record[s] == IDLE && reservedIn[s] == 0 && !granted[s])
#define mayWin(s)  (record[s] == COMMITTED || record[s] == STAGED && record[1 - s] != COMMITTED && \
                    (record[1 - s] != STAGED || reservedIn[s] >= reservedIn[1 - s]))

active proctype index() {
end:
  do
  :: d_step { term < 3 -> term++; reserved = NOBODY }
#ifndef KEEPS_LOG
  :: d_step { !lost -> lost = true; unconfirmed = true; term++; reserved = NOBODY; holder = NOBODY;
       granted[0] = granted[0] && !inherited[0]; granted[1] = granted[1] && !inherited[1] }
#endif
  /* Of two staged writes the later reservation wins. Had the earlier been acknowledged, there would have been no later one. */
  :: d_step { unconfirmed && settled(0) && settled(1) && mayWin(0) -> holder = 0; unconfirmed = false }
  :: d_step { unconfirmed && settled(0) && settled(1) && mayWin(1) -> holder = 1; unconfirmed = false }
  :: d_step { unconfirmed && settled(0) && settled(1) && !mayWin(0) && !mayWin(1) -> unconfirmed = false }
  od
}
