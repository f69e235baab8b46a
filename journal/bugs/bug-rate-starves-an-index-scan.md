# A key with a rate never got a page of an index scan

**Who found it.** An outside test of 0.2.0.

**How it showed.** A Go client that waited for each `retry_after_ms` got 1 page in 20 s at a rate of 2. Counts of several steps failed at once.

**Cause.** A first page tries the index, and then the table. The index's requests count as fractions, and could overdraw the bucket. The table's needed
a whole call, which those had just spent.

**Fix.** Every request of a scan or a count may overdraw as the fractions do. The client's walks and counts wait out a refusal once they have a first
page, up to ten times for each page, since their callers have no cursor to go on from.

**Cost.** A key's scans can have a burst of eight more calls. A caller that does not wait as it is told can still starve itself.

**Test.** `TestAKeyWithALowRateGetsToTheEndOfAnIndex`: 0 first pages in 8 tries before.
