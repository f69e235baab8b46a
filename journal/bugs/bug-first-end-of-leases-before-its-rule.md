# A source could let its leases be extended before its log said so

**Found by** an outside test of 0.2.0, by reading. No run has shown a wrong answer.

**How it could show.** The catalog extends a source's leases once it has logged a first end of them, which is to prove that the source's log has the rule for [extensions](../indexes/lease-extensions.md). But a leader that had the rule only in its view
also asked for an end, if a mark failed just then. Had it died before logging the definition, a successor with an old view would have committed unmarked under an extended lease, and a page would have listed a closed order.

**Fix.** A leader goes by its view only once that shows a first end, as it may after a restore. Before that nothing can have been extended. It costs nothing.

**Test.** `TestNoFirstEndOfLeasesComesBeforeTheSourcesLogHasTheRule` failed without it.
