# Bug 60: the loss of a zone during a move stops shards (open)

**How it shows.** A replica moves within its zone, and that zone is lost between the promotion and the removal (`zone_lost_during_a_move_stops_shards`). Nothing is lost, and the shard serves when the zone returns or is given up.

**The cause.** The shard has four voters then, and two of them are in that zone.

**What was tried.** Only argument, so far. Removing first leaves two voters, and the loss of either's zone stops the shard. So no order of single steps will do. Joint consensus would, but every count of a majority in the restart rule, and three models, assume one set of voters.

**The test.** `TestAShardOutlivesAZoneInTheMiddleOfAMove` is an expected failure.
