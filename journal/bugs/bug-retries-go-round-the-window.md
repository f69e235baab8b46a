# An import's retries and single writes went round its window

**Who found it.** The test of the fixes to imports.

**How it showed.** At 10 Mbit/s, an import of 20 MB that was killed and run again failed after 90 MB. At 2 Mbit/s a plain one failed.

**Cause.** [The window](bug-import-fails-over-five-megabits.md) counted groups and not bytes, and failures widened it. Retries,
later lines of a key and a `WriteAll` of up to 1,000 writes did not use it.

**Fix.** All of them wait in `window.Upload`. It allows about the bytes that are answered in a second, and gives
bytes beyond that the time which they need at 300 kbit/s. A call is not copied to followers while it may still be crossing.
The bytes of a shard without a leader do not count.

**Failed tries.** Copying small calls as soon as their leader was suspect carried 43 MB for 10 MB. Not counting the bytes for
a suspect leader failed at 1 Mbit/s, where lost packets make every node suspect. Twice the room let calls wait for
nearly the three seconds after which they are copied, and some runs at 10 Mbit/s then drowned in copies.

**Test.** `TestAnUploadFillsAnyLinkAndNoCallTimesOut` and `TestDeadDestinationsStopNoOthersAndFailTogether`.
`TestABulkWriteBeginsWithFewGroupsAtOnce` now bounds bytes, at 32 KiB a second, where it allowed five groups of any size.

**Cost.** After an idle second, a `WriteAll` of over 32 KiB takes a few more round trips. Its first large writes wait longer for a
frozen leader, and fail later at a dead shard: by up to 22 s for the largest records.
On loopback and a very busy host, 100,000 small records took 3.6 and 3.0 s before, and 3.3 and 3.1 s after. Large ones were not timed.

**What is left.** Tiny lines and then 20 MB of large ones still carried 51 MB at 10 Mbit/s. At 1 Mbit/s, ten records of 390 KB
were all written, but the import then failed. By reading, that was `Import.Verify`, which fetched 16 whole records at once.
It now asks for one field. Five such records then passed at 1 Mbit/s; the run with ten was not repeated.
