# A retry counted twice after a promotion, beside one fast clock

**Who found it.** A tester, on real processes.

**How it showed.** One machine was 30 s fast, and a caller there drew an id by that clock. Its increment reached the standby. After `promote` its retries were refused for 14 s, and then one was made again.

**Cause.** A promoted table refused the retries of ids up to 15 s after its cut. But a cluster takes ids from minutes ahead while any node's clock shows that time.

**Fix.** Each page of a backup has the times of the ids that its shard has decided. The manifest keeps those beyond the 15 s, and the follower gives them to the catalog before it applies a cut, so a promotion without the backup has them too.
A promoted table refuses their retries, and hands them on at the next switch. For DynamoDB's protocol the bound now also goes by the other side's last stamp, which no test shows.

A wider margin would not do, since half of the clocks can be ahead by any amount. One latest time would refuse all retries for years after one id from years ahead.

**Cost.** A few bytes in each page of a backup. At such a time, a retry whose first try was lost is `outcome_unknown`, though nobody has made it. It takes data format 7 on both sides.

**Test.** `TestAPromotedStandbyRefusesTheRetryOfAnIDFromAFastClock`, which failed before.
