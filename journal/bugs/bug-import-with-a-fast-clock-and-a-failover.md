# A wrong clock and a failover made `import` leave lines out

**How it showed.** From a machine an hour ahead, and with one node frozen, an import named 584 of 10,000 lines as in doubt, left them out and removed its bookmark. None had been written.

**Cause.** The first ids were of the machine's own time. Their first tries got no answer, and a shard's refusal of a retry says nothing of those.

**Fix.** Before it draws ids, the import asks a shard for a usable time (`askTime` in `bulk/rounds.go`). If three tries bring none, it goes by what it knew before.

**Test.** `TestAFastClockAndAFailoverLeaveNoLineInDoubt`.

**Cost.** One more round trip for each batch, which the nodes count as an invalid write.
