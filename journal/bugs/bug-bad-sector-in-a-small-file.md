# A bad sector in a small file kept its node down for good

**Who found it.** An outside test of 0.2.0.

**How it showed.** With every read of `view.copy`, `identity.json` or `log/birthmark` failing, the node still started itself again after 150 s. Garbage in the same file was mended at once.

**Cause.** Those files are read before the part that gives up on an unreadable store, and any failed read ended the start.

**Fix.** If its twin is sound, a file that gives an I/O error is mended like one with garbage. The finder advised setting the store aside after a minute, which
would copy every replica for the sake of one sector. Nothing is done by a version until both twins have it, so either is enough.
If the twin cannot be used, the node still waits, since its storage may be away. A directory that cannot be listed still stops the node.

**Cost.** None.

**Test.** `TestABadSectorInOneOfTwoCopiesIsRepairedFromTheOther`, `TestABadSectorInAFingerprintMakesNoCopy`.
