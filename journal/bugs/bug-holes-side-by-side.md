# Two logs whose holes lay side by side did not mend each other

**How it showed.** An unrelated change shifted a seed of `TestTwoRebootedLogsMendEachOtherBesideAReplicaThatIsBehind`. Two damaged replicas asked each other for entries without end, although between them they had all.

**Cause.** A hole is named by the index and term of the entry after it, its anchor. One log lacked entry 16, and the other had lost 17. That one had fetched 17 again, but looked for the anchor only among the entries that it had never lost.

**Fix.** A fetched entry counts as an anchor. `TestALogLendsByAnAnchorThatItHasFetched` holds that.

**What is left.** If each log has lost the anchor of the other's *first* hole, neither can show that its entry is the one that is meant, and the shard waits for a third replica or an operator.
