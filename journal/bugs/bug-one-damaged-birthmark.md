# One damaged birthmark and a power cut needed an operator

**Found by** the reading of what the documents admit. The directory counted as a copy, so all its shards waited for `adopt`.

**Fix.** Each birthmark has a spare, which records its own identity and all that the birthmark says. It is read only if the birthmark is lost.
We had [rejected that](bug-recovery-cases-that-stay.md), since a backup by 0.1.0 has no spare, and so leaves the live one in place when it is put over the files.
But such a restore also takes the data format back. So a spare counts only from format 5 on. `model/spare.pml`, which was written with the code, breaks without that rule.

**Tests.** `TestANodesOwnDirectoryOutlastsOneDamagedFingerprint` was an expected failure. It also tries six directories that must still count as copies, and has a planted bug.
`TestANodeWithADamagedFingerprintCatchesUpUnaided` now damages both files.

**Cost.** One more sync for each renewal. That is one in 5 s, or one for each commit on a file system without watermarks.
