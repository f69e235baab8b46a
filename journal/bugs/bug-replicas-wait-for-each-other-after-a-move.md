# Replicas wait for each other after a power cut and a restore just after a move (open)

**Who found it.** The simulation, with seed 13011845. It has not been tried on real processes.

**How it showed.** An index shard and a base shard had no leader for the 45 s after every fault had ended. All three replicas of each ran, and each reported that it waited for one or both of the others. No check of a promise on data failed before that.

**What the trace shows.** Both shards had filled a new replica at 239.8 s, during a drain that was undone at once. At 240.6 s their processes crashed, and the disk of a machine that both shared was copied.
At 240.9 s all their machines lost power, and at 242 s that disk was replaced by its copy. All other shards whose reports we read had a leader again.

**The cause is not known,** and no fix has been tried. We suspect that the three disagree on which group they are in, and that one waits for a replica which the move has removed.
We have not ruled out that the longer ranks of incarnations, or the passing over of an abandoned disk's, brought it. Nor have we tried whether a give-up ends it.

**Test.** `TestShardsRejoinAfterAPowerCutAndARestoreJustAfterAMove` replays the seed as an expected failure.
