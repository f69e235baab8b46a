# A long absence

**The problem.** Two of a shard's three nodes were paused, given up and replaced. When they woke they had current disks and each other, so they served their old records, and acknowledged writes that were later shelved.
With the catalog down that lasted 8.9 to 9.0 s in five runs of five, although the survivor was up: its crash vector was dropped as one of a parted history, its later view was asked for only with TLS, and the fourth question of `askAround` came at 9 s.
Such a node also took the API keys that had been revoked meanwhile, and vouched for them. We had argued that neither could be fixed, since the node sees the same as after an ordinary restart.
That overlooked that a give-up may wait. If it does, the node can tell by its own clock.

## The options

| Option | Outcome |
|---|---|
| Ask at once when a frame shows a later view | Cuts the 9 s to 0.3 s, and still loses writes. Kept, since it is one line. |
| A gap of ten seconds counts as a reboot | A trial lost nothing in nine runs. But one paused node beside a dead one then waits for an operator, and three simulated tests failed for that. A cluster that was stopped for a minute would wait for every listed node. |
| An absence ends when a partner that stayed up is heard | The model breaks (`-DBY_PARTNER`). The survivor has yet to hear of the give-up, clears the pair, then hears and goes on alone. |
| It ends when every member of the shard is heard | The model breaks in the same way (`-DBY_MEMBERS`). It holds for the catalog, whose survivors get the word directly. |
| **It ends only by the catalog, and until then no majority is made of absent nodes alone** | Chosen. |

A partner that stayed up thus clears nobody. It is in each majority instead, and so has each write. That needs one bit in a frame, and no question at all, so one paused node beside a dead one serves at once, without the catalog.

We expected that one such partner would be too few among five replicas: two are given up, a third is cut off, and the last two go on. The model showed that they cannot, since survivors that are too few for the old majority recover, and so need an answer from every survivor.
Without that rule it breaks (`-DNO_ASKING_EVERY_SURVIVOR`). `TestOnePartnerThatStayedUpKeepsTheWritesOfFiveReplicas` holds the code to it.

At first a reboot was to be no absence, since the replicas ask anyway. But they do not ask a demoted voter, which may be the very survivor (`-DDEMOTED -DNO_ABSENCE_BY_REBOOT`).

## Details

- **The catalog's question** is a ReadIndex round of no term. Its answer echoes a nonce and shows the crash vector, and the last release answers it too. A recovery would have made every long restart begin an era.
- **A copied directory** does not answer that question, since its original may be the one that went on.
- **Nothing new is on disk.** At first the marker simply kept its old time during an absence. But a node whose keys a peer had vouched for then doubted them again after a restart, and a test failed. So from that word on the marker has the time, and a bit for the absence.
- **The last release** reads the first 24 bytes of the marker and writes over the rest. Such a marker vouches for the log and names no time, which is an absence. Its nodes mark no frames, so the rule protects a node only once it is upgraded.
- **Who renews the marker.** Only the node's own lane does, and only after a second without a break. A give-up probes four times a second, so it cannot miss a process that counts itself present. One that keeps crashing does not.
- **The clock** is `CLOCK_BOOTTIME`, read for each frame, since a process that wakes handles its sockets before its timers. The system call took 336 ns against 79 for `time.Now`, so it is made only when either of Go's clocks has moved by 10 ms.
- **Tests** shorten the watch (`--give-up-watch`), and not the ten seconds. With a lower bound a loaded machine would have absences by chance, and the tests that need a stop to be brief raise it (`--long-absence`). We found those by running the tests of processes with every restart taken for an absence. A third of the simulated schedules do lower it, to 1.5 s.

## What we saw

The script of the waking pair had no stale read and no lost write. Beside a build of the last release, nodes went up and back next to a dead one and served within 0.3 s, and none doubted its disk.
Our first model of five replicas had not finished after 19 minutes. With every stop long, and the catalog's answer atomic, it holds in 0.4 million states, and in 6 million for the catalog.

## Cost

A give-up takes about 15 s instead of 2, and a new disk waits 13.5 s for its name instead of 3.5. A catalog whose majority was away together waits for a dead member. In the first 600 schedules that took the operator twice, beside 102 times for the older reasons.
Among five replicas, two that were away and one that stayed up serve only if that one can lead. Otherwise they wait for the catalog. To count better we would have to hold acknowledgements back from the Raft library.
Replicas that reboot in turn while the catalog is down stop serving at the last one, since nothing tells how long a reboot took.

## What is left

A node that *runs* behind a cut has no absence, and neither has one whose every clock was stopped. We checked the argument that no rule helps there, and it stands. Take a pair that hears nobody else.
In one history the others are dead, and the pair must serve for ever. In the other they have given it up. The pair receives the same in both. Any lease that ends the second would end the first.
