# Open: slow nodes refuse the ids that a right caller draws itself

**How it shows.** Most nodes' clocks are over 15 s slow, and a caller with a right clock gives its own `request_id`. The write is `invalid`.

**Cause.** To a shard that is the same as right nodes and a fast caller. If it took a fast caller's ids and later forgot them, it would refuse right callers when that time came.

**What is mended.** The refusal names [a time that will do](bug-39-clocks-set-right.md), and our clients, commands and nodes draw again by it. Half of the clocks being slow refuses nobody.

**What was considered,** and not built.

| | Why not |
|---|---|
| Take every id | One fast caller then has all right callers refused. |
| Judge by the latest of the nodes' clocks | One fast machine that runs a node and an application brings back bug 38. |
| Keep each early id until its time has come | That is unbounded, and a dropped table can hand on only spans. So a fast caller would have right ones refused in the next table of the name. |

**Test.** `TestARightCallersOwnIDIsTakenThoughMostNodesAreSlow`, marked as expected to fail.
