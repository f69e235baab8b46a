# A node and its adopted copy that start together could both exit

**Who found it.** The outside check's plan `twin`, at e3f7414d. Both processes stood by, started again within a millisecond of each other, and the copy exited with 1.

**How it showed.** We stopped one node of three, copied and adopted its directory, and ran the copy for 2 s, so that the peers knew both addresses. Then we started both at once, ten times.
Four times the copy exited, four times the original, and **twice both**, each saying that its directory "is a copy of the one that the node at" the other's address is serving. Never did both run.
The node is then away until something starts it again. It is one node of its shards, and we saw no sign of more harm, but wrote nothing meanwhile.

**Cause.** A process answers `Discover` as soon as its port is open, and `refuseCopy` takes any such answer for a process that serves. So two that are both still starting refuse each other.
By reading, standing by leads there: [its tie-break](bug-node-and-copy-both-give-way.md) needs one of the two to know that it is the copy. After `adopt` neither does, so both start again at their first look. We did not stage that part.

**Fix.** If the other process does not serve yet, the one with the lower run waits for up to 5 s. Once the other has ended it looks again, and goes on if it finds nobody. The one with the higher run exits at once, as before.
An answer to `Discover` already shows whether a process serves, so no message changes.

We first meant to let the lower run go on at once. But the other may have taken its look before this one's port was open, and then both would run.

**Test.** `TestOneOfANodeAndItsAdoptedCopyRunsIfTheyStartTogether`, which was the expected failure. Its other process now ends, as a real one does.
On real processes both had exited in one of 20 starts, and now did in none of 30. Once one of the two stood by instead of exiting.

**Cost.** A copy that is started while its original is starting can take 5 s longer to exit. It takes over if the original ends meanwhile, as it would if it were started then.
