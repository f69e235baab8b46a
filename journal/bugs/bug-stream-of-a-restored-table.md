# A restored table took its predecessor's sequence numbers

**Found by** the test of DynamoDB's protocol. A consumer resumed without an error, and missed some records or kept
undone ones.

**Cause.** `Resume` compared only the number's time with the feed's floor.

**Fix.** The number must be that of a record in the stream, or of the last that was trimmed. A restore also gives the stream
a new ARN. A name made from the table's id would have changed the ARNs of tables that were restored earlier.

**Test.** `TestAStreamRefusesTheSequenceNumberOfALostChange`, and `TestARestoredStreamDiffersOnlyInItsName`.
Neither stages a restore from a backup.

**Cost.** Two more reads of the feed in `GetShardIterator`.
