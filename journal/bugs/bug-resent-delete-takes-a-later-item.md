# A load balancer's copy of `DeleteItem` took a later item

**Who found it.** The test of the promises.

**How it showed.** A delete of an absent item succeeded, the item was put, and a paused node's copy of the delete then removed it.

**Cause.** Only a retry's refusal was kept, and both copies said that they were the first try.

**Fix.** The refusal of every stamped write is kept. So an SDK's failed condition now costs a commit. A cancelled transaction's
first try is still not kept: its id is its `ClientRequestToken`, which a caller may use again once the condition holds, and the
shard cannot tell that from a copy. Telling them apart would need the invocation's id in the stored result.

**Test.** `TestALateCopyOfAStampedDeleteTakesNoLaterRecord`, which failed without it.
The transaction was [fixed later](bug-cancelled-transaction-is-made.md).

That fix stored the whole item with each failed condition that asked for it: 300 calls took 650 MB, as the test of the clients found.
A first try's refusal now keeps only the version of an item of over 1 KiB. If that has been replaced when a retry comes, the retry
is refused with the words that the item is left out. `TestAFirstTrysRefusalIsKeptWithoutItsLargeRecord` failed without this.
[A later fix](bug-failed-condition-lacks-its-item.md) gives the retry its item again.
