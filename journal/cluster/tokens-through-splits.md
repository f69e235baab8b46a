# Tokens through splits and merges

**The problem.** Resharding was written before tokens named eras. It took any token of a former shard for good, and told former shards from future ones by the catalog and the order of ids.
With the two put together, 5 of the first 60 schedules failed for it: four retries at a child got another token than their first try, and one page lacked its token's write after a loss.
By reading, ids need not rise across a restore either, so a lost child's token could pass, and a new child's claim be refused.

Somebody has to remember how a former shard ended: its eras and its last LSN.

| Option | |
|---|---|
| Only the index shards, from the cutover | A lost write usually has the index rebuilt, and the new build never saw the cutover. |
| The catalog | Every node and client would get the list with each change to the table, and an old or restored copy would judge wrongly. |
| Children take over their parents' eras and LSNs | Works for a split. The parents of a merge each have an era 0, with different ends. |
| Ask a child at every query | A call for each old token, and no answer while that child is down. |
| **Children keep their ancestors, and pass them to new builds** (kept) | About 30 bytes for each former shard, and 20 for each of its eras. A child keeps only those that overlap its range. |

Only the last was built. The index then has one rule for a position that is neither a source's nor an ancestor's: wait for a cutover, and refuse once every source has proved current.
The price is that a forged shard id is refused after up to half a second, where it was at once. `model/ancestors.pml` holds with the rule, and breaks without each of its three parts.

**The check of a row.** An index shard may still have a lost write, and its parent as a source, when the parent has already been split. The check then went on to the child without naming the token, and took the row away.
We think that this or the old rule caused the page that lacked its write. We did not trace that schedule, since other changes had moved it; a scenario shows each cause.

**Sessions forget nothing.** They used to drop the positions of shards that the catalog no longer listed. A client cannot know whether such a write was lost, so that threw the evidence away.
To drop a position once a query has confirmed it would still miss a later restore to before the split. So a session keeps them all: twice the table's shards, if that has only doubled.
The 256 KB of a query's tokens hold at least 8,000 positions. A session that has written to more shards than that, present and former, is refused with a clear message.

**Tests.** `scenarios/ancestors_test.go`; planted as `ancestor-has-every-write` and `check-at-child-names-no-write`.

## A parent that loses its fence

By reading: an index shard that had heard one parent's fence never asked that parent again. If a restore undid the cutover before the merge's other parents were fenced, its lag grew for as long as its leader stayed. No answer was wrong.
To forget a fence after a while would have made the cutover need a parent that had already said everything. So the shard goes on refreshing that parent, and only the answer to a later fetch takes the fence back.
`TestAnIndexFollowsAParentThatHasLostItsSeal`.
