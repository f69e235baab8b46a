# A session outgrows its queries by dropped tables

- **Found by:** A test of what the documents admit.
- **Seen:** After 36 staging tables, a query of another table was refused for its token of 274 KB.
- **Cause:** Go sent the positions of every table that the catalog did not list, and Python those of all.
- **Fix:** A query carries only those of its table's name. Of the tables of one name, a session keeps the last and a trace of the first.
- **Test:** `TestDroppedTablesDoNotWeighOnASession`, `test_dropped_tables_do_not_weigh_on_a_session`.
- **Cost:** The session's own token still keeps a dropped table whose name it never writes to again, since a restore may bring that back.
