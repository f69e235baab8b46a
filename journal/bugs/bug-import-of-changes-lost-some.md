# `import --changes` lost changes and values

**Found** by an outside test of 0.2.0 with a real Debezium, and by running one for the fix. [The order's design](../features/order-of-debezium.md) has the runs.

| Seen | Cause | Fix |
|---|---|---|
| An insert that had waited for a delete was skipped. | PostgreSQL's `lsn` is not the order of commits. | They are ordered by commit. |
| Changes of a compressed MySQL transaction were skipped. | They share a `pos`, and `row` begins again. | They are refused. |
| A log that began again within a minute, and the rows of a later snapshot, were skipped. | A minute's slack, and the log always won. | Both are refused. |
| The placeholder replaced `integer[]`, `uuid[]` and `hstore`. | It was sought as text between quotes. | Each value is compared with its six spellings, at any depth. |
| A large `smallint[]`, `float8[]`, `bool[]`, `numeric[]`, `timestamptz[]` or `inet[]` became null. | Debezium has no placeholder for those, and logs an error. Nobody had reported this. | A null in place of a list of a large record is refused, unless the event has the row before. |
| Decimals in an array were stored as base64. | The schema's `items` were not read. | Schema and value are walked together, so `decimal.format=NUMERIC` now passes. |
| One bad record dropped its whole reply, and a full reply was "malformed". | A line was one value, with one record's bound. | Each record is decoded alone. The bound is 32 MB, without indentation. |

The guide had advised `decimal.handling.mode=double`, which rounds keys. It now lists each setting that matters, and whether the import can notice it.

**Cost.** An update of PostgreSQL's that has a null and no row before it takes one more read. A real null over a list of a large record is refused too.

**Tests.** `internal/cli/cdc/debezium_test.go`, on recorded events, and the parts `replies`, `lists` and `faults` of `TestImportOfChanges`.
