# One table's label stopped Python's changes to all tables

**Who found it.** The test of the clients.

**How it showed.** Once a table had the only label `$bytes`, each change of a schema by Python waited a minute and failed.

**Cause.** The client looked for bytes and sets in every map of a reply, and took the error for an unusable reply.

**Fix.** It looks only within documents. Those now include an index's `where` and its isolated values.

**Test.** `test_only_documents_have_bytes_and_sets`, which failed without it.
