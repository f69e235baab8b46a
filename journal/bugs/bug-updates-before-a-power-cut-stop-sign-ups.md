# Updates before a power cut stop all sign-ups (open)

**Found by** the test of the fix for [a dark machine](bug-dark-machine-stops-all-sign-ups.md), on nine processes.

**How it shows.** Records of 32 KB were updated 200 to 340 times a second, on four shards. That fed an ordinary index, and changed no email. Then a few machines lost power, and one stayed dark. It held neither the catalog nor the unique index. After 45 s none of 30 accounts with a fresh email was taken, and a login that found nobody was `unavailable`, in 3 of 3 runs. With under 2 MB of updates a shard it did not show in 9 cuts.

**Cause.** The unique index logs a checkpoint that moves without mutations only every 5 to 20 s, and asks for a testimony from there. `Testify` reads one feed, which ends after 1 MiB of the change log, or 4 MiB of large entries. Other indexes' entries count. If more is left, it gives no testimony. The source is stalled, so the checkpoint never moves. The test below shows the missing testimony; the rest is from reading the code.

**Fix.** None has been tried: it was found too late. A testimony could say how far it got, and be asked again from there. `unappliedCommands` has a like limit, of 8 MiB, which was not tested.

**Test.** `TestARebootedReplicaTestifiesPastManyUpdatesOfAnotherIndex` is an expected failure. A replica testifies after 20 updates, and not after 200. It asks once, so a fix that takes several questions must have it ask them too.
