# Many keys that send large writes keep out another's (open)

**How it shows.** On three nodes of 256 MiB, 100 keys each kept one put of 390 KB open at each node by HTTP, and asked again at once when refused. Another key sent three such puts a second to each node.
Of those, 82 of 115 failed, and 65 of 96 in a second run. So did 1 to 2% of that key's small calls. Most of the puts got `outcome_unknown`, since a body that is not read may be a retry. No node took over 246 MiB.

**Cause.** Such a node has room for 17 of these puts. None of the keys [hoards](bug-a-few-keys-take-everything.md), and a call that finds no room is refused at once. So what is given back goes to whoever asks most often.

**Test.** `TestAKeyThatSeldomWritesALargeRecordIsServedBesideAHundredThatAlwaysDo` is an expected failure.

**A fix** would have calls wait for room in a bounded queue, one for each account, in all three protocols. That has not been tried.
