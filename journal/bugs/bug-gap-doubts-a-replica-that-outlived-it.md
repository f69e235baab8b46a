# A shard waited for a running node, over a gap that its replica had outlived

**How it showed.** A long run of the simulation found it: schedules 6007317 and 6007548 at `48a42bb7` did not settle. A node's log had a gap, which was made good. Much later the node was drained, and deleted its replica in good order.
All machines were then restored, the others to before that. They asked the node what it had, and it said that it might have lost that replica. So the shard waited for an operator.

**Cause.** The store was wrong, and not the simulation's operator. [The doubt](bug-lost-log-is-forgotten.md) covered every replica that was older than the gap, for good, though the node had seen this one whole since.

**Fix.** When the catalog drops a replica that is doubted and not damaged, the node notes that it is not missing (`replica/listing.go`). A new gap empties that list.
The first version missed a replica that goes at once, because it was given up or is empty (schedule 7004986 at `a92f2ba4`).
One that is still damaged stays in doubt, since the gap may hide a later replica of its shard.

**Test.** `TestANodeKnowsThatAReplicaWhichOutlivedItsGapWasNotLost`, which also demands the wait in those two cases. All three schedules fail without the fix, and pass with it.

**Cost.** One field in format 3, with at most one id for each replica that the node had at its last gap.
