/*
 * How eras pass through a split or a merge. reshard.pml shows that a child gets every row. This model takes
 * that for granted, and asks what happens when a shard or the catalog loses its latest changes at any moment of a step.
 *
 * There is one parent, and it may get a child twice, since a step that is cancelled begins again. A shard is the set of
 * writes that it has. Any shard may be rolled back to a backup, which it cannot tell from a power cut. A backup of the parent may
 * end in a seal that the next leader abandoned. The catalog may forget its cutover, and then begins an era of its own.
 * The random jump of an era is modelled as a jump to LSNs that nobody has used.
 *
 * It checks that:
 *   - no version is given out twice;
 *   - a token passes if and only if the shard that has the record has its write;
 *   - no shard answers while the index has a write that the shard has lost;
 *   - a sealed parent's last LSN never moves, for the index and the children each work out the children's first from it;
 *   - no write is lost, unless a shard was rolled back after it;
 *   - a replica of the parent is deleted only if its heir has all its writes.
 *
 * Each -DNO_* removes one rule, and must fail.
 */
#ifndef WRITES
#define WRITES 2
#endif
#ifndef RESTORES
#define RESTORES 2
#endif
#define PARENT 0
#define JUMP   8

#define LISTED   0
#define CUT_OVER 1
#define ENDED    2
byte step, child = 1;
bool forgot;
bool heard = true;   /* The parent has logged a definition of the catalog's present era. */
byte replica;        /* the writes of one replica of the parent, which may have been away since any time */
bool deleted;

typedef Shard {
  bool defined, sealed, eraDue, unreconciled;
  byte lsn;
  byte has;      /* one bit for each write whose effect it has */
  byte covers    /* one bit for each write whose token it accepts */
}
Shard s[3], backup[3];
bool rebooted[3];
byte writes, restores, jumps, version[WRITES];
byte unnamed[3];  /* the writes that each shard took before it had an era, and whose tokens so name none */
byte safe;       /* the writes since the last restore */
byte indexHas;

inline copy(to, from) {
  to.defined = from.defined; to.sealed = from.sealed; to.eraDue = from.eraDue; to.unreconciled = from.unreconciled;
  to.lsn = from.lsn; to.has = from.has; to.covers = from.covers
}

/* A node that has been rolled back, or has heard of the catalog's new era, has a current view. Any other may lag. */
bool current[3];
#ifdef NO_REFUSAL_BY_VIEW
#define listed(i) true
#else
#define listed(i) (i == PARENT -> step == LISTED || !current[i] : i == child && step != LISTED)
#endif
#define answers(i) (s[i].defined && !s[i].sealed && !rebooted[i] && !s[i].eraDue && !s[i].unreconciled && listed(i))

proctype shard(byte i) {
  byte w;
end:
  do
  :: d_step { answers(i) && writes < WRITES ->
       s[i].lsn++;
       for (w : 0 .. WRITES - 1) { assert(version[w] != s[i].lsn) };
       w = 1 << writes; version[writes] = s[i].lsn; writes++;
#ifdef NO_ERA_AT_BIRTH
       if :: s[i].lsn < JUMP -> unnamed[i] = unnamed[i] | w :: else fi;
#endif
       s[i].has = s[i].has | w; s[i].covers = s[i].covers | w; safe = safe | w; indexHas = indexHas | w; w = 0 }
  :: answers(i) && (s[i].covers != s[i].has || (safe | indexHas) & ~s[i].has) -> assert(false)

  /* The first command after a reboot. */
  :: d_step { rebooted[i] ->
       rebooted[i] = false;
#ifdef NO_ERA_DUE_BEHIND_SEAL
       s[i].eraDue = s[i].eraDue || !s[i].sealed
#elif defined(NO_ERA_DUE_BEFORE_FILL)
       s[i].eraDue = s[i].eraDue || s[i].defined
#else
       s[i].eraDue = true
#endif
     }
  :: d_step { !rebooted[i] && s[i].eraDue && s[i].defined &&
#ifdef NO_FIXED_END
       true ->
#else
       !s[i].sealed ->
#endif
       assert(!s[i].sealed);
       jumps++; s[i].lsn = JUMP * jumps; s[i].eraDue = false; s[i].unreconciled = true }
  :: d_step { s[i].unreconciled && !s[i].sealed && !rebooted[i] && listed(i) ->
       s[i].unreconciled = false; indexHas = s[i].has }

  :: d_step { restores < RESTORES && !rebooted[i] -> copy(backup[i], s[i]) }
  :: d_step { restores < RESTORES && !rebooted[i] && i == PARENT && step == CUT_OVER ->
       copy(backup[i], s[i]); backup[i].sealed = true }
  :: d_step { restores < RESTORES ->
       restores++; copy(s[i], backup[i]); rebooted[i] = true; current[i] = true; safe = 0 }
  od
}

