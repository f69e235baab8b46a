# A new shard began without a node that was cut off for three seconds

**Who found it.** The older outside checker, in the plan `old-disk-alone` at seed 270110.

**How it showed.** The catalog's leader was cut off, and the other two nodes made eleven shards. One of those two then lost its
disk. The older shards went on, and the new ones waited for an operator.

**Cause.** [Our own fix](bug-new-shard-counts-on-a-dead-node.md) demoted any founder that the catalog's new leader had not heard,
which includes the leader that has just been cut off. Once it is demoted, the wait is needed. By its code, 0.1.0 demotes nobody
here. Both also demoted a founder after ten seconds of a planned stop, which older shards do not.

**Fix.** A new shard does as the node's other shards have done. The catalog goes by its own silence only if none of those has a
leader that could have demoted the node. So a node without any shard can still begin demoted after a short cut, if the catalog
changes its leader just then and no other node can take its place.

**Test.** `TestAShardThatWasMadeDuringAShortCutOutlivesALostDisk` failed at each of its four seeds.
`TestAShardIsFoundedWithAVoterThatItsOtherShardsStillCount` has the planned stop too. The made-up shards of the catalog's tests
now report their demotions. Rule S3 of `test/outside` had another cause for its breach: a shard that is made after the second
death rightly serves. It now leaves out only those, and S3 and S4 also ask what clients get.
