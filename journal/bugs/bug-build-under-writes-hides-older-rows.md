# A build under writes hid a busy value's older rows

**Found by** an outside test of 0.2.0 on real processes, with no fault.

**How it showed.** An index was built or resharded while one merchant got 100 orders a second. Afterwards that merchant's "newest 50" lacked 19 to 50 of them,
also with their tokens and with `consistent`. An ascending walk had all, and `index verify` found no drift. It came in 4 runs of 4.

**Cause.** To give a much-written value a [floor](../indexes/floors.md), the leader put that value's last entries into the top-N cache, also during a build. The cache followed the
feeds, but a backfill's chunks went straight into the state. So it lacked every entry that a later chunk brought. Before floors only queries had filled the cache, and those are refused during a build:
the cache had been right by luck.

**Fix.**
- First one line: no head was kept before the build had ended. Then floors and kept heads were deleted.
- `Machine.mutate` is the only code that changes an entry, and is told by which way each mutation came. Unless it is a feed's and is stored as it came, the leader's cache is emptied.
  That also covers a change which the cache has taken and the state then drops, since a chunk had overtaken it. A repair travels in a feed. A snapshot makes a new state, on a replica that does not lead. An index shard takes no loads.
- The simulation compares all that an index leader has cached with what it has stored, at every tick, or less often if that is over 64 values: at every tick it took two thirds of one test's time. `index verify` does so for each value that it meets, and for 32 cached values at random in each step,
  since a value may have rows only in the cache. Both cover a unique index's owners too. `index verify` sees only leaders, and an audit of the whole cache in one step would hold up the lane.

**Cost.** One comparison for each mutation. A step of `index verify` reads the cached rows of its values once more.

**Tests.** `TestABusyValuesPageHasTheRowsThatItsBackfillBroughtLate` failed with the one line undone. `TestTheTopNCacheHasTheEntriesOfALaterChunk` and
`TestTheTopNCacheKeepsNoChangeThatAChunkHadOvertaken` fail if the cache is not emptied. `TestVerifyingFindsAndDropsACachedRowThatIsNotStored` and the planted bug `cache-misses-a-delete` show that the audits can fail.
