# Bug 40: one change under fast clocks froze the catalog later

**How it showed.** A table was created while all clocks were ten years fast. They were put right, and 4,096 changes later every change was refused (`fast_clock_freezes_the_catalog_later`).

**Cause.** The catalog refused all ids up to the latest that it had forgotten, and all that were a minute ahead. No time was left between.

**Fix.** The catalog follows the [one rule](bug-39-clocks-set-right.md) of `meta/idtime`: it keeps spans, and a refusal names a time that will do.
A node's call may reach the catalog twice, so the refusal of one copy does not make it safe to draw another id. The node therefore has the id checked first,
which changes nothing. Only that refusal is `invalid`. One that comes later, or to a retry, is `outcome_unknown`.

**Tests.** `TestAChangeByClocksThatWereAheadStopsNoLaterOne`, `TestARefusedChangeIsToldATimeThatWillDo`, `TestAChangeIsDrawnAgainOnlyIfNoCopyOfItWasSent`.

**Cost.** Format 3. Each change of the catalog takes one more round trip from the node to the catalog's leader.
