# A drain never ended beside the catalog's default of five

**Who found it.** An outside test of 0.2.0.

**How it showed.** With two of seven machines dead, the drain of a third neither ended nor was refused. With one dead in each of two zones, the third got three of the five replicas.

**Cause.** The default counted nodes that were away, so it went on wanting five replicas where the active nodes had no room for them.

**Fix.** The default goes back to three if a draining node has a replica and the active nodes do not fit five, or if five on those would crowd a zone.
It rises again only once they fit.

**Cost.** Pages do not go on beside a stalled base shard meanwhile, since that needs five.

**Test.** `TestTheCatalogGoesBackToThreeReplicasWhereFiveWouldHoldUpADrainOrCrowdAZone`.
