# Totals that keep the promises of a page

**The problem.** A merchant's page shows how many orders are open and what they are worth. That sum took 41 calls. A count of a spread
value of 700,000 rows gave up when its digests outgrew a page, and read the whole table: 2.5 s of CPU, and 6.2 s beside 2 million unrelated records.

## Keeping them

`Apply` reads the entry that a mutation replaces, and changes the value's row by the difference. The row is so a function of the stored
entries alone. Retries, late chunks, tombstones, repairs and cutovers need no rule of their own, and a restore or a resharding builds it anew.

The alternative was to have each mutation carry the old amounts, which saves the read. It was not built. A chunk and a change race during a
build, so only the index shard knows what is there, and one drifted entry would leave a total wrong for good.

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
Three bugs are planted: `kept-total-keeps-replaced-sum` was caught by seed 1, `kept-total-ignores-marks` by seed 51, and `total-counts-entrants`
by a scenario. The two rounds have no model.
