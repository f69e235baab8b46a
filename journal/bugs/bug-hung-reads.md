# A node whose reads hung counted as up

**How it showed.** With one node's reads held and its syncs working, gets failed with `unavailable`. The node was not counted as down, so it would not have been replaced.

**Cause.** Only syncs were timed. The node's own lane went on sending heartbeats while the lanes of its replicas waited for the disk. Once that was mended, logins still took up to 400 ms, since they were first sent to its blocked lanes. And `status` through it hung if it had led the catalog, or if its own lane had run a lookup for another in passing.

**Fix.** A read that has not returned for three seconds makes the node silent, as a sync does (`reread.FS.Progress`). While it is, a lane that has stopped ticking has its clients' requests refused at the door, with the word to avoid the node. Its own calls try other replicas too, and its own lane runs no other's events.

**Test.** `TestANodeWhoseReadsHangCountsAsDown`.

**Cost.** Two atomic additions for each read from a file. One hung read, even a compaction's, takes the whole node out until it returns.
