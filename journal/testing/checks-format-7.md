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

## After the work on speed

Two more testers tried the speed changes and the fixes beside them. Neither saw a lost write, or a wrong page or login.

| Find | Done |
|---|---|
| Logs that were emptied just before a stop, or during a start, still took nodes down | [Fixed](../bugs/bug-emptied-logs.md), but for all nodes at once while they start |
| A `no-scans` key's slow count was refused, in three forms | [Fixed](../bugs/bug-count-scans-for-a-no-scans-key.md), but with `after`. Its message for an inexact count blamed an upgrade, and was mended. |
| `restore --at` lacked writes after clocks that stepped in three other patterns | [Fixed](../bugs/bug-jump-between-two-cuts.md) |
| Longer cycles and commit intervals across a network added 60% to writes at round trips of 2 ms | Taken out |
| A merge leaves a late import's absent lines in doubt, as a split does | The guide says so. |

One checked over a million logins and 840,000 pages and totals against a model, beside kills, pauses and reshardings. Neither tried slow disks, and the second no mixed versions.
A lead: clocks that creep ahead by under 5 s at a time and then step back may go unnoticed by a backup. The 83 outside scripts of the open bugs passed, 81 of them at 91b0f8cd and two at d0578a75. The earlier bugs' scripts and those of the collapses were not run again.
