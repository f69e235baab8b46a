# A sign-up was refused just after its unique index had been rebuilt

**Who found it.** The test of recovery, as a lead.

**How it showed.** One write got `index_not_ready` after the index had shown as ready.

**Cause.** An index shard grants no claim until its own node has heard that the rebuild is ready, and another node had heard
sooner.

**Fix.** A shard that has done its part of the build holds a claim for up to half a second, and looks again. So the last refusals
of a rebuild come that much later. A node that hears later still refuses, and nothing is written.

**Test.** `TestAUniqueRebuildThatIsReadyTakesAClaimThoughItsNodeHearsOfThatLate`.
