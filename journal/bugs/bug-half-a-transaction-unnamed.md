# A give-up left half of each transaction, and named none

**Found by** the test of what the documents admit. Two of a shard's three nodes were given up while the third was behind. Of 30 confirmed transfers, 15 then had only their debit or their credit, and nothing said so.

**Cause.** Nothing recorded which shards a transaction had written to, once its decision was delivered.

**Fix.** From format 5, a branch that commits adds an entry to its shard's *trail*, with the request id and the keys. `give-up` and `partial-transactions` compare the trails, and list each transaction that some shard lacks.

| Option | Verdict |
|---|---|
| A warning | It names nothing. |
| Use the results that are kept for retries | They last for minutes, have only a hash of the key, and do not name the other shards. |
| Undo the kept writes | It needs the old records, and later writes may have built on them. |
| **A trail of 8 MiB for each shard** | Chosen. |

**What is left.** The trails are bounded. A transaction that no trail has any more is not listed, which the expected failure `TestALostTransactionIsNamedHoweverManyFollowIt` shows. One that only some still have is counted as unknown.

**Tests.** `TestTheTransactionsThatALossLeavesInPartAreNamed` and `TestExactlyTheLostTransactionsAreFound`.

**Cost.** One more row for each branch that writes, and its keys in each step and log entry. The effect on throughput was not measured. Single writes and reads are untouched.
