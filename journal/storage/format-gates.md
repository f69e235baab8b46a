# Gates for the first real upgrade

**The problem.** Format 4 adds over a hundred fields to old messages. A node of format 3 ignores one in a read, and stops at one in its log.
In a trial merge, one `return_old` stopped an old follower. With the gates off, our test's count through a new node answered 0 for 30 rows, and a filtered scan returned rows that did not match.

| Option | |
|---|---|
| A check beside each feature | Several features were being added at once, and one forgotten check stops the old nodes. |
| An option on each new field in the protos | It can be forgotten just as well. |
| **Whatever the record of format 3 does not list is new** | The record was there already, for [the test of bug 24](../bugs/bug-24-same-format-number.md). A field that is added later is gated with no thought. |

`version.Permit` walks a request by reflection. For a small update that took 2.2 µs at format 3, and 3 ns at format 4 (`BenchmarkPermit`, one run on a busy machine).
It runs where a request is routed, so in the Go client too, and again at the replica and the catalog. `version.Strip` clears by the same record what we add by ourselves, such as a refusal's reason.
Five old fields take values that used to be refused, such as longer names. Those are a list, in `schema/format3.go`. The commands of base and index shards have no such net, and rest on the tests.

A node's copy of the catalog may lag behind the rise. So a gateway reads the catalog before it refuses, and a replica sends away a caller with a newer copy instead of refusing it.
A new cluster used to begin at its founders' oldest format and rise a moment later. It now begins at the newest that they share, or a new user's first calls could be refused.

## What only the real old program showed

We had read the old code and believed each of these safe.

| Found | Mended by |
|---|---|
| The gate let everything pass. The record of format 3 had been written again during the merge, with the new fields. | A test holds its checksum. |
| The old catalog leader stopped at `Report.bytes`. We thought that reports are only read, but it copies some through the decoder for its log. The first run passed; the second hit it. | Agents strip their reports. |
| The new Go client was never gated. Old nodes leave the format out of the catalog that they give to clients. | New nodes send it, and no format means 3. |
| The old shop could not log in an address with a combining accent. It had created a new, normalized index, and routed by the old key. | The index shard passes such a query on. |
| One of the old Python client's 26 tests failed. It sorts a token's entries by shard, and the new entry for the table's name came last. | That entry comes first. |
| The new Python client could not create a table, create an index or scan through an old node. It sent its new options even when they were empty or false. | It leaves those out. |

By reading we found one more: an old Go client queries the last build of a name, which during resharding is the unready shadow. Clients are now shown the shadows first.

## Runs beyond the tests

The last release's `chaos`, with its own client and checker, ran three times for 150 s on five nodes and more. Two stayed old, one was new, and the rest drew a release at each start.
It drew 30, 33 and 28 faults from 21 kinds, and found no violation in 53,581, 47,796 and 50,371 calls. Restored majorities were not among the kinds.

Its `bench` ran at 500 operations a second while three nodes were upgraded, and then two tables and two indexes were resharded. Of about 50,000 calls none was wrong, and no lookup failed.
But 19 writes ended in `outcome_unknown`, and 20 in a second run. The old client ends a write in that way if its shard changes while it is under way, since it takes the table for a new one.
No node can prevent that, so [the guide](../../docs/upgrading.md) says to rebuild Go programs or hold resharding back.

After the fixes above, the old shop and all 26 old Python tests ran unchanged against the upgraded cluster, and passed.
