# Bug 22: a Go session's page missed the session's own record

**How it showed.** Six seconds after a session's write, while another client moved that record within an index's order, some of the session's pages lacked it
(`go_session_misses_its_own_record`). Pages with the write's token never did.

**Cause.** The session left writes of over 5 s ago out of its queries, and took a small lag for proof that a page reflects them. But only for a query with a token
does the index look out for a row that moves behind the page while it is being made.

**Fix.** A session always names all of its writes to the table, as Python's did.

**Test.** `TestASessionNamesItsWritesToTheTableHoweverOld` in `client`.

**Cost.** Once a session has written to a table, its queries there carry a few bytes for each shard that it wrote to, and are neither relayed nor coalesced.
