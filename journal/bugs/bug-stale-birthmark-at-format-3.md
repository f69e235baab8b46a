# A copy of format 3 with a stale birthmark became the cluster

**Found by** the test of the fixes. Nodes had tried the new program and gone back. A later restore in place then denied 20 of 40 confirmed records.

**Cause.** The old program never renews the birthmark that the trial had left, so it still fitted.

**Fix.** At format 3 an empty file names each run that renewed it. A log of any other run counts as a copy's, unless the marker vouches for it. The watermark now also outlasts a clean stop.

**Test.** It [went with format 3](../storage/dropping-format-3.md).

**Cost.** As for [any store of format 3](bug-copy-from-before-the-upgrade.md), now also if 0.1.0 last ran on it.
