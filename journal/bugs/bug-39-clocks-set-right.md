# Bug 39: setting fast clocks right stopped all writes

**How it showed.** All nodes were a minute fast until results had expired, and were then put right. Every write was `invalid` until the clocks had caught up (`clock_set_right_stops_all_writes`).

**Cause.** The present lay among the expired times, and all that came after those was too far ahead. The refusal named the present.

**Fix.** One rule for writes and for changes of the catalog, in `meta/idtime`. Forgotten times are kept as spans, everywhere. The *usable time* is the first from the cluster's on
that is in none. It is never refused, every refusal names it, and whoever drew the id draws another of that time. Safety still reads no clock.
Ids may not lead the usable time as they may the present, and are drawn at it, not after it. So it stands nearly still until the clocks get there.
When spans are too many, the narrowest gap now goes. It was the oldest, which has the present after some ids from years ahead.

A caller's own id of the right time is still refused while the present is in a span. It cannot be told from a late try of a write that was made and forgotten, so that caller must draw again too.

**Tests.** `TestWritesGoOnWhenFastClocksArePutRight`, `TestManyTimesFromYearsAheadLeaveThePresentFree`, and `TestWrongClockSchedules`, in which clocks are wrong by seconds, hours and years.
The other schedules now excuse "too old" only if so late an id was sent a retention earlier, and "ahead" only if some machine's clock has been that far behind the id.

**Cost.** While the present is in a span, each write takes two round trips.
