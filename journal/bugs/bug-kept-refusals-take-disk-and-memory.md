# Kept refusals filled a full disk, and the memory of a node that caught up

**Who found it.** The test of the fixes to storage and transactions.

**How it showed.** On full disks, cancelled DynamoDB transactions used up the reserve, and two nodes of three no longer started.
After 2,500 failed conditions on items of 300 KB, a returning node took 731 MiB of its 256.

**Cause.** Both came from 3e819fd9. A cancellation was logged without a look at the disk. And a small entry rewrote a whole
record, while the engine's batch was only measured after a whole batch of entries.

**Fix.** On a full disk such a cancellation is `overloaded`. The batch is measured after each entry. Refused native retries, and
refusals of single writes without a record, are still logged there.

**Test.** `TestAFullDiskKeepsNoCancellationsOfStampedTransactions` and
`TestSmallEntriesThatWriteLargeRowsAreAppliedInLittleMemory`.

The test of the last fixes stopped two nodes in the same way by transactions of only checks. Those are now refused once deletes are
(`TestAnExhaustedDiskLogsNoTransactionOfChecks`).
