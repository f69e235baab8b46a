/*
 * A standby's followers (docs/standby.md). Two keys lie on a shard each. Each cut of the backup changes some of them, and
 * a record is the number of the cut that last changed it. Followers die at any step, and their writes arrive whenever they
 * like. A read must have at least the cut that the catalog names, and a promotion must leave exactly one cut, for good.
 * With -DLOSSES a shard may go back to an older disk, and the catalog may begin an era, which its tokens must outlast.
 * Each -DNO_* removes one rule, and must fail.
 */
#define CUTS 2
#define KEYS 2
#define FOLLOWERS 3

byte backup;                       /* its last cut */
byte history[(CUTS + 1) * KEYS];   /* each key's record at each cut */
#define AT(cut, key) history[(cut) * KEYS + (key)]

byte follower, whole, applying;    /* the catalog; the follower is 0 once it is promoted */
bool promoted;
byte logged[KEYS], record[KEYS];   /* each shard's follower, and its record */
byte sent[FOLLOWERS * KEYS];       /* each follower's write to each key that is on its way, or 0 */
byte token[KEYS];                  /* the catalog's: each shard's record at the last whole cut */
byte wrote[KEYS];                  /* the follower's tokens of the writes since */
bool unchecked[KEYS];              /* the shard has begun an era since its token was last checked */

active proctype primary() {
end:
  do
  :: atomic {
       backup < CUTS -> backup++;
       if :: AT(backup, 0) = backup :: AT(backup, 0) = AT(backup - 1, 0) fi;
       if :: AT(backup, 1) = backup :: AT(backup, 1) = AT(backup - 1, 1) fi
     }
  od
}

active [KEYS] proctype shard() {
  byte key = _pid - 1, from;
end:
  do
  :: d_step { logged[key] != follower -> logged[key] = follower }
  :: atomic {
       if
       :: sent[key] -> from = 0
       :: sent[KEYS + key] -> from = 1
       :: sent[2 * KEYS + key] -> from = 2
       fi;
#ifndef NO_FENCE
       if :: logged[key] == from + 1 -> record[key] = sent[from * KEYS + key]; wrote[key] = record[key] :: else fi;
#else
       record[key] = sent[from * KEYS + key];
#endif
       sent[from * KEYS + key] = 0; from = 0
     }
  od
}

/* Each takes over from the one before, which need not have noticed. A refused write looks done to it, but its note fails. */
active [FOLLOWERS] proctype follow() {
  byte me = _pid - KEYS, from, to;
end:
  d_step { !promoted && follower == me - 1 -> follower = me };
#ifndef NO_WAITING_FOR_SHARDS
end_fence:
  logged[0] == me && logged[1] == me;
#endif
end_steps:
  do
  :: d_step {
       follower == me && backup > whole -> from = whole; to = backup;
#ifndef NO_NOTE_OF_APPLYING
       applying = to;
#endif
#ifdef NO_CHANGES_SINCE_THE_WHOLE_CUT
       from = to - 1;
#endif
       sent[(me - 1) * KEYS] = (AT(to, 0) > from -> AT(to, 0) : 0);
       sent[(me - 1) * KEYS + 1] = (AT(to, 1) > from -> AT(to, 1) : 0)
     };
end_writes:
     d_step {
#ifndef NO_WAITING_FOR_WRITES
       !sent[(me - 1) * KEYS] && !sent[(me - 1) * KEYS + 1] &&
#endif
       !unchecked[0] && !unchecked[1] && record[0] >= wrote[0] && record[1] >= wrote[1] &&
       follower == me -> whole = to; applying = 0; from = 0; to = 0; token[0] = record[0]; token[1] = record[1]
     }
  od
}

/* This is the catalog's part of a promotion, with or without a last follower of its own. */
active proctype promote() {
end:
  d_step { follower != 0 && applying == 0 && record[0] >= token[0] && record[1] >= token[1] -> promoted = true; follower = 0 }
}

active proctype reader() {
end:
  do
  :: assert((unchecked[0] || record[0] >= AT(whole, 0)) && (unchecked[1] || record[1] >= AT(whole, 1)))
  :: assert(!promoted || record[0] == AT(whole, 0) && record[1] == AT(whole, 1))
  od
}

#ifdef LOSSES
/* A shard that fails the check stays unchecked. Its table is restored again, which is a new beginning of this model. */
active proctype fault() {
end:
  atomic {
    !promoted && applying == 0 ->
    if :: record[0] = 0 :: skip fi;
#ifndef NO_WAITING_FOR_THE_CHECK
    unchecked[0] = true;
#endif
#ifdef NO_TOKENS_ACROSS_ERAS
    token[0] = 0; token[1] = 0; wrote[0] = 0; wrote[1] = 0;
#endif
  };
end_check:
  d_step { record[0] >= token[0] && record[0] >= wrote[0] -> unchecked[0] = false }
}
#endif
