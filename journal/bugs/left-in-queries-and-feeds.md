# What is left in queries and feeds, and why

These were weighed by reading, except where a trial or a fix is named. Unless another is named, the expected failures are in
`internal/shard/scenarios/known_test.go`.

**A walk misses a row that moves behind its cursor.** No fix exists within the promises. The page before has been sent
without the row. The next may not have it at its old place, since the row has left that (P4, and P3 with the token), nor at
its new one, which is out of order. To refuse the cursor instead would end every walk of a busy value.
A row that moves ahead of the cursor belongs in a later page from then on, so to leave it out there would break P5, and P3 with
the token. Pages from a snapshot would have each row once, but also rows that have stopped matching, against P4. To refuse only
when the token is later than the cursor would end the plainest use of a session: closing each order of a page, and reading on.
That was too pessimistic: [a later fix](bug-walk-misses-a-row-with-its-token.md) refuses only where a row may have crossed.

**An undecided transaction holds its records.** A shard that has prepared cannot tell a home that has committed and answered
from one that never will. Either version of the record could so be a wrong answer, and it must wait.

**A unique index without its majority cannot be dropped.** Its shard may be cut off and still deny lookups, so the table must go on
claiming values there. [Each miss would need a lease or a round trip](../features/dropping.md#why-a-drop-cannot-end-during-the-partition).
A later trial built the first half: the shard denied a login only while some source's lease held, so that a drop could wait the leases out. A shard that cannot commit gets no lease,
so with one disk full and one node dead no unknown email could be denied. That failed `TestPagesAndDenialsGoOnWithOneDiskTooSmallAndOneNodeDead`, `TestALoginAtAStandstillIsDeniedOnlyIfNoUndecidedCommandBearsOnIt`
and `TestABusyUniqueIndexDeniesLoginsAtAStandstill`. By reading, neither could one beside the only shard of a small table, once that has stalled. So it traded a stall of a rare command for stalls of logins, and was dropped.

**A merge that waits for one parent holds the others' writes.** [A fix was modelled](../cluster/resharding-tables.md#what-is-left).
It changes who decides a cutover, and needs more rules for each restore that we modelled.

**The reader of a pipe can lose what it has read.** A reader that has taken a line and finished with it looks to the writer
just like one that has taken it and is about to die. `watch` therefore [keeps its last MiB](bug-watch-cursor-passes-its-pipe.md)
for its next run. Two cases are left. With `--exit`, every run would then repeat those changes for good, though nothing had
failed. And readers may hold any number of lines, so to cover them all no cursor could ever be saved.
`--exec` is the way to be sure. A further byte as a probe would show that a reader had come back, but would spoil the output.

**A parent whose fence waits for a transaction takes no writes.** A trial let it take them for as long as that transaction was
stuck. A parent that had been restored to before its fence then acknowledged a write while its children served, which loses it
(`TestARestoredParentTakesNoWriteWhileItsSealWaitsForATransaction`). [Feeds](bug-undecided-transaction-holds-earlier-changes.md)
now give what precedes such a transaction.
