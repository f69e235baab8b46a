# A write after a build began was taken, and failed it

The test of indexes found it.

**How it showed.** An unindexable put was acknowledged.

**The cause.** The creation was answered before base shards enforced it.

**The fix.** It waits for them. A first fix gave up after 3 s and reported success, which left the window open beside a slower
shard. Now the creation is answered like a drop that waits: it is sent again while the caller has time, and then ends with
`outcome_unknown`, "has begun but is not finished", and the shard's number. The build goes on unaided.

**The tests** are `TestAnIndexIsReportedAsCreatedOnceEveryBaseShardEnforcesIt`, and
`TestAnIndexIsNotReportedAsCreatedBesideABaseShardThatIsFarBehind`, which was an expected failure under the first fix.

**The cost.** A creation answers later, and does not succeed while a base shard is down. Its build could not end then anyway.
