# A power cut was reported as damage to the MANIFEST

**How it showed.** `TestRealProcessesLosePower` failed once, after a cut at the sync of the MANIFEST's copy: the node said that its disk was damaged. Nothing was lost, but an operator would have had a sound disk checked.

**Cause,** by reading. A copy that lacked only the last record counted as damaged if it had the other's length. We had taken a torn append to leave a shorter file. It can also leave the new size, with zeros for the sectors that were never written.

**Fix.** Such a copy is damaged only if it differs in a byte that is not zero. It is restored either way, so only the report changes. To stop reporting the last record altogether would have hidden flipped bits.

**Test.** `TestAManifestWhoseLastRecordWasNeverWrittenIsNoDamage`.
