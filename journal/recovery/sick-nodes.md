# A sick node gives up leading

**The problem.** One machine of 27 with 40 ms of delay took everyone's lookup p99 from 8 ms to 86, for as long as it lasted. A dead machine is replaced within a second, but nothing replaced a slow one.

**The options.**

| | Why, or why not |
|---|---|
| Clients hedge at a follower | A follower's page needs its leader, and writes do anyway. It would hide the delay from logins only. |
| The catalog collects timings, and moves preferred leaders | It sees all zones, but hears once a second, and may be down or on the sick node. |
| Followers depose a slow leader | Each sees one slow link, and cannot tell whose fault that is. |
| **The node compares itself with its peers, and hands over** (chosen) | It alone sees that all its links are slow. Heartbeats carry all that it needs, and a hand-over loses no request. |

Only the last was built. It reuses what a node does before a planned stop.

**The rule.** Every 200 ms a node takes four signs: its round trip to the median peer, the time of a sync, how late its timers are, and the share of its segments that TCP sends again.
It is slow if, in four windows of the last eight, one sign was four times what is usual for the median peer, plus a margin. It acts only if no peer is slow already.
It stays sick for 3 s after that, twice as long with each relapse, and its shards then come back in steps. Its refusals tell clients to avoid it, so that each client learns once and not once for each shard.

**What failed.**
- *Round trips and syncs alone* (f09f336) found a delay and a slow disk, but neither 5% loss nor a fifth of the CPU. We did not record the signs, but suppose that TCP repairs most losses on a busy link
  quickly, and that the 6 ms or so which a throttled process adds to a trip is within the threshold on a noisy network. So those two got signs of their own (ac42a6d).
- *A peer's last sample as the measure of the usual.* The simulation's disks are erratic, and all alike, and 14 of 61 schedules never settled. The usual is now a mean over 10 s, or the latest if that is more.
- *Clocks that drift.* A round trip is timed across two heartbeats, less the time between them at the peer. Where one clock gains a quarter, that is 20 ms of nothing. It took three tries to get right:
  such a link is now timed from neither end, and a node that can time none says so instead of repeating an old figure.
- *Handing back to a node that had been cut off.* Each leader saw only that its own link had healed, and for a second the lookups' p99 was 150 ms. The node now wants no leadership until
  it reaches all its peers, or for 10 s. We inferred that cause and did not trace it, but three cuts since have had no such second. That wait is now for as long as it [needs a detour](broken-links.md).
- *Resting while another is slow.* A node held back for a peer that was slow, but not for one that was resting. After four spells each, two nodes of three rested for long, and the third led everything. When it turned slow it had
  nobody to hand over to, and the median login took 241 ms. A rest now ends when a peer turns slow, and the same test gives 1 ms. Holding back for a resting peer instead would keep a slow leader while a quick node stood by.
  Ranking resting nodes between the well and the slow would still leave one node leading everything. Neither was built. The price is that two nodes which are each slow whenever they lead can take turns.
- *Slow spells in the mean.* The test of that rule failed at first, since two peers' past spells had raised what was usual, and hid the third node's. A spell is now left out of the mean.

- *Taking work for sickness.* On 900 machines, busy index nodes had called themselves sick. We reproduced that with three index nodes of one core, and 26,000 pages a second for one shard: its node handed over, and a quarter of the pages were refused.
  Its leases held, with a lag of at most 551 ms. Timers and heartbeats wait behind a node's own work, just as on a starved machine. What tells the two apart is the CPU that the process gets.
  So a node that uses half its cores now adds its timers' lateness to what is usual. The same run then had no hand-over, and refused 7% (one run each, and the machine was quieter in the second).
  The price is that a machine whose cores have become slow, and are therefore full, keeps its leaderships.

**False alarms.** On 27 machines the first rule called nodes that we had done nothing to sick three times in about three minutes, and the present one twice in as long. Each lasted 3 to 7 s. We do not know whether
those virtual machines really were slow.

**Measured** on 27 four-core machines at 20,000 operations a second, with 64 clients: [the figures](../results/round-trips.md#a-sick-machine).

## A fast clock beside resting peers

In seed 678 of the simulation a healthy node stayed sick for good. By its clock, its peers' heartbeats were 1.7 times too far apart, and it could time no round trip.
A peer that had been silent for a window counted as a trip of that length. That was twice the usual interval, but only 1.4 times a resting peer's, so those were its only trips.
A heartbeat is now late at twice its own interval. `TestAFastClockDoesNotMakeANodeSickBesideRestingPeers` fails without that.
