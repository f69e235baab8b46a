# A damaged log was mended from an abandoned history

**How it showed.** After a restore one log had a flipped bit, and another node came back on a disk of the abandoned history. In 7 simulated runs of 30 the replicas then differed silently.

**The cause.** Lent entries were taken from anyone, since an index and a term name the same entry in every log. Across a restore they do not.

**The fix.** They are taken only from a replica with the same crash vector, and so of the same history.

**The test.** `TestADamagedLogIsNotMendedFromAnAbandonedHistory`.

**The cost.** A hole is mended a round trip later.
