# Failing seeds after tie-breaks and transactions

Six failures were traced. Three were the product's, and three the simulation's. A seed replays only at its commit.

## A damaged voter held a shard up though it had no vote

Seed 401 of 485d6cf6: "shard 5 waits to rejoin". C was demoted, and came back with a damaged log. The leader A logged
its promotion while B was cut off, and then lost power. A asks a voter whose promotion is logged. A rebooted disk and a
damaged one discount each other's answers, so both waited for ever. Yet B's disk was current and lacked the promotion,
so no write can have been on A and C alone.

The first guess was that the simulated operator was wrong. It did not give C up, because it expected a tie-break, which
nobody asks for while A runs. But no second history fits what the nodes saw, so the wait was needless.

| Option | Verdict |
|---|---|
| Let the operator give C up | It would excuse a needless wait. |
| Never ask a voter whose promotion the others lack | `demotion.pml` shows it safe. But it changes many recoveries that work. |
| Pass it over only if its answer is discounted | Chosen: `staysDemoted`. The model checks the wider rule, which includes it. |

The model breaks if the other voter's log is not looked at (`-DNO_UNPROMOTED_WITNESS`). The tests are the two scenarios
`damaged-voter-whose-promotion-*`, and the seed passes with the fix. If the catalog shows a tie-break for the same
group, A still waits for C. No schedule has met that.

## A lost half of a transfer left two owners, and the index stayed ready

Seed 2800503 of 7bf2bc4a: "it is ready, and has two entries". All machines were restored from backups taken some tenths
of a second apart. A transaction had passed an email between records of two shards. The taker's shard kept its part,
and the giver's lost it. That much is documented. But the index must then be rebuilt, so that `status` lists the records.

It looks for duplicates after an entry that comes without its claim. This one had its claim, which had been granted
beside the giver's entry. And the index had none of the giver's lost changes.

| Option | Verdict |
|---|---|
| Suspect every entry that lands beside its giver's | Each swap would cost a walk over the shard. |
| Walk after every era of a source | Every unique shard would walk after every power cut, and format 3 would count differently. |
| The same, once the shard has granted a transfer | Chosen: `has_transfers`. Only format 4 has transfers. |

The new field shifts the seed. So the cause was confirmed with a build that walks only after the last restore: it found
the duplicate, and the schedule passed. The test is `TestAnEmailThatALostBranchLeavesWithTwoOwnersIsNoticed`. Its first
form held back an abort instead of the commit. Its second passed without the fix, since a held push gave the loss away.
The cost of the walk after a power cut was not measured.

## The fast path did not know that a snapshot had made its group joint

Seed 2803538 of a55e25c9 panicked: "the library commits just what the fast path has". The fast path keeps out of joint
groups, and learned of one only at its start or by an applied change. A replica that got one by a snapshot, and then led,
asked for three of all four voters. The library committed with the two that are in both sets. Three of four are a
majority of each set too, so nothing was committed too early. `Step` now reads the group again after a snapshot.
The test is `TestAGroupThatASnapshotShowsToBeJointIsLeftToTheLibrary`.

## A copy of a few rows a pull ran out of time

Seed 2800107 of 7bf2bc4a, and 2802107 with the first two fixes: "does not settle after the outage". A merge begins when
an outage of minutes ends, and must copy all the results of that time. These schedules cut a pull from 1,024 rows to two
and to eight.
In the first the scan advanced for 94 s, and the simulation extended its deadline only once. In the second it brought 4,040
rows in 48 s, and got no extension. The first guess, that a passing mark hid the copy at the one look that decides, was
only half of it: pulls of eight rows were not allowed for at all. (That seed also showed a P1 violation, since
a failed schedule stops with a write still open. The checker finds none once the schedule runs to its end.)

Now any look of the last second counts. Each new extension must be earned: four full pulls a second, and no copy begun again.

## A give-up that had not reached the disk

`TestAnAbandonedGiveUpGivesWayToReplicasThatHaveSinceMoved` failed for one of 100 seeds of 7bf2bc4a, 56. It copied the
abandoned disk 100 ms after the give-up, before the replica had acted on it. So the copy was not torn. It had restarts of
its own, and it and the live disks were stale to each other. With none of them current they must wait for an operator.
In just that case the test now gives the abandoned replica up, and then demands the live writes as before.

## Batches

| Commit | Seeds | Failed |
|---|---|---|
| 7bf2bc4a | 600 from 2800000 | 2800107, 2800503 |
| 7bf2bc4a with the first fix | 70 from 2801000 | None |
| 2ef21af4 with the first two fixes | 500 from 2802000 | 2802107 |
| 4012b370 | 700 from 1, and the package's other tests | None |
| a55e25c9 | 1,200 from 2803000 | 2803538 |
| 39276756 | 700 from 1, and the package's other tests | None |

## A second reader on the two changed tests

Both tests were wrong, but the new `settle` was looser than the old: its extensions had no end, and repeated rows earned them. They now end at four times the deadline.
It is still looser in that one advancing copy earns time for a stalled one, and for any problem that is reported after it.
The test of an abandoned give-up now also demands commits after the operator has acted. It still excuses a standoff when most disks may be old, where none being current would be the strict rule.

**With that demand, seed 56 fails again:** shard 6 commits nothing after the operator's give-up. Its reports show the same standoff of two histories as shard 2 had. The test's operator acts only on shard 2, and has yet to be taught to end every such standoff.
Replay it with `-run TestAnAbandonedGiveUpGivesWayToReplicasThatHaveSinceMoved -first 56`.
