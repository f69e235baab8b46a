# A stream took the sequence number of a lost change

**Found by** the test of what the documents admit. After a restore of old disks, a consumer resumed and kept an undone
write.

**Cause.** `Resume` joined the number's time to the present timelines.

**Fix.** It reads the record with that number first. One case is left: the number's own change was kept, and another
shard lost an earlier one. To tell that, the number would need a digest of the timelines that cover its time on all
shards.

**Test.** `TestAStreamRefusesTheSequenceNumberOfALostChange`.

**Cost.** Two more reads of the feed in `GetShardIterator`.
