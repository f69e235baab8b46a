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
