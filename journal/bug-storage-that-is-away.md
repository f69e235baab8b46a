# Read errors that outlasted ten seconds stopped a cluster for good

**How it showed.** The tester of a fix made reads fail on every node for 16 to 40 s, in 5 runs of 5. No byte was harmed, but no shard had a leader afterwards, and `extract` found nothing.

**Cause.** After ten seconds a start took all that it could not read for lost, and a repair is not taken back.

**Fix.** A start first tries the first byte of up to some 64 files of the log, and as many of the data. While more than one fails, the disk is away rather than damaged, and the node waits (`reread.Away`).

**Test.** `TestAStartOutwaitsStorageThatIsAwayButNotOneBadFile`. That a start does so was shown only by the tester's script, with real processes.

**Cost.** Those reads. A node on which two files begin with a bad sector stays down, and is replaced like a dead one.

**What is left.** An outage that begins during a start, after that look, is still taken for damage after ten seconds. `TestAStartOutwaitsStorageThatGoesAwayAfterItsFirstLook` shows a sound log being lost so, and is expected to fail.
By reading, so is one that spares the first bytes of the files. That has no test.

A tester saw that a node which waits so shows as up in `status`, and that `give-up` refuses it until it is stopped. That has no test.
