# A stream took the sequence number of a lost change

**Found by** the test of what the documents admit. After a restore of old disks, a consumer resumed and kept an undone
write.

**Cause.** `Resume` joined the number's time to the present timelines.

**Fix.** It reads the record with that number first. That misses a number whose own change was kept, while another
shard lost an earlier one. So the number's four spare digits now hold a digest of the timelines that cover its time on
all shards, which errs once in 9,973. Streams that exist keep their shorter numbers, or a record that is read again
would have two. Refusing every number from just before a possible loss was rejected: it refuses good ones after a power cut.

**Test.** `TestAStreamRefusesTheSequenceNumberOfALostChange`, `TestAStreamRefusesANumberOnceAnotherShardHasLostAnEarlierChange`,
`TestASequenceNumberOutlastsAllThatLosesNothing`.

**Cost.** Three more reads of the feed in `GetShardIterator`, and one in a `GetRecords` that has records.

## Twelve digits

Once in 9,973 is a known loss. The number has no more room: 16 digits of time, 20 of the key's hash, and 40 in all.

- Cutting the hash to twelve digits was rejected. Two keys of one transaction would then share a number about once in
  2 × 10^8 transactions of 100 records, and a rank among them changes when one is trimmed.
- Chosen: the last 24 digits are hash + digest × 10^12, with the digest modulo the prime 998,999,999,993. All changes of
  one time have the same digest, so their order holds. `Resume` asks the shards for the digest and subtracts it. With
  another history's digest, what is left is no hash, or that of no record. It is for streams that begin at data format 6.

That needs the digest for every number that is taken, and so showed a second hole: a number from before any shard's floor
was not checked at all, since shards once forgot those timelines. They keep them back to the last change that they have
trimmed, and no earlier number is taken, so the exception is gone for both kinds of number.

**Tests.** `TestNoneOfManyHistoriesTakesTheNumberOfAnother` (with four digits, history 149 repeated a number) and
`TestAStreamRefusesATrimmedNumberOnceAnotherShardHasLostAnEarlierChange`.
