# A late first try in DynamoDB's protocol counted twice after a promotion

**Who found it.** An outside test of version 0.2.0, on real processes.

**How it showed.** `ADD n 1` left 2, when the first try reached the new side after the second had been made on the old.

**Cause.** A promoted table refused only the tries that said that they were retries.

**Fix.** It refuses any try without a result that was signed up to the other side's last stamp, as the next table of a dropped name does. The backup has that stamp, so no clock need be right. Without the backup it is the time of the promotion.

**Cost.** `promote` may wait for up to a second. If a caller's clock was fast, new calls are refused for as long, which is at most 15 s.

**Test.** `TestALateFirstTryInDynamoDBsProtocolCountsOnceAfterAPromotion`.
