# Frames go round broken links

**The problem.** An outside test cut two links of five nodes. Every shard kept a connected majority, and yet 12 merchants of 40 got no page for as long as the cut lasted:
an index leader could reach no replica that knew its base shard's leader. With five replicas and a preferred leader that had one link left, there were 151 elections in 20 s,
since a leader handed over to a node that could get only two votes. Our own tests demanded service under one cut link, and never under two.

Both have one cause. Each mechanism had its own idea of who can reach whom, and only calls between shards had [a way round](detours.md). Pushes, hand-overs, snapshots and the restart rule had none.

## Options

The figures are schedules that fail, of the same 100 that break arbitrary sets of links among three to six machines (`-first 16 -stride 25 -schedules 100`).

| Option | Fail | |
|---|--:|---|
| Calls go by way of a replica that names the leader, as before | 77 | |
| A leader that cannot reach its sources hands over, and a successor must show that it reaches a majority | | Mends the two cases. But the next leader may miss another source, and a replica that has rebooted still cannot ask a voter. Not built. |
| Calls take any path, and Raft only direct links | 77 | An election needs a voter with links to a majority and a log that is long enough. Rejoining needs links to both others. Tried by seeking no detour for heartbeats, which is rougher than a real design would be. |
| All frames take a detour through one node | 33 | |
| **All frames take any path** | 0 | Kept. It replaces the shards' own way round, and the 10 s for which a node that had been cut off refused leadership. |

The idea is that of Alfatafta and others' Nifty (2020), which masks partial partitions below the application. That keeps routes with heartbeats between all pairs. We cannot: most pairs
of our nodes exchange nothing, and an idle node should send less, not more. So a path is sought only once a node is missed, as in on-demand source routing, and a healthy cluster pays one atomic load for each frame.

**Searching.** A dead node looks like one that is out of reach, so a flood for each would be a storm when a zone dies. A search goes to three nodes, and later ones to 64 at most, once a second.
That alone found all paths in a tree or chain of 9 nodes in 150 ms, but not within 30 s in a chain of 15 or a tree of 27. So a search that meets a node with a detour to the same place now follows it.
With every node seeking every other, a tree of 27 then takes 250 to 450 ms and a chain of 27 takes 1.65 s. Those are from the package's test network, which has no delay.

**Elections do not wait for a search.** That would slow every real failover for the sake of a rare fault. So a cut may cost a shard one election.

## Results

| | Before | After |
|---|---|---|
| Two cut links: merchants that fail from 5 to 20 s | 12 of 40 | 0 |
| The half-connected preferred leader: elections in 20 s | 151 | 0 |
| Its updates: over 200 ms; slowest | 36 of 1,326; 2.15 s | 0 of 2,370; 0.08 s |

We have not measured what a detour costs the node in the middle under heavy load. It decodes the outer envelope, and copies the frame twice.

## What it did to the tests

A detour mends the very faults that our traps are made of, such as a leader cut from its followers alone. So in the simulation the older faults now cut detours too, and only the new ones can be gone round.
In `chaos` two traps forbid detours with a failpoint. Frames can now overtake each other when the way changes. We found no rule that depended on their order, and the simulation reorders them by its detours.

**Found on the way.**
- `give-up` asks whether the node answers, and a node behind a broken link did not. An operator could give up a node that was serving. The check now counts detours.
- The first `chaos` run that demanded service failed twice, each time just after a reboot, and not because of any link. A node that is starting refuses calls before it has authenticated them, and charged each to the
  connection's allowance as a stranger. After nine it stopped reading, so no later call could admit the connection, and all hung until it was closed at 10 s. Refusals no longer stop the reading.
- One schedule of 700 stalled once [absent voters](absent-voters.md) were demoted. A node that had been cut off for 14 s was connected again at the very instant that another was cut off, so it was never promoted.
  That wait is the price of demotion, and going on would be unsafe. The simulation now excuses exactly that case, by what the replicas have applied, and counts it.
- A follower whose links each worked one way only was in touch with no peer, but still heard its leader (seed 911541 at 1f4dfe0). So it took a login, and held it until its deadline for a base shard's answer that could not come.
  A node that is cut off now turns reads away whether or not it knows a leader.

**Mended since:** [a client that reaches no replica](../bugs/bug-client-reaches-no-replica.md), and [`status` without the catalog](../bugs/bug-status-behind-a-broken-link.md). A new node needs a direct link to one of its `--peers`, which does the rest for it.
