# A drained node took an old gap in its log for a new one

**How it showed.** Seed 200018 at `a8517e6`: every machine was restored in the middle of a move, and a shard waited for good for the node that had left it.

**Cause.** That node's log had a gap from twelve seconds before, long made good. A damaged segment is kept for a minute, and each start finds its gap again.
The logs that were summarized since show that the gap took no whole log. But a drained node has removed them all, so it said that it might have lost the replica that it had deleted.

**Fix.** A log that was summarized after the gap counts also once it has been removed.

**Test.** `TestADrainedNodeKnowsThatItsOldGapTookNothing`. It also holds that the shard waits if the gap came after the deletion, and goes on once that node is stopped and given up.

**Cost.** None.
