# A list of duplicates lacked or repeated a key

**Who found it.** The test of the clients and protocols.

**How it showed.** While sort fields changed, 8% of Python's lists had a key twice or not at all.

**Cause.** A page ended within a value, and its rows moved before the next.

**Fix.** A value that does not fit the rest of a page begins the next. Only one with more keys than a whole page is parted, like
any walk.

**Test.** The pages of duplicates in `test/client/lists_test.go`, which failed without it.
