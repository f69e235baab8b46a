# A replica ignored a hand-over during a move (open)

**Who found it.** The simulation, with seed 13015750. It has not been tried on real processes.

**How it showed.** A shard's leader told a replica to take over, just after the shard had got a new member. Raft refused to campaign, since that replica had a change of members left to apply.
That costs a wait for another election, and no data.

**Not traced:** why the leader handed over so early. No fix has been tried.

**Test.** `TestAHandOverDuringAMoveIsNotIgnored` replays the seed as an expected failure.
