# A record that an index cannot hold fails its build

**The problem.** A write is refused if it would put a list, a map or over 4 KB into an entry's key. But a table may hold such records before
the index exists, and the scan passed over them. The index became ready without them, which breaks P6: pages lacked rows, and two records
could share a unique value. An attack from outside showed it on one node with no fault. It was no slip. We had chosen it, so that an old record
would not hold up a build, and two of our tests asserted it.

**The options.** None was measured, since none costs a ready index anything.

| | |
|---|---|
| Leave them out, and count them, as DynamoDB does. | The promise would have to be narrowed. |
| Cut or hash a long key, and index a list by its items. | A cut key loses the order, and maps are still left. A list would need several entries for one record. |
| Hold the build until they are mended. | Someone must look, or the index gates writes for ever. Duplicates already fail a build. |
| **Fail, and list them.** | Chosen. It is what a unique build does with duplicates. |

**Why one scan is enough.** From the moment that a base shard logs the build, no write makes a record unindexable, and a commit that was worked
out under an older definition does not apply. So the set of such records only shrinks, and one that is there at the end was there when the scan passed.
A rebuild replaces its predecessor in one command, so there is no gap in that rule. The sample ignores them, since it only estimates.

**Safety does not rest on the catalog.** We first thought of a report alone, which makes the catalog fail the build. But the index shards' reports that
they are covered could come first. So the base shard withholds the end of its scan, and logs the list with its cursor for the next leader.

**When to fail.** At the first record, a user would mend one for each build. So the catalog waits until every scan has ended, or 20 are known. The price is
that one bad record costs a whole scan. A record that is mended after the scan met it still fails the build: its owner cannot have heard of it
yet, so looking again would seldom save one.

**Writes meanwhile.** A write that leaves such a record unindexable is accepted during the build, since the application has done nothing new. Against a
ready index it is refused. That should never arise, and `verify` reports it if it does.

**Exports.** A table with ready indexes now holds only records that those indexes accept, so its export imports under the same schema. One limit
is left: an export is no snapshot, so if a unique value changes hands while it runs, both owners may be in it, and the import refuses and names one.
