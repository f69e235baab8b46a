# During an upgrade, tables with feeds took no writes without the catalog

**Who found it.** The test of the promises, on real processes. A recent fix for clocks had caused it.

**How it showed.** An upgrade was unfinished, the catalog was down, and nodes were paused for over 3 s. Their shards then refused
every write to a table with a feed.

**Cause.** A node dates no commit until it has the time from a vote. Below format 5 it cannot ask its peers.

**Fix.** There it waits 4 s for the catalog. Then it goes on from the time that it was last told, or else by its wall clock.

**Test.** `TestDuringAnUpgradeANodeGetsATimeWithoutTheCatalog`.

**Cost.** Until the format rises, a wrong clock can misdate commits while the catalog is down, as in 0.1.0.
