# The baseline against the latest; marks against checks; TLS

**The question.** What did the work on speed buy, since the first commit that did the whole job (b7891e0)? We ran that and 58f8504 in turn,
three times each, with 9 nodes and the generator on one virtual machine of 32 AMD EPYC cores that ran nothing else.

`bench/BASELINE` names ea302ca, two commits later, which is the first that builds as committed. It adds only the generated files and a fix to the restart gate.

```
go generate ./api     # at b7891e0 only: it lacks four generated files, and does not build without them
go build -o bin/ledgerline ./cmd/ledgerline
sweep="bin/ledgerline bench sweep --duration 5s --warmup 1s --accounts 100000 --orders 300000 --audit=false"
$sweep --rates 4000,10000,20000,40000                 # baseline: b7891e0
$sweep --rates 4000,10000,20000,40000,70000,100000    # marks: 58f8504 as it comes
$sweep --rates 10000,20000 --check-on-read            # 58f8504
$sweep --rates 10000,20000 --tls                      # 58f8504, with marks
```

Waits are in milliseconds: the median run, and in brackets the worst. Every run is in [baseline.csv](../bench/results/baseline.csv),
in the order that they were made. None had an error.

| System | Offered, ops/s | Runs within the limits | Lookup p50 | Lookup p99 | `token_list` p99 | Order writes p99 | Email writes p99 | Server CPU, µs/op | Wrong answers |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| baseline | 4000 | 1 of 3 | 3.1 (3.6) | 11 (11) | 12 (13) | 6.8 (8.3) | 13 (17) | 4055 | 0 |
| baseline | 10000 | 0 of 3 | 5.2 (5.6) | 15 (17) | 17 (19) | 9.9 (11) | 19 (22) | 2080 | 0 |
| baseline | 20000 | 0 of 3 | 11 (13) | 33 (37) | 35 (42) | 19 (23) | 37 (43) | 1096 | 0 |
| baseline | 40000 | 0 of 3 | 33 (42) | 96 (130) | 98 (135) | 45 (67) | 87 (112) | 562 | 0 |
| marks | 4000 | 3 of 3 | 1.3 (1.4) | 3.7 (3.8) | 2.9 (3.4) | 6.8 (7.2) | 12 (12) | 1934 | 0 |
| marks | 10000 | 3 of 3 | 1.3 (1.4) | 4.1 (4.3) | 3 (3.3) | 8 (8.3) | 13 (14) | 983 | 0 |
| marks | 20000 | 2 of 3 | 1.5 (1.6) | 9.1 (14) | 6 (10) | 18 (22) | 18 (22) | 643 | 0 |
| marks | 40000 | 0 of 3 | 2 (2.6) | 12 (17) | 8.2 (13) | 21 (30) | 24 (35) | 395 | 0 |
| marks | 70000 | 0 of 3 | 3.5 (5.1) | 28 (37) | 22 (26) | 52 (59) | 51 (65) | 257 | 0 |
| marks | 100000 | 0 of 3 | 7.8 (13) | 47 (582) | 31 (387) | 71 (573) | 74 (590) | 190 | 0 |
| check-on-read | 10000 | 0 of 3 | 2.2 (2.3) | 11 (13) | 11 (13) | 6.6 (6.7) | 14 (14) | 1071 | 0 |
| check-on-read | 20000 | 0 of 3 | 3.6 (3.7) | 40 (41) | 36 (42) | 15 (18) | 31 (32) | 676 | 0 |
| tls | 10000 | 3 of 3 | 1.4 (1.7) | 6.3 (6.9) | 3.9 (5) | 12 (16) | 14 (19) | 1019 | 0 |
| tls | 20000 | 2 of 3 | 1.6 (1.7) | 10 (10) | 6.7 (7.8) | 16 (19) | 19 (20) | 653 | 0 |

**Capacity** is here the highest rate tried that held the limits. The baseline has none that it held every time: it held 4,000 a second once in
three, and missed twice by about 1 ms on `list`. The latest held 10,000 every time and 20,000 twice. It held 20,000 all three times
[beside PostgreSQL](../bench/README.md), on a quieter host and with more data. It never held 40,000. It answers 100,000 a second, but far outside
the limits. The goal of 200,000 is not met.

**At the same rate** the slower lookup's p99 is 3 to 8 times lower, and an operation takes 30 to 53% less CPU. The slower lookup used to be the
page, and is now the login. CPU per operation falls steeply with load in both, so compare it only at equal rates.

Writes gained less: at 4,000 a second the p99 of order writes is unchanged, because a close now places a mark first.

**Marks against checks**, on the same code. With marks a page's p99 is 3.5 ms instead of 10.8 at 10,000 a second, and 7.6 instead of 40 at 20,000,
for 5 to 8% less CPU. A close pays for it at 10,000, with a p99 of 8.0 ms instead of 6.5, and at 20,000 the ranges overlap. Checks held neither
rate. So most of the saving in CPU since the baseline is not from marks, but much of the gain in p99 is.

**TLS** costs 2 to 4% more CPU on the servers. At 10,000 a second it raised the lookups' p99 from 4.1 ms to 6.3. At 20,000 the difference is less than that
between runs.

**How far to trust this.** Each rate ran for only 5 s, without the final audit, and each commit used its own generator. The host had other tenants,
and was somewhat short of CPU throughout. Summed over the 32 cores, the machine waited for it 39, 29 and 63 s in the baseline's runs of about 45 s, and 56, 57
and 21 s in the latest's runs of about 99 s. So the baseline was hit harder, and on a quiet host it may well hold 4,000. The first of the latest's runs is the one that
missed at 20,000 and took 582 ms at 100,000. We cannot tell when in a run the waits fell. No run was left out.
