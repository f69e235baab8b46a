# A replica that had missed a whole build stopped all sign-ups

**Who found it.** The test of the fixes.

**How it showed.** A node was down while a unique index was built. After a power cut that left one machine dark, no new value was taken.

**Cause.** A replica that lacks the build testifies only if its definition is older than one which has it. The index shard named such a
version only while the catalog had the build as under way.

**Fix.** For a ready build it names the version of its own definition. The catalog's would not do: once restored, that can list the
build under a later version than the one by which a source has removed it. The rule in `model/testimony_log.pml` is unchanged.

**Test.** `TestSignUpsGoOnThoughAReplicaOfAStalledShardHasMissedTheBuild`.
