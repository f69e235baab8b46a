# An index on a list's item was taken for a table of DynamoDB's protocol

**Who found it.** The test of the clients and protocols.

**How it showed.** A unique index on `emails[0]` was ready and empty.

**Cause.** The check was waived by who had made the table, and not by who asked for the index.

**Fix.** From format 5 that protocol marks such an index as one of plain names, and only the mark waives the check.

**Test.** `TestOnlyAnIndexOfPlainNamesMayLookLikeOneOnAListsItem`, which failed without it.

The HTTP API did not show that mark, so the index by which Python lists duplicates lacked it, and was refused or read a name as a
path. The API now shows and takes it. `test_duplicates_keep_to_plain_names` failed without that.
