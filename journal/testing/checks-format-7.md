# Checks of the fixes after 0.2.0

## Testers

Each tester read code, and then showed its finds on unchanged programs, with a control. The first three had 0.2.0. The others had a batch of our fixes.

| Part | Finds | Of those, made by a fix | Still open |
|---|--:|--:|---|
| Load beyond the capacity | 2 | | |
| Clients and feeds | 5 | | A part of the reused `ClientRequestToken` |
| The operator's tools | 3 | | |
| Fixes of guards, clients and imports | 5 | 3 | |
| Fixes of indexes and overload | 2 | 2 | A table's own costly pages beside a locked record |
| Fixes of the standby, tokens and feeds | 6 | A part of 1 | |
| Fixes of disks and clocks | 4 | 2 | |
| The fixes of those finds | 5 | 5 | Emptied logs on all machines; a copy that is started twice; logins for 4 s beside a dead follower and a stalled source |

Every batch of fixes had holes, and the last was no better than the first. Nobody has yet tried to break the last two fixes, of the lock file and of a pool's line.

**A copy that is started twice.** A copy counts as a guest only in its first run, since the note that it has taken no part is in memory. After a second start it outranks its
paused original, which then waits for a dead third node. The note should be stored with the incarnation. That changes a safety rule, so it needs the model first. [It was mended later](../bugs/bug-copy-started-twice.md), without the note.

## The outside scripts

At 2ed25183, 384 of 390 passed and none failed. The other six could not be staged, as with 0.2.0. The five scripts of collapses are not among them.

## What was not measured

For about an hour the host withheld 16 to 54% of the CPUs, so no cost of these fixes was timed against 0.2.0. The worst hour was void before and after.

Three failures under a load average of about 300 were not traced, and did not recur: `TestEveryCallSucceedsWhileALinkIsCut`, a lag of 13 s in the audit of
`TestEveryPromiseHoldsThroughAnUpgrade`, and a tester's cluster that had no leader for 60 s after its start.
