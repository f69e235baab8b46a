# Checking writes of several indexes, and the upgrade, from outside

[checks.md](checks.md#several-indexes-grpc-and-the-upgrade-from-outside) lists the runs. This entry tells what the check lacked, and why some runs failed.

## What the check lacked

A write that leaves several indexes now commits before its [primary shard](../indexes/primary-index-shard.md) knows. Its likeliest failure is that one index shows the change
while another still lists the old row. test/outside could not have seen that. Its tables had one ordinary index each, and it judged a page only against writes that had been acknowledged.

So it gained a table with three such indexes, and the rule `switch`. We tried both on real nodes with the bug `page-shows-hidden` planted.
Four nodes under 40 s of cuts and pauses **missed it**. Five nodes under 60 s of cuts caught it three times, and by that rule alone. So one short run that holds says little about this race.

## The failures

**Limits of time in the saved check.** The load was 150 to 180 on 32 cores. In the five histories that we read, the median call took 100 to 500 ms, and in three of them nodes took running peers for down.
To tell starvation from a slower product, we ran `two-reboots` and `links` beside `07279f2b` on less crowded CPUs. Both programs held. After two reboots they served in about 5 s alike, and in a chain of links
in 1.7 and 7.9 s against the old program's 3.6 and 2.0 s. We did not compare them while starved.

**`twin`: both processes gave way.** The copy took four seconds to start, and was cut off before it had heard the catalog. When the cut healed, the original learned of the copy and stood by.
Within 1.1 s the copy, which had found the original, ended with its message that it is a copy. The plan killed the original meanwhile, so that node stayed down.
By the code, the original would have started again after three unanswered looks. So the race costs one node a few seconds, and no answer. It has no fix.
`TestANodeAndItsCopyDoNotBothGiveWay` stages that order by hand, and is expected to fail. There the original starts again after 3 s.

**Seed 951 of test/outside.** One fault took 111 s, and the check had killed every run of `backup --follow` before its first cut. It then demanded a cut.
Run again on the same disks, the backup ended in 0.9 s and was whole. The check now does that itself, within a minute, and judges the restores as before.

**The old checker across the upgrade** found 197 violations, which two changes in the changelog explain. In 109, a retry after the format had risen got the same version and record, but a longer token.
docs/upgrading.md now says so. The other 88 were on its random tables: 73 updates that enter a map, which used to be refused, and 15 keys that its model could then not order. We read three of those 15.
With each write's tokens made alike, and without those tables, it finds none.

**The old shop was refused as overloaded** in the two upgrades on crowded CPUs. The refusals that we read came during the first node's restart, when the other two still ran `07279f2b`.
