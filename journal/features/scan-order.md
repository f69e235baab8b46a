# The order of a scan

**The problem.** A scan went shard by shard, and its cursor was the first hash of a shard and a key. After a split, the second child would be read from its beginning, and so repeat rows.
After a merge, the keys of the second parent that lie below the cursor would be missed. DynamoDB's protocol also resumes a scan from a row's key alone.

| Option | |
|---|---|
| Store records in the order of their hashes | Any cursor is then one key. But every stored row would have to be written again. |
| A cursor with one place for each piece of the hashes | It grows with each resharding, and cannot be made from a row's key. |
| One order of keys for the whole table | Each page asks every shard. |
| **The shards with which the table was created stay its *spans*, and each span is read in the order of its keys** | Until the table is resharded a page asks one shard. Afterwards the rows of a span's shards are merged, and a merged shard is read once for each of its spans. |

The first three were not built or measured.

**Beside the last release.** As first built, the scan merged by keys even when a span had one shard. An old node sends no keys, so a scan through an upgraded node answered 200 with none of 120 rows.
The plan was to keep the old scan for format 3, beside the new. Instead a span's only shard is now taken at its word, which needs no keys, so there is one scan.
The old cursor already named a span and a key, so it was kept byte for byte. A table of format 3 records its number of shards when it is first resharded.
While that was still missing, the test's old cursor was refused after a split rather than misread, because a cursor must name the first hash of a span.

**Old Go clients** scan by themselves, shard by shard, and nothing can teach them spans.

| Option | |
|---|---|
| Serve them as before | Rows are silently missed across a merge. |
| Refuse them at any shard that came of resharding | Their exports would fail for good after the first automatic split. |
| **Such a shard marks its cursors with its id, and takes no others** | A scan fails only if it is under way during the resharding. |

One case is left. A client that has just finished a shard has no key to show. If that shard is then merged with the next, the client reads its rows again.

**Stopping early** is as for [bug 26](../bugs/bug-26-distant-export.md): the first step may take all of the time, and later ones half. Counts of a query now follow the same rule, and so do queries of a table.
A scan of many shards asks 16 at a time, and is charged for their replies before it asks more.
