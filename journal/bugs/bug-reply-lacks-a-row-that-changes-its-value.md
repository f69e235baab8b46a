# One reply lacked a record that changed its indexed value

**Found by** reading the fix for rows whose sort fields change.

**How it showed.** While four items moved among five values, a scan of the whole index, or a `SELECT` of all five values,
lacked some in a single reply without a cursor. The `SELECT` could also list one twice.

**Cause.** The old value's shard had dropped the row, and the new one's had been read earlier, or had yet to hear.

**Fix.** A removal says whether its record has gone to another value, and a leader remembers those for a minute, within
1 MiB. Such a reply asks every shard to check the records that have left within half a second. If its own time and the
greatest lag come to more, or a shard remembers less, it begins again. Package `lookback` has the argument.

Two other ways were rejected unbuilt. Reading twice still misses a record that moves to and fro. Having each index shard
catch up with every source first costs a call for each pair, and lets one dead shard stop the scan.

**Tests.** `TestRepliesFromAGlobalIndex`, `TestAPageThatLooksBackHasARecordThatHasLeftForAnotherValue`.

**Cost.** It needs data format 5. A page reads each record that has lately moved, and a `SELECT` of several unique values
makes two calls for each. A write that removes an entry compares two values more. Where the lag is unknown, or is over 2 s
and beyond a shard's memory, the reply reports that lag and may lack the row.
