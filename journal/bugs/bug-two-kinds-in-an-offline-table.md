# Two CSV files gave a column of an offline table two kinds

**Who found it.** We had listed it as a limit of offline tables.

**How it showed.** One file had the postcode 01067, and the next only 50667. The first became text and the second a number, so an index found only one of them by text.

**Cause.** An import looks at the table's records before it guesses a column's kind. An offline table refused that scan, so the import did without.

**Fix.** From format 7 a scan may say that it accepts an offline table. It needs the admin right, as a load does. The import then guesses just as for any table.

| Other ways | Why not |
|---|---|
| Let all scans of an offline table through | One that follows `table open` could reach a shard that still takes loads, and an export would pass a half-filled table for whole. |
| Note the kinds in the catalog | It is more state, and would miss the records that came as JSON. |
| Demand `--type` from the second file on | It refuses imports that are right. |

**Cost.** Up to 64 pages are read before each CSV file. An import that is refused for another kind now is so for an offline table too.

**Not covered.** Files that begin side by side in an empty table see nothing of each other, offline or not, unless a unique index has the field.

**Test.** `TestTwoCSVFilesGiveAnOfflineTablesColumnOneKind` failed before.
