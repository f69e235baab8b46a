# Python's `watch` never advanced on a slow link

**Who found it.** The test of the clients and protocols.

**How it showed.** At 2 Mbit/s it gave no change, and no error.

**Cause.** A page took longer than the client's timeout, which passed for an outage.

**Fix.** A watch has no deadline, so its timeout now only bounds a node's silence. `get_all` keeps its deadline, and says
`Unavailable` if a reply cannot arrive within it.

**Test.** `test_a_watch_lets_a_slow_page_take_longer_than_the_timeout`, which failed without it.
