# Searches for a detour kept a busy catalog down

It was found and first mended in [the refused work](../code/refused-work.md).

**How it showed.** 315 nodes joined a catalog whose leader had one core, and did not serve in eleven minutes.

**The cause.** Each node took the slow answer to its heartbeat for a broken link. It searched for a detour through up to 64 others, and probed the catalog's followers at every tick. Every copy of every search ended at the leader, which so stayed slow.

| The fix | The test | Without it | Its cost |
|---|---|---|---|
| A node that misses the target too passes no search on to it, and the searches of a large cluster share a budget (`detour/finder.go`). | `TestTheSearchesForANodeThatAllMissSpareIt` | 11,960 frames a second at the missed node, of 300; now at most 300 | Above 16 nodes a search is smaller, so a rare path takes more searches to find. |
| A heartbeat may take half a second before it counts as slow (`wire/needs.go`). | `TestASlowAnswerToAHeartbeatIsNoSignOfTrouble` | Probes after 100 ms | A node that shares no shard with a frozen catalog leader finds the next up to 0.5 s later. |
| The probes of a leader that stays slow grow rarer, to one in 400 ms (`router/search.go`). | `TestTheProbesOfALeaderThatStaysSlowGrowRarer` | 397 probes in 10 s; now at most 50 | After a long election, a caller that does not watch the old leader finds the new one up to 0.4 s later. |

With these the same machines joined in 10 s. That was on the refused code, and has not been run again.
