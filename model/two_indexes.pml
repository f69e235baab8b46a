/*
 * The orders in which a write may remove an entry from each of two index shards (docs/design.md, section 6).
 * Both always have a lease. Once either shows the change, the other may not trust its entry.
 * As it stands it marks both first. Each -DNO_* commits sooner, and must fail without the rules of primary.pml.
 * With -DHELD a change is kept from each shard until the other has its mark. That is safe, but with -DONE_DOWN
 * it fails too: changes arrive in order, so the shard that is up gets nothing more from this source.
 */
bool committed, marked[2], shown[2];

#ifdef ONE_DOWN
#define up(s) (s == 0)
#else
#define up(s) true
#endif

#ifdef HELD
#define maySend(s) marked[1 - s]
#else
#define maySend(s) true
#endif

active proctype source() {
#if defined(NO_MARKS_FIRST)
  skip;
#elif defined(NO_SECOND_MARK_FIRST)
  marked[0];
#else
  marked[0] && marked[1];
#endif
  committed = true
}

active [2] proctype index() {
  byte s = _pid - 1;
  up(s);
end:
  do
  :: marked[s] = true
  :: committed && maySend(s) -> shown[s] = true
  :: assert(!shown[1 - s] || shown[s] || marked[s])           /* a page */
  :: assert(!committed || maySend(s) || up(1 - s))            /* its feed waits for no shard that is down */
  od
}
