# Where every disk was slow, elections never ended

**How it showed.** With a load of 500 on 32 cores, tests of `test/durability` found shards without a leader at every look for a minute, and one got no write through. The simulation shows both causes.

**Cause.** An election takes two syncs in a row, and a candidate gave it up for a new one too soon.
- It waited 1 to 2 s at most, though a disk counts as alive up to 3 s. With syncs of 2 s no leader was ever elected.
- A successor had 60 to 120 ms. Then all campaigned, some other replica won, and that handed over again at once, with the same wait.

**Fix** (`replica/election.go`). While terms begin and nobody wins them, the wait grows on to 8 s. Pre-votes that fail, as in a partition, are repeated as often as before.
A successor that is bidden again within 30 s gets 0.5 s, and twice that at each further try, up to 3 s.

**Tests.** `TestALeaderIsElectedThoughEveryDiskIsVerySlow`, `TestLeadershipsGoBackThoughEveryDiskIsSlow`.

**Cost.** If a repeated hand-over loses its messages and no node is missed, the shard is without a leader for up to 3 s. Votes that are lost again and again while pre-votes pass are asked for less often.

**What is left is no bug.** An attack saw elections of 26 to 44 s with syncs of 2.9 s. They are slow only while every majority needs such a disk, and then each write takes seconds too.
A candidate cannot tell a slow voter from a lost message, and its wait grows only by half at each try, so an election takes about eight syncs. A healthy majority is not held up (`TestOneVerySlowDiskDelaysNoElectionOfAHealthyMajority`).
These are simulated times from the leader's crash to the next leader, as the median and the most of 24 seeds:

| A sync takes | 0.4 s | 1 s | 2 s | 2.8 s |
|---|---|---|---|---|
| Both survivors of three are slow | 2.6, 6 s | 8, 18 s | 16, 35 s | 26, 122 s |
| One of the two is | 2.4, 4.6 s | 7, 11 s | 16, 28 s | 23, 97 s |
| One of four survivors of five is | 0, 0.4 s | 0, 0.5 s | 0, 0.3 s | 0, 0.5 s |

## A healthy majority was held up after all

**How it showed.** `TestOneVerySlowDiskDelaysNoElectionOfAHealthyMajority` failed on 3 of 608 seeds, none of them among the eight that CI plays. We expected a fault of the test. There were two of the product.

1. **The slow replica won.** Its requests for votes leave at its sync, and are granted at once. It then could not lead before its next sync, 2.8 s later, and only a term that leads handed over.
   Now a sick node hands over before that too (`yieldIfSick`). A first fix asked for the usual successor and changed nothing: a leader holds acknowledgements until its own sync, so no follower counted as caught up.
   The successor is now a voter whose acknowledgement is held. `TestASlowDiskThatHasWonAnElectionYieldsBeforeItsNextSync` and a planted bug hold that.
2. **The only healthy replica that could win was still backing off,** for up to 8 s, from elections that had needed the slow disk. The third had returned with a shorter log. A refused pre-vote now starts a campaign at once if
   its sender's node has come up since the last campaign.

With the first fix alone 4 of 1,208 seeds failed, and with both none of 2,408.

## The rest was a bug too

**Found by** a review of the known issues, which did not accept the table above.

**Cause.** A candidate can tell a slow voter from a lost message after all: the vote arrives, too late. And it began again while its own request still waited for its own sync.

**Fix.** No replica campaigns by its timer while its log is being synced. It times its own vote's sync, and each vote that it is sent, and gives the next term two to three times the longest (`timeVote`).
With healthy disks that is less than the usual wait, and changes nothing. These are the median and the most of 24 seeds, with the crash at a random moment:

| A sync takes | 0.4 s | 1 s | 2.8 s |
|---|---|---|---|
| Both survivors are slow: before | 3.5, 7 s | 11, 20 s | 42, 103 s |
| After | 1.1, 1.7 s | 2.8, 4.3 s | 8.2, 12 s |
| One is: before | 4.2, 7.5 s | 11, 22 s | 70, 137 s |
| After | 1, 1.3 s | 2.9, 4.9 s | 8.3, 11 s |

**Test.** `TestAnElectionOnVerySlowDisksTakesFewSyncs`.
