# Cut transaction says records were absent

- **Found by:** The test of the clients.
- **Seen:** 4 of 20 replaced records looked as if they had not existed.
- **Cause:** The answer was cut at 6 MiB, and no client read the mark.
- **Fix:** Nothing is cut, since the limit of 12 MiB already counts returned records. Clients mark what an older node cuts.
- **Test:** `TestEveryProtocolTellsWhatBecameOfLargeWrites`.
- **Cost:** An answer may have 12 MiB.