active proctype resharding() {
  byte w;
  atomic { s[PARENT].defined = true; backup[PARENT].defined = true; run shard(0); run shard(1); run shard(2) };
end:
  do
  :: d_step { step == LISTED && !s[child].defined -> step = CUT_OVER; current[PARENT] = false }
  :: d_step { step == CUT_OVER && !rebooted[PARENT] -> s[PARENT].sealed = true; heard = true }
  :: d_step { step == LISTED && !rebooted[PARENT] && !heard ->
#ifdef NO_LASTING_SEAL
       s[PARENT].sealed = false;
#endif
       heard = !s[PARENT].sealed }

  /* The last pull. */
  :: d_step { step == CUT_OVER && s[PARENT].sealed && !rebooted[PARENT] && !s[child].defined ->
       s[child].defined = true; s[child].has = s[PARENT].has; s[child].lsn = s[PARENT].lsn + 1;
#ifdef NO_ANCESTORS
       s[child].covers = (1 << writes) - 1;
#else
       s[child].covers = s[PARENT].covers;
#endif
       /* A token that names no era passes if the shard has reached its LSN before its first era. */
       for (w : 0 .. WRITES - 1) {
         if :: version[w] <= s[child].lsn -> s[child].covers = s[child].covers | unnamed[child] & 1 << w :: else fi
       };
       w = 0;
#ifndef NO_INHERITED_ERA
       s[child].eraDue = s[child].eraDue || s[PARENT].eraDue;
#endif
#ifndef NO_INHERITED_DOUBT
       s[child].eraDue = s[child].eraDue || s[PARENT].unreconciled;
#endif
     }
  :: d_step { step == CUT_OVER && s[child].defined -> step = ENDED }
  :: d_step { replica == 0 && step != ENDED -> replica = s[PARENT].has }
  :: d_step { step == ENDED && !deleted &&
#ifdef NO_HEIRS
       true ->
#elif defined(NO_COVERING)
       answers(child) ->
#else
       answers(child) && !(replica & ~s[child].covers) ->
#endif
       deleted = true; assert(!(replica & ~s[child].has)) }

  /* A catalog that has forgotten the cutover goes by what the parent reports. */
  :: d_step { step == CUT_OVER && !forgot ->
       forgot = true; step = LISTED; heard = false;
       if :: !s[PARENT].sealed -> safe = safe & s[PARENT].has :: else fi }   /* Both have lost the cutover. */
  :: d_step { step == LISTED && s[PARENT].sealed ->
       step = CUT_OVER;
#ifndef NO_ERA_AT_SECOND_CUTOVER
       s[child].eraDue = true
#endif
     }
#ifdef NO_FRESH_CHILDREN
  :: d_step { step == LISTED && s[child].defined -> step = CUT_OVER; current[PARENT] = false }
#endif
  :: d_step { step == LISTED && child == 1 &&
#ifdef NO_CONFIRMED_CANCEL
       true ->
#else
       heard && !s[PARENT].sealed ->
#endif
       child = 2 }
  od
}
