/*
 * One disk forks, and both of its branches live on (internal/replication/rejoin). demotion.pml has the steps of a
 * recovery and of a demotion. Here each is atomic, which leaves room for many of them.
 *
 * The disk of any one of three replicas is copied at any moment. Either branch may then reboot and recover, again and
 * again. Either may also go on as if its disk were current, since a marker or an escrow can vouch for a directory that
 * was left long ago. Any two replicas commit an entry, which may demote the third or promote it again.
 *
 * No pair may ever go on from a log that lacks a committed entry. -DNO_FENCE must fail. So must -DTIE, the tie-breaks
 * of version 0.1.0: the catalog lets a voter go on with the demoted one, unless it has seen a later incarnation follow.
 */
#define ENTRIES 4
#define REBOOTS 3
#define BRANCH  3
#define NOBODY  3

byte forked, committed, reboots;
/* For each disk: its log's length, whom that has demoted, and the latest incarnation of the forked replica known. */
byte length[4], demoted[4] = NOBODY, knows[4];
bool runs[4] = true;
bool copied;

/* The catalog hears of some incarnations, and takes the last to arrive for the newest. */
byte listed, former, chosen = NOBODY;

#define id(p)        ((p) % BRANCH + (p) / BRANCH * forked)
#define third(p, q)  (3 - id(p) - id(q))
#define meet(p, q)   (id(p) != id(q) && runs[p] && runs[q])
#ifdef NO_FENCE
#define heeds(p, q)  meet(p, q)
#else
#define heeds(p, q)  (meet(p, q) && knows[p] == knows[q])
#endif
#define out(p, q)    (length[p] >= length[q] -> (demoted[p]) : (demoted[q]))
#define bothVote(p, q) (out(p, q) != id(p) && out(p, q) != id(q))
#define mayReboot(p, q) (id(p) == forked && id(q) != forked && (p != BRANCH || copied) && reboots < REBOOTS)

inline catchUp(to, from) {
  if :: length[to] < length[from] -> demoted[to] = demoted[from]; length[to] = length[from] :: else fi
}

inline commit(without) {
  assert(length[p] == committed || length[q] == committed);
  committed++; length[p] = committed; length[q] = committed; demoted[p] = without; demoted[q] = without
}

inline ask(other) { knows[other] = reboots; catchUp(p, other) }
inline reboot() { reboots++; knows[p] = reboots; runs[p] = true; ask(q) }

proctype pair(byte p, q) {
  do
  :: d_step { heeds(p, q) && bothVote(p, q) && committed < ENTRIES -> commit(NOBODY) }
  :: d_step { heeds(p, q) && bothVote(p, q) && committed < ENTRIES -> commit(third(p, q)) }
  :: d_step { heeds(p, q) -> catchUp(p, q) }
  :: d_step { meet(p, q) && id(p) != forked && knows[p] < knows[q] -> knows[p] = knows[q] }
  :: d_step { mayReboot(p, q) -> reboot(); ask(third(p, q)) }
  :: d_step { mayReboot(p, q) && out(p, q) == third(p, q) -> reboot() }
  :: d_step { p == forked && !copied -> copied = true; catchUp(BRANCH, p) }
#ifdef TIE
  :: d_step { id(p) == forked && runs[p] && listed != knows[p] -> former = former | 1 << listed; listed = knows[p] }
  :: d_step { heeds(p, q) && id(p) == forked && out(p, q) == id(q) && chosen == NOBODY &&
       listed == knows[p] && !(former & 1 << listed) -> chosen = forked; commit(NOBODY) }
#endif
  od
}

init {
  byte i;
  atomic {
    runs[BRANCH] = false;
    select(i : 0 .. 2); forked = i;
    for (i : 0 .. 15) { run pair(i / 4, i % 4) }
  }
}
