# Bug 7: a claim or a mark of a lost term was never ended

**How it showed.** After a base shard was restored, an email stayed blocked, or a leave mark stood until the index had a new leader. Seed 770034073 of the simulation never settled.

**Cause.** An intent ends when its source's watermark passes it. A restored source uses terms again, so its watermark may never pass an intent of a term that it has lost.
The index shard noticed only a claim, and only if the source's term was strictly earlier.

**Fix.** Each intent names the timeline of the leader that sent it, and so does each answer that follows a barrier. If the source's term is earlier than an intent's,
or is the same under another leader, the source has lost that term, and the index is rebuilt. Marks count as claims do (`lostTerm` in `ingest/fetch.go`).
Dropping just those intents would not be safe: a slot keeps only its highest attempt, so a live one may lie under a lost one.

**Tests.** `TestAClaimFromALostTermThatIsUsedAgainEnds` and `TestAMarkFromALostTermIsNoticed`.

**Cost.** Nine bytes in each intent, logged claim and answer to a fetch. A restore that lost only an attempt, and no change, now rebuilds the index too.
