# The admin of one table could push others' changes out of the audit log

**How it showed.** The documents admitted it. Some 8,000 refused changes with long names filled a node's 32 MiB for changes to schemas, and the record of who had dropped another table was gone.

**Cause.** The oldest file was dropped whole, whoever had filled the newer ones.

**Fix.** It is merged into the next, in which every caller has an equal share, and what the small ones leave goes to the large. A flood then pushes out only its own.

**Test.** `TestOneCallersChangesDoNotPushOutAnothers`.

**Cost.** After each 8 MiB of changes to schemas, one of them waits while 16 MiB are read and 8 written. Entries are still lost with their disk, unless they are shipped.
