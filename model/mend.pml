/*
 * Whose entries may fill a hole in a log (rejoin.MayMend, internal/replication/replica/damage.go).
 *
 * Each of three machines has a second disk, at first a backup from the start. It may reboot on either, so a history that a restore
 * has abandoned may come back, and have another entry under the same term. A log has one entry at most.
 *
 * Any log may have a hole at any moment, and that has swallowed whatever restart would show a disk to be stale. So only the
 * rule keeps an entry of another history out. Damage may also take the vector under which the entry was logged, and the replica is then unsure.
 * Disks that contradict each other are taken to elect no leader, since their lineages rule that out.
 *
 * Each -DNO_* removes one rule, and must fail.
 */
#ifndef REBOOTS
#define REBOOTS 4
#endif
#ifndef TERMS
#define TERMS 2
#endif
#define N        3
#define bit(i)   (1 << (i))
#define in(i, s) (((s) >> (i) & 1) != 0)

typedef Disk {
  byte term;
  byte entry, entryTerm;
  byte nonces;           /* the incarnations that it has lived through, of which 0 is the first */
  byte loggedUnder[N]
}

/* Machine i runs on disk on[i], which is i or i + N. */
Disk d[2 * N];
byte on[N], incarnation[N]; bool current[N];
byte leader = N, reboots, terms;

hidden byte i, j, k, best;
hidden byte clash;

#define disk(m)     d[on[m]]
#define differ(m, o) (disk(m).entry != disk(o).entry && disk(m).entryTerm == disk(o).entryTerm)

/* Machine m judges its own disk by a message from o. */
#define mayMend(m, o) (current[m] || in(disk(o).loggedUnder[m], disk(m).nonces))
#ifdef NO_DOUBT
#define mayMendUnsure(m) true   /* The vector that is left names only first incarnations. */
#else
#define mayMendUnsure(m) current[m]
#endif
#ifdef NO_CHECK_BY_LENDER
#define lends(m, o) true
#else
#define lends(m, o) (mayMend(m, o) || mayMendUnsure(m))
#endif
#ifdef NO_CHECK_BY_BORROWER
#define takes(m, o) true
#else
#define takes(m, o) mayMend(m, o)
#endif

inline check() {
  for (i : 0 .. N - 1) {
    for (j : 0 .. N - 1) { assert(!(differ(i, j) && lends(j, i) && takes(i, j))) }   /* i is mended from another history */
  }
  skip
}

inline log(m, what, itsTerm) {
  disk(m).entry = what; disk(m).entryTerm = itsTerm;
  for (k : 0 .. N - 1) { disk(m).loggedUnder[k] = incarnation[k] }
}

inline reboot(m, from) {
  reboots++; leader = N; on[m] = from; current[m] = false;
  incarnation[m] = reboots; disk(m).nonces = disk(m).nonces | bit(reboots);
  check()
}

proctype machine(byte me) {
  do
  :: d_step { reboots < REBOOTS -> reboot(me, me) }
  :: d_step { reboots < REBOOTS -> reboot(me, me + N) }
  /* All answer each other. This one leads if it is as up to date as any, and those that have rebooted catch up with it. */
  :: d_step { terms < TERMS && !differ(0, 1) && !differ(0, 2) && !differ(1, 2) &&
       disk(me).entryTerm >= disk((me + 1) % N).entryTerm && disk(me).entryTerm >= disk((me + 2) % N).entryTerm ->
       terms++; leader = me; best = 0;
       for (i : 0 .. N - 1) { if :: disk(i).term > best -> best = disk(i).term :: else fi }
       for (i : 0 .. N - 1) {
         disk(i).term = best + 1;
         if :: !current[i] && disk(i).entry != disk(me).entry -> log(i, disk(me).entry, disk(me).entryTerm) :: else fi;
         current[i] = true
       }
       check() }
  /* An entry is named after the election of its leader. */
  :: d_step { leader == me && !disk(me).entry -> log(me, terms, disk(me).term); check() }
  :: d_step { leader != N && disk(leader).entry && disk(me).entry != disk(leader).entry -> log(me, disk(leader).entry, disk(leader).entryTerm); check() }
  od
}

init {
  byte m;
  atomic {
    for (m : 0 .. N - 1) { on[m] = m; current[m] = true; d[m].nonces = bit(0); d[m + N].nonces = bit(0); run machine(m) }
  }
}
