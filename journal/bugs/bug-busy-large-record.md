# A busy large record timed out instead of refusing

**Found by** the test of overload. 240 callers incremented a record of 40 KB, with timeouts of 250 ms. None was refused, 5,760 succeeded, and 12,435 waited for their deadlines.

**Cause.** A key's line was too long only beyond 256 waiters. That suits writes that overlap, but those of a large record take a commit each.

**Fix.** Each write that gets the latch tells the next how long a place in the line has taken. A write is refused if its place would take over half of its time. The pace is measured when the line moves, so a stall alone refuses nothing new. In the same run 14,879 now succeeded, and 36 timed out.

**Test.** `TestABusyLargeRecordRefusesTheWritesThatItCouldNotTakeInTime`.

**Cost.** None for a write that does not wait for its key.
