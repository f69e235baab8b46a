# The baseline against the latest; marks against checks; TLS; a lost node

**The question.** What did the work on speed buy, since the first commit that did the whole job? `bench/BASELINE` names it (ea302ca). [The final code](#the-final-code) is at the end. First we ran that and 401eaaa in turn,
three times each, with 9 nodes and the generator on one virtual machine of 32 AMD EPYC cores that ran nothing else.

```
CGO_ENABLED=0 go build -o bin/ledgerline ./cmd/ledgerline
sweep="bin/ledgerline bench sweep --duration 5s --warmup 1s --accounts 100000 --orders 300000 --audit=false"
$sweep --rates 4000,10000,20000,40000              # baseline at ea302ca, and marks at 401eaaa
$sweep --rates 4000,10000,20000 --check-on-read    # 401eaaa
$sweep --rates 4000,10000,20000 --tls              # 401eaaa, with marks
```

Waits are in milliseconds: the median run, and in brackets the worst. Every run is in [baseline.csv](../results/baseline.csv),
in the order that they were made.

| System | Offered, ops/s | Runs within the limits | Lookup p50 | Lookup p99 | `token_list` p99 | Order writes p99 | Email writes p99 | Server CPU, µs/op | Wrong answers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline | 4000 | 1 of 3 | 2.8 (7.1) | 10 (36) | 11 (40) | 4.8 (19) | 11 (33) | 3840 | 0 |
| baseline | 10000 | 0 of 3 | 4.4 (14) | 18 (76) | 19 (75) | 8.3 (37) | 16 (70) | 2172 | 0 |
| baseline | 20000 | 0 of 3 | 15 (23) | 47 (96) | 50 (99) | 23 (42) | 39 (84) | 1145 | 0 |
| baseline | 40000 | 0 of 3 | 28 (97) | 97 (635) | 98 (524) | 42 (692) | 77 (errors) | 586 | 1 |
| marks | 4000 | 3 of 3 | 0.69 (0.88) | 1.8 (3.2) | 1.7 (2.6) | 4.1 (5.9) | 9.2 (11) | 1297 | 0 |
| marks | 10000 | 3 of 3 | 0.81 (1) | 2.3 (4.4) | 1.9 (3.5) | 5.3 (9.1) | 11 (13) | 708 | 0 |
| marks | 20000 | 2 of 3 | 0.99 (1.4) | 2.7 (5.1) | 3.5 (4.2) | 11 (126) | 17 (163) | 400 | 0 |
| marks | 40000 | 1 of 3 | 1.3 (2.1) | 4.8 (11) | 4.3 (9.8) | 29 (47) | 45 (66) | 258 | 0 |
| check-on-read | 4000 | 3 of 3 | 1.2 (1.6) | 3.4 (4.5) | 3.4 (4.9) | 3.9 (5.6) | 9.4 (12) | 1408 | 0 |
| check-on-read | 10000 | 1 of 3 | 1.6 (2.6) | 6 (11) | 5.7 (10) | 9.5 (39) | 19 (48) | 800 | 0 |
| check-on-read | 20000 | 0 of 3 | 2.5 (4.1) | 11 (16) | 10 (17) | 13 (15) | 26 (29) | 485 | 0 |
| tls | 4000 | 3 of 3 | 0.71 (0.95) | 1.8 (3) | 1.5 (3) | 4.7 (6.9) | 9.5 (11) | 1301 | 0 |
| tls | 10000 | 3 of 3 | 0.82 (1.1) | 2.5 (4) | 2.4 (3.2) | 6.1 (8.5) | 11 (13) | 722 | 0 |
| tls | 20000 | 3 of 3 | 1.1 (1.5) | 2.9 (5.1) | 2.8 (4.5) | 7.8 (11) | 13 (18) | 416 | 0 |

**At 10,000 a second** an operation takes a third of the baseline's CPU (708 µs against 2,172; the goal was half), and the slower lookup's p99 is 2.3 ms instead of 18.
CPU per operation falls steeply with load in both, so compare it only at equal rates. The latest's nodes each have three CPUs of their own, and the baseline's share all.
That alone is worth up to a tenth of the CPU and half of the p99 ([wake-ups](wake-ups.md)).

**Capacity** is here the highest rate tried that held the limits in short runs, of 5 or 6 s. The baseline held 4,000 a second once in three, and nothing higher. On the
[full data](first-comparison.md) the latest held 40,000 every time, 70,000 in the two runs on a quiet host, and never 80,000. Sign-ups are the first to break their limit.
So we miss three goals: 100,000 a second within the limits (the lookups' p99 is then 16 ms, and writes' 59), 170 µs an operation (200 at 70,000), and 2 ms at 12,000 (2.6).
A match was always visible within 9 ms at 12,000, where the goal was 50.

Half-way, at 58f8504, the same runs gave 983 µs and 4.1 ms at 10,000, and nothing over 20,000 held. Those rows are in this file's history.

**Marks against checks**, on the same code. With marks a page's p99 is 2.0 ms instead of 6.0 at 10,000 a second, and 2.4 instead of 11 at 20,000,
for 12 and 18% less CPU. A close pays a little: its p99 at 4,000 is 4.1 ms instead of 3.8. So most of the saving in CPU since the baseline is not from marks.

**TLS** costs less, in CPU and in waits, than the runs differ among themselves.

**How far to trust this.** Each rate ran for only 5 s, without the final audit, and each commit used its own generator. No run was left out.

- In the first round the host was short of CPU. Summed over the 32 cores, the machine waited 152 s for it in the baseline's 46 s, and 104 s in the latest's 90 s. In the other rounds it waited
  about 1 s. That round has all the worst lookups, and the only errors.
- In the third round, three steps in a row had slow writes and quick lookups (marks at 20,000 and 40,000, checks at 10,000), on two different clusters.
  We suspect the host's disk, but did not record it.
- The one wrong answer is the baseline's: `email_has_two_owners`. Its generator has a known false alarm of that kind at high rates, mended later (9e5389f, [benchmark-generator](../testing/benchmark-generator.md)).
  We take this to be that, but did not examine it.

## A lost node

`ledgerline bench failover --capacity 70000` at 401eaaa runs 42,000 a second on the full data. The busiest of the nine nodes is killed, and after its return the busiest is frozen.
These are all three runs ([failover.csv](../results/failover.csv)), over the 10 s after the fault. None had an error or a wrong answer, and each audit passed.

| | Goal | Killed | Frozen |
|---|--:|--:|--:|
| `login` p99, ms | 25 | 7.8, 8.1, 7.4 | 11, 8.8, 9.4 |
| `list` p99 | 25 | 6.9, 7.2, 6.5 | 9.5, 7.0, 7.9 |
| `token_list` p99 | 25 | 6.3, 6.3, 5.9 | 8.0, 6.5, 6.8 |
| The worst second's p99 | 500 | 11, 12, 11 | 77, 96, 126 |
| The slowest token holder | 2,000 | 49, 53, 51 | 181, 259, 211 |
| p99 of lookups that do not involve the node | 20 | 7.4, 7.8, 7.2 | 9.8, 7.6, 8.3 |
| The limits hold again after, s | 5 | 4, 1, 2 | **not in 15, not in 15**, 1 |
| Fetches a second, before and after | | 38,500 and 37,900 | 38,500 and 38,100 |

**One goal is missed.** After a freeze, sign-ups are slow for one second (p99 137 to 183 ms). From then on their p99 moves between 19 and 38 ms from second to second, and the limit is 25.
They have little slack at this load even before the fault, when most seconds are at 20 to 29. The host was somewhat short of CPU, too: the machine waited 92, 17 and 20 s for it in runs of about 80 s.
A rehearsal at 70ef414, before marks left the log, missed the same goal and no other.

## The final code

The same sweep, the baseline and 067629a in turn, three times each ([raw](../results/baseline-final.csv)):

| System | Offered, ops/s | Runs within the limits | Lookup p50 | Lookup p99 | `token_list` p99 | Order writes p99 | Email writes p99 | Server CPU, µs/op | Wrong answers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline | 4000 | 0 of 3 | 2.8 (3) | 12 (12) | 12 (19) | 5.7 (8.1) | 12 (14) | 3914 | 0 |
| baseline | 10000 | 0 of 3 | 4.5 (6.8) | 17 (36) | 18 (37) | 8.9 (16) | 17 (33) | 2126 | 0 |
| baseline | 20000 | 0 of 3 | 9.5 (13) | 31 (46) | 36 (47) | 16 (23) | 30 (41) | 1117 | 0 |
| baseline | 40000 | 0 of 3 | 26 (38) | 84 (154) | 90 (157) | 36 (69) | 66 (122) | 576 | 0 |
| final | 4000 | 3 of 3 | 0.74 (0.83) | 2 (2.6) | 1.6 (2.3) | 4.5 (5.4) | 6.1 (7.5) | 1328 | 0 |
| final | 10000 | 3 of 3 | 0.82 (0.85) | 2.5 (2.8) | 2.2 (2.6) | 5.7 (6) | 7.5 (8.2) | 706 | 0 |
| final | 20000 | 3 of 3 | 1 (1.1) | 3.3 (3.6) | 2.8 (3) | 7.5 (8.3) | 9.9 (11) | 410 | 0 |
| final | 40000 | 3 of 3 | 1.4 (1.5) | 6.7 (7.4) | 5.1 (5.2) | 14 (15) | 17 (18) | 273 | 0 |

At these rates little has changed since 401eaaa. The gain is at higher ones. Against cf2723e, in turn, three runs each, on the full data (`bench sweep --duration 6s --warmup 2s --audit=false`):

| | cf2723e | 067629a |
|---|--:|--:|
| Login p99 at 12,000, ms | 5.1, 4.2, 3.3 | 3.3, 3.0, 2.9 |
| At 70,000 | 8.3, 8.0, 7.1 | 6.8, 6.1, 5.8 |
| At 100,000 | errors, 15, 13 | **238**, 9.5, 12 |
| CPU at 100,000, µs | 178, 177, 175 | 166, 166, 163 |
| Runs within the limits at 70,000 | 1 | 3 |
| Answered of 130,000 | 97,000 to 102,000 | 114,000 to 122,000 |

We did not find the cause of the stall behind that 238 ms. The host was not short of CPU, and the older code had such stalls too.

**A lost node,** the same two in turn ([raw](../results/failover-final.csv)). The final code had no error, and neither had a wrong answer.

| | Goal | Killed: cf2723e | 067629a | Frozen: cf2723e | 067629a |
|---|--:|--:|--:|--:|--:|
| `login` p99, ms | 25 | 14, 10, 7.4 | 8.9, 5.9, 6.0 | 17, 15, 10 | 10, 5.1, 5.7 |
| The worst second's p99 | 500 | 21, 17, 12 | 14, 15, 31 | 167, 131, 98 | 159, 136, 127 |
| The limits hold again after, s | 5 | no, no, 1 | **no, no**, 4 | no, no, no | **no**, 1, 1 |

"No" means not within the 15 s that were watched. We did not look at which limit it was this time; before, it was the sign-ups'.
