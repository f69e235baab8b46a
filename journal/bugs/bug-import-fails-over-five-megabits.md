# An import failed over 5 Mbit/s

**Who found it.** The test of imports.

**How it showed.** An import of 20 MB into 32 shards ended after 82 s and 51 MB, with 2,053 of 5,000 records.

**Cause.** Up to 96 groups of 128 KiB went out at once, and timed out together. And a group that had waited for two seconds was
copied to both followers, to see who leads.

**Fix.** A client begins with five groups at once, sends more while they are quick, and fewer once they succeed slowly. A large
group is copied only after three seconds. That took 73 s and 45 MB. Writes that suit no group now take their
turns too, by their size, and the window aims at half the delay. Then 10 MB of small records took 39 s and 24 MB, so much is still
sent twice. At 10 Mbit/s, 20 MB of records of 200 KB took 20 s and 24 MB, and had failed before. Each is one run. The
window alone did not end in 120 s, nor did it together with more patience for a silent node. The cost is that a large group waits
two seconds longer for a frozen leader.

**Test.** `TestABulkWriteBeginsWithFewGroupsAtOnce`. [A window of bytes](bug-retries-go-round-the-window.md) has since replaced this one.
