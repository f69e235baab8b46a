# Leads about nodes and their links

| Lead | Verdict | Evidence |
|---|---|---|
| SIGHUP ends a node at once | [Fixed](../bugs/bug-hang-up.md). | `TestAHangUpEndsACommandInGoodOrder` |
| `connectionLimits` lets callers take the engine's files | Fixed already: a node needs 1,024 files, and its open tables fit what callers leave. | `TestOpenTablesLeaveFilesForConnectionsAndTheLog`, which checks only the sums |
| `Site.Busy`: copies to a slow node hold up a lane's others | Real, and no fix was tried. Raft asks for a snapshot without saying for whom. | `TestCopiesToOneFollowerLeaveRoomForAnothers`, an expected failure |
| `judgeSelf` ignores slow reads | Real, and no fix was tried. Only a read that hangs counts, by `NoteReads`. | `TestANodeWhoseReadsTakeASecondStopsLeading`, an expected failure |
| `tend` may miss a single bridging link in a large cluster | Helpers are drawn anew every 5 s and searches go on, so it should be found late rather than never. Not timed. | By reading only |
