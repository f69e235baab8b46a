# On machines again, with fewer packets

## The questions, written before the machines were started

1. **Do four times the machines now carry 3.2 times the rate?** [Last time](scale.md#four-times-the-machines-gave-less-than-twice-the-rate-e3ed5043) it was twice. One machine has counted fewer packets since,
   but it cannot say what they cost on a network, nor whether leaders stay put when hosts take CPU from single nodes.
2. **Does a load by sorted tables grow with the cluster?** A run on a billion records must load in about twenty minutes. On one machine all nodes share one disk.

The smallest cluster for both is the last one's, so that the figures can be compared: 24 servers of eight cores, of which six are used first. The generators get three cores each, since one tunnel thread limits them.
The worst hour on one machine still misses its goal during the cut, so no fault is tried here. The limit is 120 core-hours.

## Four times the machines answer 3.3 times as much, but keep the limits at no rate (d483fb39)

Default flags, 2.6 million records, 78 clients on 26 generators, and 15 s for each rate. **Each row is one run, and the hosts withheld far more CPU than last time,** when it was 2 to 4%.
No answer was wrong. The audit passed on six, and was not run on 24. Waits are p99s in ms. It all took 48 core-hours.

| Servers | Offered | Answered | Slower lookup | Floor | Slowest write | Failed | Busy, median | Stolen | Node, µs | Packets |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 6 | 100,158 | 100,097 | 90 | 34 | 225 | 0% | 67% | 13% | 153 | 7.6 |
| 6 | 130,209 | 130,000 | 91 | 28 | 233 | 0% | 66% | 5% | 130 | 7.1 |
| 6 | 160,290 | 160,823 | 180 | 47 | 467 | 0.0047% | 73% | 11% | 110 | 6.1 |
| 6 | 198,973 | 163,704 | failed | 96 | failed | 17% | 77% | 14% | 113 | 5.8 |
| 6 | 237,240 | 152,384 | failed | 115 | failed | 37% | 79% | 8% | 135 | 7.0 |
| 24 | 200,316 | 200,137 | 75 | 29 | 167 | 0% | 58% | 16% | 216 | 10.9 |
| 24 | 300,447 | 300,374 | 352 | 49 | 506 | 0.08% | 61% | 16% | 171 | 8.6 |
| 24 | 380,521 | 378,134 | 541 | 62 | 688 | 0.5% | 61% | 14% | 137 | 7.4 |
| 24 | 460,586 | 453,696 | failed | 64 | failed | 1.7% | 68% | 14% | 141 | 6.8 |
| 24 | 538,537 | 534,633 | failed | 84 | 3,097 | 1.1% | 67% | 14% | 116 | 6.3 |

- **The goal is missed.** With at most 0.01% failing, six carried 160,000 and 24 carried 200,000, the only such rate that we tried below 300,000. By the most that was answered, the ratio is 3.3.
- **Lookups are now 2.6 to 3.3 times the floor at the best rates, where they were under twice.** Their median is three times the floor's too. A lookup makes a second round trip, to a follower, since the fix for paused clocks.
  The limit of twice the floor leaves no room for that.
- **Packets did not fall on machines:** 10.9 an operation at 200,000, against 10.6. We take it that the lookups' rounds have used up what was saved, but did not count them here.
- **The failures on 24 begin long before the machines are full,** in spells. Nodes called themselves sick 40 times in 130 s, and nearly every node did so.
  They also set up 413 detours, some by way of three other nodes, though no link was broken. A detour gives a busy node more to forward, so we suspect that it makes a spell worse. We did not try a run without them.

## The load grows with the cluster

26 generators loaded 150 million records into the 24 with `bench load --restore-load`, and both indexes were built, in **55 s: 2.7 million a second.** The records alone took 43 s. That is one run, which was not audited.
Loading by writes had reached 500,000 a second on such machines. At the new rate a billion take six minutes, and Quillmart's 6.4 billion 40.
