# Two logs whose holes lay side by side did not mend each other

**How it showed.** An unrelated change shifted a seed of `TestTwoRebootedLogsMendEachOtherBesideAReplicaThatIsBehind`. Two damaged replicas asked each other for entries without end, although between them they had all.

**Cause.** A hole is named by the index and term of the entry after it, its anchor. One log lacked entry 16, and the other had lost 17. That one had fetched 17 again, but looked for the anchor only among the entries that it had never lost.

**Fix.** A fetched entry counts as an anchor. `TestALogLendsByAnAnchorThatItHasFetched` holds that.

**A second case.** Each log could have lost the anchor of the other's *first* hole, and a replica asked only for that one. But both have the anchor of the last hole of all. So a replica now asks for its first eight holes at once. `TestTwoLogsMendEachOtherHoweverTheirHolesAlternate` tries every way to share five lost entries. With first holes only, a search found 20 such patterns stuck.

**A third.** A chain of over eight interlocked holes in each log still waited. Now the eight go round, so that every hole has its turn. `TestLogsMendEachOtherHoweverManyHolesInterlock` fails without that. With many holes, the first is asked for less often.
