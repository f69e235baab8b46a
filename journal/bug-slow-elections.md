# Where every disk was slow, elections never ended

**How it showed.** With a load of 500 on 32 cores, tests of `test/durability` found shards without a leader at every look for a minute, and one got no write through. The simulation shows both causes.

**Cause.** An election takes two syncs in a row, and a candidate gave it up for a new one too soon.
- It waited 1 to 2 s at most, though a disk counts as alive up to 3 s. With syncs of 2 s no leader was ever elected.
- A successor had 60 to 120 ms. Then all campaigned, some other replica won, and that handed over again at once, with the same wait.

**Fix** (`replica/election.go`). While terms begin and nobody wins them, the wait grows on to 8 s. Pre-votes that fail, as in a partition, are repeated as often as before.
A successor that is bidden again within 30 s gets 0.5 s, and twice that at each further try, up to 3 s.

**Tests.** `TestALeaderIsElectedThoughEveryDiskIsVerySlow`, `TestLeadershipsGoBackThoughEveryDiskIsSlow`.

**Cost.** If a repeated hand-over loses its messages and no node is missed, the shard is without a leader for up to 3 s. Votes that are lost again and again while pre-votes pass are asked for less often.
