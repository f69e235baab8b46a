# An old group went on beside a later copy that it had heard, or could have

**How it showed.** The random restores of the simulation lost writes that a running node had, in about 1 seed of 1,000, and `model/backups.pml` found two more ways. All need backups of uneven age, with moves between them.

| The cause | The fix | The test |
|---|---|---|
| A dropped voter whose removal was logged left no doubt, so the other of two asked only empty members. | Every dropped voter counts towards the doubt. | The scenario `dropped-voter-whose-removal-is-logged-leaves-a-doubt` |
| A replica became normal with a log that was shorter than the newest group it had heard of, and campaigned by its own. | It goes on catching up until it has that group, or a leader. | The scenario `replica-does-not-campaign-by-a-group-that-is-over` |
| That fix had it wait for the group of an answer that did not count, which nobody would reach. | Only answers that count set the group to reach. | The scenario `group-of-a-discounted-answer-is-not-waited-for` |
| An old group had heard of a later one, whose only node was then given up. It went on by neither, and had no leader. | It forgets what it has heard, and asks again. | `TestTheGroupOfANodeThatIsGivenUpIsForgotten` |
| A dropped replica that had lost its state was deleted, and its node then said that it had had nothing. | It stays until a member has rejoined, and its node reports the damage. | `TestAFormerHolderThatHasLostItsStateDoesNotSayThatItHadNothing` |
| A learner in doubt spared a silent node's answer, passed for current, and lifted the voters' doubt. | In doubt it spares none. | The scenario `learner-in-doubt-spares-no-answer` |
| A dropped replica deleted itself on the word of a rebooted disk, which then proved to be given up or abandoned. | Only a current disk's word counts. | `TestARemovedVoterStaysUntilItsRemovalIsSealed` |

**The cost.** A replica that reboots before it has applied a removal asks all members, unless one shows it the newer group. A dropped replica stays until some member has rejoined.
