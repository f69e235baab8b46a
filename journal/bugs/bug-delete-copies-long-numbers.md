# One delete under kept totals made a commit of 80 MB

**Who found it.** An outside test of 0.2.0.

**How it showed.** A number of 10 KB (`1.000…0`) in 32 indexes with `each` and `totals` took a node of 256 MiB to 893, and stopped its shard for 20 s.

**Cause.** Each removal of an entry carried its summed numbers as they were spelled, and the limit on entries did not count them.

**Fix.** Numbers of over 96 bytes in all are left out, and the index shard reads its entry, as it does during a build. So the most that a write can carry
is 768 KiB. Counting them against the limit would have made such a record impossible to delete. A canonical spelling would still have 360 bytes for eight sums.

**Cost.** One read of the entry for such numbers. It needs no new format.

**Test.** `TestALongSpellingOfASummedNumberIsNotCopiedIntoADelete`: the command had 10,072 bytes before.
