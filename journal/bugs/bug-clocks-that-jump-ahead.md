# Clocks that jumped ahead expired live records

**Seen.** All clocks were a year ahead for ten seconds, and 20 of 20 records expired a month early. The vote guarded only against a minority.

**Fix.** From data format 6 the agreed time has a ceiling, which advances by monotonic clocks and stays 5 s above clocks that run evenly.
Every node carries it forward, so a new leader of the catalog allows no jump either. It is logged each minute, for a restart of all nodes.
`accept-time` raises it. That request names the caller's time, so a late try cannot accept a later jump.

| Option | Why not |
|---|---|
| Allow some minutes at every vote or new leader | Sessions live for minutes, and the allowances would add up. |
| Stop all deleting after a jump | Disks would fill until somebody came. Under a ceiling it goes on, late by a constant. |
| Keep the ceiling up when most clocks go back | A cluster that was founded with fast clocks would never be guarded, and a hold that slow clocks dated would lapse when they were mended. |
| Believe no shutdown at all | Every restart of a single node would need an operator. So a jump of under five minutes while every machine reboots still passes. |
| Make the wait a problem in `status` | `status --check` gates restarts, and nothing about a restart is less safe. It is a note. |

**What else deleted by time.** Feeds and holds already went by the agreed time. Notes of progress, the longer life of stamped
results, and `backup --retain` now do too. Other results of request ids age by the monotonic clock.
Commit times still follow a jump, and the changes that it has dated stay until that time or the feed's size.

**The prune without a cluster.** `backup prune --retain` went by its machine's clock and the backup's end, and one bad time server moves both.
Each cut now notes in the manifest how far it is ahead of the agreed time, and the prune keeps that much more. A status calls every node,
so a run asks once and carries the answer forward by its monotonic clock. While its cuts are ahead it asks again each minute, to hear of `accept-time`.
`TestNothingIsDeletedByAJumpOfTheClocksUntilItIsAccepted` has this and that command.

**Small jumps stayed at first** ([no longer](#no-jump-passes)). In one history all machines are off for four minutes. In another they are off for a second, and their clocks jump by the rest.
Every disk, clock and message is the same from then on, so no later observation tells them apart. Deleting four minutes late for good would be safe in both.
But the next stop adds its own length, so no bounded delay is safe for every history, and in the first history expiry is promised within seconds,
unaided. The simulation demands 4 s after its power cuts. A jump under 5 s is likewise the same as monotonic clocks that stood still, or ran slow, beside right wall clocks.
The other design is simple: delete `maxShutdown`, the headroom and the gain of a third. Every restart of a single node would then make expiry later, until an operator accepts the time.

## Slow clocks and restarts

**Seen.** In seed 2701682 records expired 30 s late, though one clock alone had jumped, by 4 s. A trace of the ceiling showed three causes in a row.

1. The leader's monotonic clock ran a quarter slow. The ceiling's gain of a third only just matched that, so headroom that was lost once never came back.
2. A node that carried the ceiling gave it no gain at all. Each change of leader took 3 s of the 5, and after the second the clocks seemed to have jumped.
3. All processes then died. An exceeded ceiling gets no credit for a stop, and went back to where it was logged 33 s before.

**Fix.** The gain is a half, and nodes apply it too. An exceeded ceiling is logged every 5 s. A node carries the ceiling by its machine's uptime, and keeps it in its marker.

**That also closes a case.** We had said that nothing tells a stop of four minutes from a jump during a short one. That holds only if every machine has rebooted: otherwise an uptime tells.
So a jump during a stop of the processes now deletes nothing, and neither a long stop of them nor a suspension needs `accept-time` any more. A container whose marker dies with it counts as rebooted.

**Not done: deleting 5 s, or five minutes, later for good.** Reads do not hide an expired record, so that delay would show. Hiding would not help either, since a record that a jump hides early is as wrong an answer as one that it deletes.
And two small jumps in a row would outrun the delay.

## No jump passes

**The wrong guess.** We held that waiting does not help, since no *fixed* wait is safe. But the wait need not be fixed: it can be all the time that no uptime has counted.
That is safe in both histories. It only breaks our own promise that records expire within seconds, and data comes first.

**Fix.** The ceiling is now the last accepted time plus what uptimes have counted. The 5 s of headroom, the gain of a half and the credit of five minutes are deleted.
The gain had also won back what the ceiling lost on its ways. In its place:

| Loss | Remedy |
|---|---|
| Each telling is late by its time on the way | A node keeps its own ceiling unless the leader's is higher. |
| The leader's monotonic clock is slow, or stands still | It takes the median of the nodes' ceilings at every vote, and not only at its first. |
| A late heartbeat lowers the cluster's time | The ceiling is lowered only to 5 s above that. |
| A power cut loses what was not logged | It is logged every 5 s while any table's records expire. |
| Uptimes are read to 10 ms, so taking the higher one would creep | A node ignores a telling that is under 0.1 s higher. |

**The price.** Every stop of all machines, and so every reboot of a cluster of one, makes expiry later by its length and up to 5 s, until `accept-time`. Reads show such records meanwhile.

**What still passes.** Clocks that gain under 0.1 s from one heartbeat to the next. A jump of most uptimes together with the clocks, which is time that has passed for all that a machine can tell.
And clocks that were ahead when their time was accepted, and have been set right, may go up to 5 s ahead again. [The first and the last are mended](bug-clocks-that-gain.md).

**Tests.** `TestASmallJumpOfAllClocksDeletesNothingEarly`. The random schedules now excuse 0.1 s of early expiry after a jump, where they excused the whole jump, unless monotonic clocks run fast.
They excuse late expiry after every stop of all machines, by what the ceiling has lost and at most that stop and a minute.
