# A restored table took its predecessor's sequence numbers

**Found by** the test of DynamoDB's protocol. A consumer resumed without an error, and missed some records or kept
undone ones.

**Cause.** `Resume` compared only the number's time with the feed's floor.

**Fix.** The number must be that of a record in the stream, or of the last that was trimmed. The restored stream still
has the old ARN, since a name made from the table's id would change the ARNs of tables that were restored earlier.

**Test.** `TestAStreamRefusesTheSequenceNumberOfALostChange`, for the same check. It stages no restore from a backup.

**Cost.** Two more reads of the feed in `GetShardIterator`.
