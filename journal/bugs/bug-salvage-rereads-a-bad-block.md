# One damaged block kept its node down for half an hour

**Found by** the test of damaged disks. A repair of 3 MB had not ended after 440 s, and ignored SIGTERM. The half hour is an estimate.

**Cause.** The search for the next space read the bad block hundreds of times: 353 in our test. Each time Pebble tried out every bit for the one that had flipped, which takes about 5 s for 300 KB.

**Fix.** The salvage remembers bad blocks, as `extract` already did. It asks at each key whether to stop, and the next start goes on with it.

**Tests.** `TestASalvageDoesNotKeepReadingTheBadBlockWithWhichASpaceBegins`, `TestASalvageThatIsToldToStopLosesNothing`.
