/*
 * A copied directory may catch up, but never decides (internal/storage/fingerprint, internal/replication/rejoin/unwitnessed.go).
 *
 * Three nodes hold one shard. A disk is reduced to the writes that it has, which are bits, to whether its view has
 * the give-up, and to its fingerprint. Each node has one backup, which is taken at any time and restored any number
 * of times, as new files or over the old ones. Nobody adopts a copy. An operator may give up nodes 1 and 2, and
 * the writes that node 0 lacks are then excused, unless they were on a disk that a copy has replaced.
 *
 * A node renews a fingerprint that a backup has read, before it acknowledges another write (fingerprint.Watch).
 *
 * Each -DNO_* removes one rule, and must fail.
 */
#ifndef WRITES
#define WRITES 1
#endif

#define OWN 0
#define CATCHING_UP 1
#define COPIED 2

byte writes[3], origin[3], backupWrites[3], backupOrigin[3];
bool knowsGiveUp, backupKnowsGiveUp;  /* of node 0 */
bool fits[3] = true;                  /* the fingerprint describes its own file */
bool renewed[3] = true;               /* since the backup was taken */
bool up[3] = true, current[3] = true;
byte acknowledged, next = 1;
byte ownWrites;                       /* all that node 0 has ever had */
bool restored, gaveUp;

#define serves(i) (up[i] && current[i])
#define others(i) (!knowsGiveUp && serves((i + 1) % 3) && serves((i + 2) % 3))

#ifdef NO_WAITING
#define mayDecide(i) true
#define answersRecoveryPoll(i) up[i]
#elif defined(NO_SILENCE)
#define mayDecide(i) (origin[i] == OWN)
#define answersRecoveryPoll(i) up[i]
#elif defined(NO_WAITING_ONCE_CONFIRMED)
#define mayDecide(i) (origin[i] != COPIED)
#define answersRecoveryPoll(i) (up[i] && origin[i] != COPIED)
#else
#define mayDecide(i) (origin[i] == OWN)
#define answersRecoveryPoll(i) (up[i] && origin[i] != COPIED)
#endif

inline renew(i) { fits[i] = true; renewed[i] = true }

inline store(i) {
  writes[i] = writes[i] | next;
  ownWrites = ownWrites | writes[0];
#ifndef NO_RENEWAL
  if :: !renewed[i] -> renew(i) :: else fi
#endif
}

proctype node(byte i) {
  byte j = (i + 1) % 3, k = (i + 2) % 3;
  do
  /* A majority serves. It must have every acknowledged write, and may take another. */
  :: d_step { serves(i) && serves(j) && (!knowsGiveUp || i == 1) ->
       writes[i] = writes[i] | writes[j]; writes[j] = writes[i];
       assert((acknowledged & ~writes[i]) == 0);
       store(i); store(j); acknowledged = acknowledged | next; next = (next * 2) % (1 << WRITES) }
  :: d_step { i == 0 && serves(0) && knowsGiveUp ->
       assert((acknowledged & ~writes[0]) == 0);
       store(0); acknowledged = acknowledged | next; next = (next * 2) % (1 << WRITES) }

  :: d_step { i == 0 && up[0] && !up[1] && !up[2] && !knowsGiveUp &&
#ifndef NO_REFUSED_GIVE_UP
       origin[0] == OWN &&
#endif
       true -> knowsGiveUp = true; gaveUp = true;
       current[0] = true; acknowledged = acknowledged & ownWrites; renew(0) }

  :: d_step { up[i] -> up[i] = false; current[i] = false }
  :: d_step { fits[i] ->
       backupWrites[i] = writes[i]; backupOrigin[i] = origin[i]; renewed[i] = false;
       if :: i == 0 -> backupKnowsGiveUp = knowsGiveUp :: else fi }
  :: atomic { !up[i] ->
       restored = true; writes[i] = backupWrites[i]; origin[i] = backupOrigin[i];
       if :: i == 0 -> knowsGiveUp = backupKnowsGiveUp :: else fi;
       if :: fits[i] = false; renewed[i] = true :: fits[i] = !renewed[i] fi }

  :: d_step { !up[i] -> up[i] = true;
#ifdef NO_REMEMBERING
       origin[i] = OWN;
#endif
       if :: !fits[i] -> origin[i] = COPIED :: else fi;
       renew(i);
       assert(restored || origin[i] == OWN) }

  /* A copy gets the latest view from a catalog that may live on other nodes, and its writes from two current ones. */
  :: d_step { up[i] && origin[i] == COPIED -> origin[i] = CATCHING_UP; renew(i);
       if :: i == 0 -> knowsGiveUp = gaveUp :: else fi }
  :: d_step { up[i] && !current[i] && others(i) ->
       writes[i] = writes[j] | writes[k]; current[i] = true; ownWrites = ownWrites | writes[0]; renew(i) }
  :: d_step { up[i] && origin[i] == CATCHING_UP &&
#ifndef NO_CATCHING_UP
       current[i] &&
#endif
       true -> origin[i] = OWN; renew(i) }

  /* Unconfirmed, a node goes on with the best of the disks, once all that its view lists have shown the same view. */
  :: d_step { !current[i] && mayDecide(i) && !knowsGiveUp && answersRecoveryPoll(0) && answersRecoveryPoll(1) && answersRecoveryPoll(2) ->
       writes[i] = writes[0] | writes[1] | writes[2]; current[i] = true; ownWrites = ownWrites | writes[0]; renew(i) }
  :: d_step { i == 0 && !current[0] && mayDecide(0) && knowsGiveUp && answersRecoveryPoll(0) -> current[0] = true }
  od
}

init { atomic { run node(0); run node(1); run node(2) } }
