# A typed index became ready without some older records

**Found by** our own list of known bugs, and then by an outside test of 0.2.0, with no fault.

**How it showed.**
- A unique index that asked for text was ready with 19,998 of 20,000 accounts, and its status named none. The other two had numbers, and the sample of 2,000 had missed them.
- In a table with `partition`, the newest third of a room's 150,000 messages did not fit. The dry run said `even`, with no misfit, and the index was made.

**Causes.** The build's scan meets every record, but a record of another type had no entry and no error, so it passed in silence. And the sample reads segments of the hashes, so as to meet old and new records alike.
The hash is the partition's, so it read the lowest keys of one partition until its budget was spent. The empty segments before that one counted as whole, which made it "even".

**Fix.**
- From format 7 an index's first build is *strict*, unless the sample was skipped: it takes such a record for an unindexable one, and fails. The node that takes the call asks for that. The catalog could have gone by `skip_sample`, but a node
  that has yet to hear of format 7 removes that option, and the index of a DynamoDB program would then fail.
- Every other build counts and lists them, and a typed index is ready only once the catalog has those lists. A resharding, rebuild, restore or standby must not fail, since applications rely on the index.
- The sample reads a quarter of its budget from each end of a large partition. It is `even` only if at least half of its records are from segments that it read whole. A share by the hash of the whole key would be even, but must read all of the partition.

**Cost.** A typed index is ready up to one report later. It keeps up to 64 KB of keys in the catalog, if it has left records out. The sample still misses the middle of a large partition, which the strict build then meets.
An index that 0.2.0 built names nothing until its next build.

**Tests.** `samples` in `test/cli`, `TestATypedIndexIsReadyOnlyOnceItCanNameWhatItHasLeftOut`, `TestABuildIsStrictOnlyUntilItsIndexHasBeenReady`, `TestASampleOfALargePartitionHasItsNewestRecordsAndSaysThatItIsUneven`.
