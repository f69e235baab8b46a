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
