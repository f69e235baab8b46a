# Totals that keep the promises of a page

**The problem.** A merchant's page shows how many orders are open and what they are worth. That sum took 41 calls. A count of a spread
value of 700,000 rows gave up when its digests outgrew a page, and read the whole table: 2.5 s of CPU, and 6.2 s beside 2 million unrelated records.

## Keeping them

`Apply` changes the value's row by the difference between the new entry and the one that it replaces. At first it always read that
entry, so that the row was a function of the stored entries alone. The read was three fifths of the cost, and for an old order it would wait for the disk
on every replica. Now a change says what it replaces, once its source has logged that the build is ready. Before then a chunk and a change race, and the
entry is still read, as it is for a repair. The price: if entries drift from the table through some bug, the totals can drift from the entries.
`index verify` reports that, and a count below zero has the index rebuilt.

Three nodes on four busy cores imported 200,000 orders of 5,000 skewed merchants, and then closed them all by a second import. These are
the nodes' microseconds of CPU for a write, in three alternating runs each, against an index that only includes the field:

| | Opening: included | kept | Closing: included | kept |
|---|---|---|---|---|
| Reading the old entry | 39, 37, 42 | 68, 60, 58 | 49, 41, 42 | 72, 64, 64 |
| **The change says it** | 42, 36, 35 | 52, 44, 53 | 44, 38, 39 | 52, 50, 59 |
| Also caching the rows between commits | 26, 25, 27 | 32, 32, 46 | 36, 27, 33 | 33, 37, 46 |

The machine's load changed between the rows, so the profiles decided: totals were 36 and 38% of a node's time, then 21 and 18%, and with the cache 24 and 19%.
The cache was dropped. What is left is 8 to 10 µs a write, mostly to read and parse the value's row. That is a fifth of an import, and would be 6 or 7% of
the 142 µs that an operation takes in a cluster. **The goal was 5%, and single writes were not measured.** A row that is not in memory is still read from the disk.

**Not measured either:** a total of ten million rows, and the p99 of consistent queries on 270 shards. No machine with CPU to spare was at hand.

On the same cores, by HTTP, a kept total of 1,000,000 rows took 1.2 ms, about as long as a page, and 146 ms from the entries. Spread over four shards
and amid writes, half of them consistent, the median was 3.1 ms. Building the index of that one value took 7.0 s with totals, and 1.5 s without.

Sums are integers of any length with a decimal point. A record's numbers lie between 1e-324 and 1e309, so a sum has at most about 700 digits,
and no write is ever refused for a sum's sake.

`index verify` adds up the entries that it reads anyway. A large value takes many calls, so the replica remembers the tally before each of
its last eight stops, and `Apply` keeps those up to date. A new leader begins that value again.

## No record that has stopped matching

| Option | |
|---|---|
| Subtract the marked entries, and check those records | A mark is on a record, and names only the first entry that it was placed for. With moves, standing marks and `each`, finding the entries takes a map of its own. Without a lease every row of that source is in doubt. |
| Wait for the present marks to end | The mark of a busy record stands for ever. |
| **Catch up with each source that has a mark or no lease** | Chosen. It is the wait that claims already use, it is shared by all queries, and its cost does not depend on the value's size. A fetch waits for prepared branches, so transactions need nothing more. |

It costs availability. A page needs only the sources of its rows, and a total needs every source that is in doubt. So a value of up to 1,000
rows is counted row by row while leases are missing. Marks of other values on the shard make a total wait one round trip too.

## A record in two buckets

A record that leaves a spread value and returns may land in another bucket, between the two buckets' counts. Digests of all rows found those,
which kept totals cannot have. These were thought through and dropped:

- Reading the later buckets first. Widths are no powers of two, and a new leader of a source may use a smaller one.
- Having the source remember where a record left. It forgets at a failover.
- Having a check say in which bucket the record is now. It may have gone to another and come back.

Now a total has two rounds, and each bucket leaves out the records that entered it since the first (`query/entrants.go` has the argument).
Mutations say which puts enter a value, for three bytes. Digests remain for data format 5, and for a plain count while a bucket is behind,
since that used to be answered and two rounds would have to wait.

## Checks

The checker bounds each total by what every record may have added. Six schedules in 23 and all chaos runs but the upgrade's ask for totals.
Four bugs are planted: `kept-total-keeps-replaced-sum` was caught by seed 1, `kept-total-ignores-marks` by seed 51, and `total-counts-entrants`
and `amounts-trusted-during-a-build` by scenarios. The two rounds have no model.

Of 420 schedules with totals, seed 3407 failed: its replicas were not compared in time. It ran for 200 s, in which the new client made 4,700 captured writes,
and the comparison was still advancing by 4 KB every 0.15 s when its one wait ended. The wait now begins again after each hundred spans that are alike.
That keeps the seed's workload, and still fails a comparison that stalls, but no longer bounds its whole time.
