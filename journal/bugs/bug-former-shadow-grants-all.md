# A former shadow granted every claim

**How it showed.** By reading, when shadows were checked against the rules for unique indexes. A scenario then gave two records one email at the first try. No schedule had shown it.

**Cause.** A retired unique build grants every claim if another build enforces the rule: it has been superseded, or it is a shadow that was cancelled. The shard logged that it was retired, but took the rest from its node's copy of the catalog.
Say that a shadow takes the name, and is retired soon after, by a drop or a rebuild. Its next leader's node has heard nothing since before the switch, so the build looks like a cancelled shadow.
The old build grants every claim too, and nothing refuses a duplicate.

**Fix.** The command that retires a build also says whether it is redundant, so both facts come from one copy of the catalog.
The other option was to log the catalog's version and have an older copy wait. That would fail sign-ups at a deaf node for no gain.

**Test.** `TestAFormerShadowEnforcesItsRuleWhateverItsNodeHasHeard`, planted as `shadow-by-an-old-view`.
