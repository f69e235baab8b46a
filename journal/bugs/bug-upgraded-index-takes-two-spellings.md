# An upgraded unique index took one email twice

The test of what the documents admit found it.

**How it showed.** A decomposed accent made a second account.

**The cause.** An index kept its text rule for good.

**The fix.** A shadow with the new rule replaces it. Until that is built, or while two such records exist, the old rule holds. The status names those records.

**The test** is `TestAUniqueIndexOfTheOldTextRuleIsNormalized`.

**The cost.** One build after the upgrade.
