
## A leader that rested while its cluster grew

Schedule 91209 refused a page with "the index's leader may have been paused", long after its last fault. The cluster had begun as one node, where a leader needs no other clocks. That was decided at each round, and a shard that rests has none. So its first leases after the growth had no readings to be timed by. `AwaitClocks` now looks again, and waits for a round. No answer was wrong. `TestAnIndexThatRestedWhileItsClusterGrewAnswersItsFirstQueries` failed without that.
