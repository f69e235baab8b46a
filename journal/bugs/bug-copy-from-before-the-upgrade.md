# Copies from before the upgrade became the cluster

**Found by** the test of recovery. After a power cut the nodes started on the copies that were taken for the upgrade from format 3, and denied 20 of 40 confirmed records.

**Cause.** A store of format 3 has no birthmark, and was given one as its node's own.

**Fix.** Such a store is *unproven*. It counts as the node's own only if the marker in memory vouches for its log, as in a rolling upgrade. Otherwise it counts as a copy, and catches up beside a majority.

**Test.** `TestAStoreWithoutAFingerprintIsACopyOnlyIfItMustHaveOne`, whose case of format 3 had demanded the opposite. `TestADirectoryOfTheLastReleaseOpensInPlace` unpacks a copy, and now adopts it.

**Cost.** If most nodes reboot into the new program together, or a lone node does, each needs `adopt` once.
