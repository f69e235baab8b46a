# A child keeps a value that its parent has lost

**Found** by seed 2 of the simulation, when a change to the policy for leaders shifted its schedule. The bug is older, and is in 00d62b12.

A shard was split. Then the disks of a unique index's shard, and most of the parent's, were rolled back to before a sign-up. The children, on other machines, kept
the record. The index was unconfirmed, and asked the parent and the children for their pending values. The parent had lost the change, and a child lists only its
own. So the index called the email free, and two accounts got it.

| Option | |
|---|---|
| Wait for the cutover in every case | Safe, but a parent that stalls at its cutover would stop all sign-ups again. |
| A child lists every value that it holds | That reads the whole shard. |
| Trust a parent that has logged its seal | Wrong. A parent that is rolled back is sealed again, without the change. |
| **A child names each parent's last change, by era and LSN** | Chosen. The index, or some report of that parent, must have that change. |

A parent counts only what it has applied, since a logged commit does not show its LSN. So sign-ups can wait where the last commit is only logged. The existing tests of stalled parents did not meet that.

`TestNoLoginIsDeniedWhoseRecordOnlyAChildHasKept` failed without the fix. The fix shifts seed 2's schedule, so it was also switched on for that one split alone. The second sign-up was then refused, and after the rebuild it was a duplicate.

## The same, after the cutover

The fix had left a doubt, and a directed simulation bore it out in eight seeds of eight. The parent is sealed again without the change, and the index follows that cutover.
A child with a majority refuses the index's next fetch, which has it rebuilt. But a stalled child only reports its pending values, and it named its parents only while
the index had yet to follow. So the next inquest closed, and the login was denied.

A source now names its ancestors in every report, and the index compares them with its own account of how they ended. Two like gaps, found by reading, closed with it: a shard that
is both a child and a parent, and a child with a leader that lists undecided transactions, whose LSN the index may have passed in another era.

The cost: once two children have been filled from different histories of one parent, the index's account fits only what they share. Sign-ups then wait for that
child whenever it is stalled and the index is unconfirmed, as they did for every stalled source before there were inquests.

`TestNoLoginIsDeniedWhoseRecordOnlyAStalledChildHasKept` failed without this. The first test's record used to land on a child that was rolled back whole; it now picks a key that survives.
