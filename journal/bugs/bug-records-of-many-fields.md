# One write of a record of many fields kept its lane for seconds

**How it showed.** A table had 30 indexes of 64 included fields, and records of 30,000 small fields. While one key updated those, another's puts took up to 5 s on a busy machine, and some timed out.

**Cause.** An entry compared each field of the record with each of the index's, and a write makes two entries for each index in one go. No queue can share a single piece of work.

**Fix.** In a record of over 4 KB each field is first looked up in a set (`heads` in `schema/path.go`). The other key's slowest put then took 44 ms, and its slowest get 220.

**Tests.** `TestAnEntryOfARecordOfManyFieldsCostsNoMoreInAnIndexOfManyFields`, `TestFieldsThatAnIndexDoesNotUseChangeNoEntry`.

**Cost.** An index with nested paths copies what it uses of a large record once more.
