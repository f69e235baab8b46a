# An import failed over 5 Mbit/s

**Who found it.** The test of imports.

**How it showed.** An import of 20 MB into 32 shards ended after 82 s and 51 MB, with 2,053 of 5,000 records.

**Cause.** Up to 96 groups of 128 KiB went out at once, and timed out together. And a group that had waited for two seconds was
copied to both followers, to see who leads.

**Fix.** A client begins with five groups at once, sends more while they are quick, and fewer once they succeed slowly. A large
group is copied only after three seconds. The import then took 73 s and 45 MB, in one run, so it still sends much twice. The
window alone did not end in 120 s, nor did it together with more patience for a silent node. The cost is that a large group waits
two seconds longer for a frozen leader.

**Test.** `TestABulkWriteBeginsWithFewGroupsAtOnce` and `TestOnlySlowSuccessesNarrowASteadyWindow`.
