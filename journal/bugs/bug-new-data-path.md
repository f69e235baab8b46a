# Four bugs that only load or size could reach

A reading of `1ed7a5ee..f650b484`, by someone who wrote none of it, found these. None was in a release.
[checks.md](../testing/checks.md#a-reading-of-f650b484) has the runs.

## A split lost the last changes of an index

**How it showed.** Forty callers added to one counter on real processes, under an index sorted by it, while nodes were
killed and paused and the table was split. Pages then had the record twice, or with an old count (P4). `index verify`
found three extra entries, all with the same count, on two index shards.

**The cause.** Since `e31c67d2` a busy source gathers its changes until the next tick. A parent's announcement of its
fence still said that nothing had happened since the last push. The index shards took that for its last word, and cut
over. No fault is needed: only a write that is applied between the last tick and the fence.

**Wrong guesses.** The reading itself passed this over, since `fence.go` was not in the diff. The suspects were standing
marks, transactions that follow a write, and a failover. That both index shards had lost the same change pointed to
the source, and a search for every use of `subscriber` found it.

**The fix.** The parent pushes what it has gathered first. `TestAParentsSealDoesNotOvertakeItsGatheredChanges` and the
planted `fence-overtakes-gathered-changes` hold it. A first form of the test passed without the fix, since the tick that
proposes the fence also pushes. The write has to be in the log by then, and not yet applied.

**What is left.** The schedules seldom if ever have the load at which a source gathers. `e944e30d` has a third of them
gather every push, and is not merged: 150 schedules passed with it, but the tests with fixed seeds were not run to their
end. It is not enough either. With every push gathered and the fix taken out, 20 schedules of the kind `23%25` passed.

## A lane could spin for ever

**How it showed.** By comparing two constants. Raft may read only the latest 128 entries outside a follower's turn, since
`23b5e998`. But a leader that always has an entry in flight keeps up to 256 on the fast path. Its replay goes on until
Raft has been given all that is committed, and so never ended. A host with scripted followers hung there at once.
On real processes over loopback, 2, 4, 12 and 32 callers of one shard did not reach it in 8 s each.

**The fix.** A replay may read any entry. To raise the 128 instead would have left two constants that must agree.
`TestALeaderThatAlwaysHasAnEntryInFlightGoesOn` holds it.

## A bulk write that was made could be called `overloaded`

**How it showed.** By reading. A session lets a reply of over 1 KB give way to a refusal if its account has no memory left.
It spared the replies of writes and transactions, but not those of bulk writes. `overloaded` says that nothing was
written, so the caller would make the writes again under new ids (P1). It was shown on a session, and not on real processes.

**The fix.** `NativeReply.AnswersWrite` lists the three kinds, beside `NativeRequest.Writes`.
`TestTheAnswerToABulkWriteNeverGivesWayToARefusal` holds it.

## A small transaction took a gigabyte

**How it showed.** One transaction rewrote 100 records of about 3 KB, each with 256 elements in a unique index. Nodes with
`--memory 256MiB` rose to between 0.56 and 1.13 GB, and the next write timed out.

**The cause.** Each unique entry is sent with a copy of its record. The commit leaves those out, and so did the transaction's size.

**The fix.** They count. The same transaction is now refused as too large, and no node passed 166 MB. To send such entries
without their records would also have bounded it, but their lookups would then be slower until the next write.
`TestATransactionGainsThousandsOfUniqueValuesOrIsTooLarge` holds it. Single writes of such records were bounded already:
32 callers got `overloaded`, and no node passed 200 MB.
