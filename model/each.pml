/*
 * A unique index with an entry for each element of a list (docs/design.md, "An entry for each element").
 * Two records each take any set of two values, again and again. Both values lie on one index shard, which always has
 * its leases; lease.pml, invalidate.pml and intents.pml cover failures. What is new here is that one write has
 * several claims and several marks in one index. Each -DNO_* removes one rule, and must fail.
 */
#define has(set, v) ((set & v) != 0)
#define lowest(set) (has(set, 1) -> 1 : set)
#define other       (1 - _pid)

/* Each of these is a set of the values 1 and 2, for each record. */
byte stored[2];   /* the record, as committed */
byte shown[2];    /* the record, as its base shard has told anybody */
byte entries[2], claims[2], marks[2];
byte wanted[2];   /* the value that its write is claiming now */
bool unsent[2];   /* its last change has yet to reach the index shard */

active [2] proctype writer() {
  byte next, gained, lost;
end:
  do
  :: atomic { !unsent[_pid] -> select(next : 0 .. 3); gained = next & ~stored[_pid]; lost = stored[_pid] & ~next };
     do
     :: gained == 0 -> break
     :: gained != 0 ->
        if
        :: wanted[_pid] = lowest(gained)
#ifdef NO_ORDER_OF_VALUES
        :: has(gained, 2) -> wanted[_pid] = 2
#endif
        fi;
        if /* While the other has only a claim, this one waits. */
        :: d_step { has(entries[other], wanted[_pid]) -> next = stored[_pid]; gained = 0; lost = 0; wanted[_pid] = 0 }
        :: d_step { !has((entries[other] | claims[other]), wanted[_pid]) ->
             claims[_pid] = claims[_pid] | wanted[_pid]; gained = gained & ~wanted[_pid]; wanted[_pid] = 0;
#ifdef NO_EVERY_CLAIM
             gained = 0
#endif
           }
        fi
     od;
#ifndef NO_MARKING_FIRST
     marks[_pid] = (lost == 3 -> lost : 0);
#endif
     atomic { stored[_pid] = next; unsent[_pid] = true };
     /* An invalidation stands for one mark, and may overtake its change. */
     marks[_pid] = (unsent[_pid] -> marks[_pid] | lowest(lost) : 0);
     shown[_pid] = next
  od
}

#define apply(r) d_step { unsent[r] -> entries[r] = stored[r]; claims[r] = 0; marks[r] = 0; unsent[r] = false }
#define trustsStale(r) ((entries[r] & ~marks[r] & ~shown[r] & ~stored[r]) != 0)
#define waits(r) (has((claims[1 - r] & ~entries[1 - r]), wanted[r]))

active proctype index() {
end:
  do
  :: apply(0)
  :: apply(1)
  :: assert((stored[0] & stored[1]) == 0)        /* P2 */
  :: assert(!trustsStale(0) && !trustsStale(1))  /* P4 */
  :: assert(!(waits(0) && waits(1)))             /* No two writes wait for each other. */
  od
}
