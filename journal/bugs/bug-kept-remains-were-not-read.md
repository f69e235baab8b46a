# `extract` did not read remains that had been kept

**How it showed.** By reading. The node renames `data.damaged` once one replica may need it kept, and another shard's last copy there was then out of reach.

**The cause.** `extract` knew only the first name.

**The fix.** It looks into all of them, latest first. A first fix took only the last, as an independent reading showed, and a store that was set aside left them all behind.
They are now parts of the store, as is `data.new`, which has what a salvage had moved before it was cut short.

**The tests.** `TestACopyOfAStoreThatWasSetAsideHasAllItsRemains` and `TestOneBadBlockCostsALoneNodeOnlyTheRecordsInIt`.

**The cost.** None.
