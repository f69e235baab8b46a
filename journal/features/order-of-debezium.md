# The order of Debezium's changes

## The problem

[The first design](moving-in.md) took a change's place in the log for its order, without having run Debezium. This one was tested with Debezium 3.6.1, PostgreSQL 15 and MySQL 9.6.

## PostgreSQL

Eight clients inserted, or updated and deleted, 20 keys for a minute, while the connector was stopped three times, twice by SIGKILL. That gave 25,585 events, of which 4,649 came a second time.

| Order of two changes of a key | Reversed | Weakness |
|---|--:|---|
| `lsn` | 28 | An insert is logged before it waits for its key. |
| `ts_ms`, and then `lsn` | 8 | The two commits fall in one millisecond. |
| `ts_us`, the commit's time | 0 | A clock that is set back. Debezium has it only from 2.6 on. |
| The commit before, from `sequence` | 0 | It can be null in a connector's first transaction. We feared that it differs in an event that is sent again; none of the 4,649 did. |
| The order of the input | not built | Changes may come twice, and from several imports. |

The commit before decides, then the time, then the `lsn`. Within one transaction only the `lsn` does. If time and `lsn` both say earlier, they overrule the first.
A position of 0.2.0 has only `lsn` and milliseconds, so the first change after it goes by the second row. Its fields keep their meaning, and that release still reads the new positions.

The input was cut after each of the 28 reversals. Version 0.2.0 had a wrong table at all 28, and this order at none. The whole input gave PostgreSQL's table: in order, twice, shuffled, and half by each release.
So did 0.2.0, whose losses later changes had covered. A comparison only at the end would have shown nothing.

## MySQL

Four clients made 13,108 changes, of which 1,582 shared their event with an earlier one of the same key, by upserts and by moved keys. None was reversed, and the tables were equal. So a shared `pos` cannot simply be refused.
With a compressed log, 48 of 666 changes had an equal row, and 36 a lower one. Version 0.2.0 refused the 48 and skipped the 36. All 84 are now refused.

| To tell a compressed change from a repeated one | Verdict |
|---|---|
| A lower row that comes later in the same input | Every replay looks so, and a transaction can span two inputs. |
| Apply it if its `before` is the present record | It would mend most, but a delete that comes ahead of its insert would be undone in silence. |
| **The position has a mark for each of its key's changes in that event** | Chosen. A change that was held back for a unique value and then passed was never stored, so the reader adds the marks that it has seen. |

A key that goes from A to B twice in one compressed transaction, at the same row of both statements, has one mark twice. We first let that pass for a repeat, and a review showed the wrong record.
A replay goes on to where the key had been, so a repeat that is the key's last change in its event is now refused. That needs both in one input.

## Gaps

A change that is earlier in the log but later in time shows a new log. That had a minute's slack for MySQL, which may date a change by its statement's start. The connector's own time now tells
those apart, since an earlier change is also read earlier. A later snapshot's row that differs from its key's last change is refused. To apply it would hide the gap, in which rows may have been deleted too.
