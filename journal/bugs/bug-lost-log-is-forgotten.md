# A node forgot that it might have lost a whole log

**How it showed.** Found by reading, then staged. The others are set back to just after a node's removal, and ask what it had. Its log has a gap that may have taken that replica, so the shard waits for an operator.
A minute later the damaged segment is dropped. After its next restart the node said that it had had nothing, and the shard went on without anybody's word. A replica that it made later passed for undamaged in the same way.

**Cause.** Each start worked the doubt out from the gaps that it found, and nothing stored it.

**Fix.** The node's meta keeps it (`missing_through`). It covers every replica until the catalog has confirmed a view, and then only the ids up to the highest in that view.

**Tests.** `TestADrainedNodeKnowsThatItsOldGapTookNothing`, which now restarts that node, and `TestAGapCastsNoDoubtOnReplicasThatAreMadeLater`.

**Cost.** One field in format 3. A restore to just after the removal of a replica that is older than such a gap waits for an operator, unless the node [has seen that replica whole since](bug-gap-doubts-a-replica-that-outlived-it.md).
