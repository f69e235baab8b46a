# An entry for each element of a list

## The problem

A list in an indexed field made its record unindexable. So tags needed a second table, and an account with several emails needed a transaction over two.

## What was chosen

`each` must name a partition field. A record then has at most one entry under any value, and claims, marks, versions, tombstones and buckets were already rules about
single entries. The index shard's state did not change at all. A base leader compares two sorted lists of entries where it compared two entries.

No alternative below was built, so the figures are arithmetic and not measurements.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What does a row show? | The whole list, so that a row stays a part of its record | Only the element. Adding a tag would then write one entry instead of all, but the row would not decode into the record's type. |
| How long may a list be? | 256 elements, 128 KB of keys, 3 MiB of fields | 1,000. Whole lists cost the square of their length: 256 UUIDs make 2.6 MB of entries, and 1,000 would make 40 MB. A change can also have only 65,536 pieces, and 64 builds with three mutations for each of 256 elements make 49,152. |
| Is that a limit of the write or of the record? | Of the record | Of the write. A record from before the index would then put 100 MB into one chunk of the build. |
| A value that is no list | A list of one | To refuse it. A field that goes from `email` to several would need every record rewritten first. |
| A path through a list | Unindexable | To index that list's elements, which is what the existing rule for paths would have done unasked: `a.b` over `{"a": [1]}` has the value `[1]`. |
| Claims | One after another, by value | All at once. Two writes with the same two emails could then wait for each other until they time out. |
| A list in a sort field, or in a local index | Refused | A query would meet a record several times, and no cursor could remember which it had returned. |

## Three places that assumed one entry

- A record stored one width for each build. With one tag spread and another not, a delete would go to the wrong bucket and leave a row for ever. Widths now name their value.
- A scan that checks a row on read kept whatever entry the record has now, and kept each record once. With a list that gives an entry from several shards, or drops all but one.
- A transaction's branch is one change. Its 6 MiB could hold far more than 65,536 small mutations, so each now counts for at least 97 bytes.

## How it is checked

`model/each.pml` holds in 11,091 states, and breaks without the order of claims, without every claim, and without marking first. Rich tables in the simulation and in `chaos` are
created with two such indexes and build more. The simulation's transactions move elements between records (`cards.go`). Three planted bugs, named `each-*`, are caught: by seeds 14 and 20, and by a scenario.

The scenario that moves an email in a transaction first failed with a login that showed the giver. That looked like a wrong answer. The test had held back the release of
an earlier, refused transaction, so the move had not committed. It now asserts that the move is decided before it logs in.

## What it costs

One round of `BenchmarkWrite` before and after, on a busy machine, had the same allocations and logged bytes in all 18 cases. CPU times differed by −17% to +40%, and as much in cases
that touch no index, so that round cannot show a small change. Five alternating runs of two cases gave these medians and ranges, in µs of CPU for each write:

| Case | Before | After |
|---|--:|--:|
| A create with 16 indexes | 48.1 (44.2 to 49.4) | 45.6 (43.2 to 46.8) |
| An update of the only index | 23.3 (22.0 to 24.9) | 24.2 (23.5 to 25.4) |

Single writes on three local nodes, on the same busy machine: 256 new unique elements took 0.63 s, an update of that record 27 ms, and 256 UUIDs as tags 29 ms.

## What is left

An index shard holds at most 16,384 claims. A transaction that gains more unique elements than that at one shard, which takes 65 full lists, was refused as `overloaded` on every try, [until transactions got a limit on those](../features/large-transactions.md).
