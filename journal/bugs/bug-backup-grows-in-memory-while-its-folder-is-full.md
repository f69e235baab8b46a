# Bug: backup grows in memory while its folder is full

**Found by** the test of the tools for data (`backup_grows_in_memory_while_its_folder_is_full`).

**How it showed.** The command held 1,375 MiB after 400 MiB of writes.

**Cause.** Each round read another page into a buffer that it could not store.

**Fix.** After an error it forgets its buffers, and goes on from the stored manifest.

**Test.** `TestDoubts/full_store`.

**Cost.** What was not saved is read again.
