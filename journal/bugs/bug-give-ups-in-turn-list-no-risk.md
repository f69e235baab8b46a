# Two give-ups in turn took a majority, and neither listed the risk

**How it showed.** While fixing [the verdict](bug-give-up-said-to-risk-nothing.md), we found it by reading, and then with five real processes. After a power cut n3, which held the catalog, and n4 stayed dark.
`give-up n3` and then `give-up n4` left ten shards with one copy of three. Neither named a table. `status` had not called it safe.

**The cause.** The list goes by the asked node's copy of the catalog. The catalog was down, so the first give-up was not in it, though it took effect later.

**The fix.** While the catalog has no leader, the list counts its silent members as given up too. Only their give-ups last without being recorded.

**The test.** `TestTheRisksOfAGiveUpCountAnEarlierOneThatIsNotRecorded`.

**The cost.** While the catalog is down, the list may name shards that lose their majority only if its silent node is given up too.
