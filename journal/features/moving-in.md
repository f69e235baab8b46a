# Moving in: another store's changes, in any order

## The problem

`import` loaded only snapshots. A trial user rehearsed dual writes beside `import --if-absent`, and a record that was deleted after the snapshot
came back. Exports and streams overlap, and their files have no order, so each key needs to know how far it is, even once it is deleted.

## Where a key's position is kept

None of the alternatives was built.

| Option | Why not |
|---|---|
| A field in each record | Applications would see it, and a deleted record has none. |
| One mark for the whole import | The files of an export, and the shards of a stream, have no common order. |
| A file beside the input | It cannot change together with the record, and a second machine lacks it. |
| **A second table, changed in one transaction with the record** | Chosen. It costs a get and a transaction for each key of a batch. |

## Orders that do not compare

- DynamoDB's exports have microseconds and its streams have sequence numbers and whole seconds. Within one second the stream wins, since it goes
  on to have the export's write too, and an export cannot go on to have the stream's.
- A row of Debezium's snapshot bears the time at which it was read, and the log's position at the snapshot's start. A transaction that commits after
  that start may be earlier by both. Comparing either would lose it, so the log always wins.
- A log that begins again, as after a failover of MySQL, would have all its changes skipped in silence. So a change that is earlier in the log but
  over a minute later in time is refused, as are two different changes with one position. MySQL dates a change by the start of its statement, so a slow one made the
  second import of an earlier change look like that. A key now keeps the latest time of all its changes. The time at which the connector read the change would have done too, but behind a
  lagging connector a real restart would pass for an overlap. An earlier change that comes for the *first* time after the slow one is still refused, where it should be skipped.

The formats were written from their documentation and from memory, and tested on generated files. Neither DynamoDB nor Debezium was run.

## Speed

One run, with three nodes and the command on three shared CPUs: 200,000 Debezium events of 100,000 keys took 22 s, and 6 s to skip when given again. A plain
`import` of their 180,000 records took 7 s. A killed import, and then two at once in opposite orders beside a killed node, left the right records.
