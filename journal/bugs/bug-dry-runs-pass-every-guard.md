# An index's dry run passed the rate, the audit log and the memory limit

**Who found it.** An outside test of 0.2.0.

**How it showed.** A key with a rate of 1 read a table 30 times in half a second, unrecorded. 150 dry runs of a unique index took a node of 256 MiB to 1,042.

**Cause.** The sample called the gateway itself, past the checks of a scan. It kept a map of up to a million values, which was charged to nobody.

**Fix.** A dry run reads its pages as any scan does, so each is rated, audited, charged, and refused once its key has been revoked. Its values are
in a list of 4 MiB that is reserved first, and sorted at the end. The check before a creation never used the duplicates, and keeps no values.
Its pages are charged but not rated, or a busy key would make its index unchecked.

**Cost.** A sample ends at 524,288 values. At first it read on and ignored later ones, so it said "all 12,000" and missed their duplicates. A tester of the fix
found that, and `TestASampleEndsWhereItCouldMissADuplicate` holds it. Its script wants a whole sample, and so can no longer be staged: the reply now says 10,481 of 12,000. A small node takes about five dry runs of one key at once.

**Test.** `TestASampleCountsAgainstTheRateAndIsAudited` and `TestSamplesBeyondTheirCallersMemoryAreRefused`, which both failed before.
