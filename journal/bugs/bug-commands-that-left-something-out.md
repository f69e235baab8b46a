# Three commands left out what an operator must know

An independent reading of the operator's tools found these.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `extract --shelved` said "2 of its 2 shards" of two copies of one. | It counted replicas. | It counts shards, and names the second copy. | `TestTwoShelvedCopiesOfAShardDoNotPassForTheWholeTable` |
| `drain` said that a node could be switched off, and nothing of the last copies that it had shelved or set aside. | It looked only at the catalog. | If the node is up and has any, it says to keep the disk. | `TestADrainWarnsOfWhatItDoesNotMove` |
| Without the catalog, the lists of tables, indexes and API keys passed for fact. | The error was dropped. | They warn, and their JSON has `unconfirmed`, as by HTTP. | `TestAListFromAnOldCopyOfTheCatalogSaysSo` |

**Cost.** None.

Not changed: `replicas verify` waits out its 50 s for a shard that is dropped meanwhile. Its answer is right.
