# Bug 6: a new API key replaced another after a give-up

**How it showed.** The catalog went on from its last copy, and the next key took the id of one that only the nodes' views had (`new_api_key_replaces_another_after_a_give_up`).

**Cause.** Key ids were left out of the count that is taken from the view, and out of an era's jump.

**Fix.** They are in both. Each jump is random, between 65,536 and twice that, so two restores of the same backups share an id only by a chance of about one in 65,536 for each id that is used.

**Tests.** `TestNoIDIsGivenOutAgainAfterTheLogHasLostChanges`.

**Cost.** Ids of 32 bits last for some 40,000 power cuts.
