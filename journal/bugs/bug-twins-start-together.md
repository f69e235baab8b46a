# A node and its adopted copy that start together can both exit (open)

**Who found it.** The outside check's plan `twin`, at e3f7414d. Both processes stood by, started again within a millisecond of each other, and the copy exited with 1.

**How it showed.** We stopped one node of three, copied and adopted its directory, and ran the copy for 2 s, so that the peers knew both addresses. Then we started both at once, ten times.
Four times the copy exited, four times the original, and **twice both**, each saying that its directory "is a copy of the one that the node at" the other's address is serving. Never did both run.
The node is then away until something starts it again. It is one node of its shards, and we saw no sign of more harm, but wrote nothing meanwhile.

**Cause.** A process answers `Discover` as soon as its port is open, and `refuseCopy` takes any such answer for a process that serves. So two that are both still starting refuse each other.
By reading, standing by leads there: [its tie-break](bug-node-and-copy-both-give-way.md) needs one of the two to know that it is the copy. After `adopt` neither does, so both start again at their first look. We did not stage that part.

**A fix that failed** (20d634b99). If the other process did not serve yet, the one with the lower run waited for up to 5 s, and went on once the other had ended. To go on at once would not do, since the other may have taken
its look before this one's port was open. Both had exited in one of 20 starts, and then did in none of 30, which showed less than we took it for.

A tester then had both exit in 7 of 40 starts, against 5 of 40 without the fix. If the first looks miss, both begin to serve, and `lookAgain` ends each at its first link. So the fix is taken out.

The same wait in `lookAgain` would keep a copy running for seconds beside an original that it has found, while its other links may miss that original. That look is what keeps old copies from becoming a majority, so we left it.

**Test.** `TestOneOfANodeAndItsAdoptedCopyRunsIfTheyStartTogether` is its expected failure.
