# A shard with a damaged replica waited for an operator

**Who found it.** Seeds 2900213 and 2900301 of the simulation, at e3f7414d. Its operator refused to act, since the shard "can tell that it need not" wait.

**A wrong reading.** We first read only the replicas' last answers, and took both waits for necessary: "One has lost entries 38 to 43", and no log had those.
The messages of package `mend` showed otherwise. An answer gives where a log ends before its first hole, and not what lies behind it.

## Seed 2900213: a real bug

The former leader had lost only entry 38, and still had 39 to 43. The second replica had rebooted, and ended at 31. The third was sound and ended at 38, but had trimmed its log
and so could not lend that entry. Between them two disks had everything.

**Cause.** In that case the sound replica is to take the entries behind the hole. But only a *recovering* one did, and a sound one does not recover.

**Fix.** A voter without a leader that is asked for a hole which it has passed, and cannot fill, asks for the rest and takes it. It stops before a change of its own place in the group,
which a leader would keep from it too. A recovering replica now also heeds an answer that has grown, while it discounts another. It used to keep the first.

**The same kind.** If the sound log ended exactly where the hole did, neither could help the other: the sound one lacked the hole's anchor, and the damaged one did not know the term of the
other's last entry. Holes end with frames, so that is no rare place. The next entry's term now stands in, since two entries of one term are of one leader. The schedules never drew this,
because they keep only damage that some log can fill.

A tester then found that this left out the likeliest such place: the lost entry ended a term, and the sound replica had led that. The next entry's record names the term before it, which a start now gives to
the lost one (`TestAFormerLeaderLendsTheLastEntryOfItsTerm` failed before).

**Model.** `restart.pml -DTAILS` lets any process but a leader take entries that continue its log, whatever its term. It holds, and breaks if they need not continue it.

**Tests.** Both cases of `TestASoundReplicaTakesTheEntriesBeyondAHoleThatItCannotFill` failed before. With the fix put into e3f7414d, the seed passes.

**Cost.** One more message for each question that cannot be answered. No message has changed.

## Seed 2900301: the simulation miscounted

Of five replicas one was damaged and empty, one had rebooted, and the demoted one came back from a reboot while its promotion was being logged. That one had lost its power in an earlier act,
and the simulation forgot that between acts. So it counted two doubtful disks where there were three, which is a majority. It now remembers, and the seed passes at e3f7414d with that alone.

The two current logs have the promotion, and cannot show that it never committed, since a commit index is not synced. In this run one of them had led that term and not restarted, so its memory knew.
We made no rule of that. It would take a new field in the answer, and help only if three of five disks fail within a promotion.

## What must wait

If the lost entries are in no other log, and a partner has rebooted, that partner may be an old copy which had acknowledged them.
`TestAShardWaitsForLostEntriesThatARebootedDiskMayHaveForgotten` plays that history, in which the right disk brings the write back. `TestAShardWithADamagedReplicaRejoinsUnaided`
is the other, and stays an expected failure.

## Another gap in the simulation's operator

Seed 7100771 failed with and without these changes. Of a catalog's five replicas one had been dead since an earlier act, a second lost its disk, and a third rebooted. The wait was right, and the reports named
the first machine. But the operator knew only of the one that was lost in this act. It now gives up that one too, if the same check finds that the shard must wait. The seed then passes.
