# A stream stopped for good at a large item

**Found by** the test of DynamoDB's protocol. A consumer that was behind got 0 of 602 records.

**Cause.** The item's shard first answered only with its size. The others then filled the page, and the stream rewound
them.

**Fix.** A page waits for the oldest changes on offer, and begins with them.

**Test.** `TestEveryPageOfAFeedOrAStreamHasTheOldestUnreadChange`.

**Cost.** One more call to that shard in such a page.
