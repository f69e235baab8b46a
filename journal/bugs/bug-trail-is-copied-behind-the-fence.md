# A split held writes while it copied a trail

**Who found it.** The test of the last fixes. The fix that hands trails on had caused it.

**How it showed.** With 60 ms between nodes, a burst of transactions just before a cutover made writes wait for 3 to 4 s, and some
failed. An earlier burst made the split take 40 s instead of 4.

**Cause.** A fenced parent was not final until its children had all of its trail, at 64 KiB a round.

**Fix.** A round takes 512 KiB of it, and behind the fence no further round is made for its sake. What is left then is lost to
`partial-transactions`, whose `complete_since` already lies after a parent's last entry.

**Test.** `TestASplitMakesNoRoundBehindItsSealForATrail`.
