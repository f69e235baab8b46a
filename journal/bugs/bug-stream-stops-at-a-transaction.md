# A stream stopped for good at a transaction

**Found by** the test of DynamoDB's protocol. `GetRecords` answered 200 with no records, on every node.

**Cause.** A record goes out once all shards have passed its time. The changes of one time did not fit into one page of
the feed, and the stream rewound after each page.

**Fix.** A read goes on from page to page without rewinding, bounded by `until_us`, and keeps only the earliest records.
Taking a whole tie into one page was rejected, since a tie over many shards has no bound. Each page of the feed is
charged only until it has come.

**Test.** `TestEveryPageOfAFeedOrAStreamHasTheOldestUnreadChange`.

**Cost.** A large transaction is read again for each megabyte of it that goes out.
