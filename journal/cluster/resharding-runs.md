# Resharding under load

## At 7e831c79

`ledgerline bench reshard` counts failed requests, and compares the lookups' p99 with the calm one. These are three runs of nine nodes and 64 clients, on one virtual machine with 32 AMD EPYC cores:

```sh
ledgerline bench reshard --rate 25000 --duration 10s --accounts 100000 --orders 400000 \
  --account-shards 8 --order-shards 24 --email-shards 4 --merchant-shards 8
```

| | Seconds, each way | Lookups' p99 over the calm one: doubling | Halving again | Slowest write's p99, ms |
|---|--:|--:|--:|--:|
| Calm | | 3.5, 1.8, 1.9 ms | | 12 to 16 |
| The table of 400,000 orders | 11 to 13 | 1.75, 2.14, 1.54 | 1.29, 1.79, 1.46 | 17 to 31 |
| Its index of open orders | 8 to 12 | 0.85, 1.65, 1.17 | 0.82, 1.51, 1.04 | 12 to 18 |
| The unique index of 100,000 accounts | 7 | 0.91, 1.26, 1.00 | 0.80, 1.20, 1.12 | 64 to 94 |

No request failed, and no answer was wrong. The aim is a ratio of at most 2, which one split missed. Requests did fail in [runs on a starved machine](resharding-pace.md).

## After the merge

The section above has three runs of 7e831c79, with the command. One split of the table reached 2.14 times the calm p99. While the unique index was resharded, the slowest write's p99 was 64 to 94 ms; that was not traced.

The same command ran three times each, in turn, on the plain merge (69d34de8) and on 70bd108b, which has [the slower pace](resharding-pace.md) among its other changes. Only the end of each output was kept.

| | 69d34de8 | 70bd108b |
|---|--:|--:|
| The slower lookup's p99 while `orders` splits, ms | 7.13, 4.61, 4.09 | not kept, 3.13, 2.91 |
| The worst ratio for an index | 0.84, 1.46, 1.29 | 1.83, 1.24, 1.20 |
| Seconds to halve `open_by_merchant` | 5, 6, 6 | 9, 11, 11 |

## In the work that became 40ab17a

```
ledgerline bench reshard --capacity 60000 --duration 10s --audit=false --seconds
```

**Three runs** of d5c5064, on a virtual machine with 32 AMD EPYC cores: 9 nodes, 64 clients, 36,000 operations a second, seeds 643362288, 559664987 and 634424767.
The capacity was assumed from earlier runs, and not searched for. Waits are in milliseconds. A lookup's p99 is the worse of login and list, and the floor is the median of its seconds' p99s.

| | Seconds | Lookup p99 | Times the calm | Floor | Visible within | CPU, µs/op |
|---|--:|--:|--:|--:|--:|--:|
| Calm | 10 | 3.82, 2.90, 2.73 | | 3.0, 2.2, 2.3 | 28 | 228, 200, 206 |
| `orders` to 540 | 34, 30, 32 | 6.01, 4.48, 4.64 | 1.57, 1.54, 1.70 | 4.5, 3.6, 3.6 | 200 | 317, 272, 281 |
| and back to 270 | 37, 34, 35 | 5.70, 4.64, 4.45 | 1.49, 1.60, 1.63 | 4.5, 3.8, 4.0 | 381 | 326, 297, 272 |
| `open_by_merchant` to 128 | 14, 19, 14 | 5.50, 5.21, 5.38 | 1.44, 1.80, 1.97 | 4.4, 4.6, 4.4 | 25 | 322, 299, 283 |
| and back to 64 | 12, 13, 13 | 5.54, 4.61, 5.50 | 1.45, 1.59, **2.01** | 4.4, 3.8, 4.8 | 25 | 301, 271, 293 |
| `by_email` to 32 | 8, 10, 10 | 4.80, 4.51, 4.67 | 1.26, 1.56, 1.71 | 3.6, 3.4, 3.4 | 24 | 294, 261, 272 |
| and back to 16 | 7, 9, 9 | 4.93, 4.70, 4.93 | 1.29, 1.62, 1.81 | 4.3, 3.8, 4.1 | 39 | 260, 259, 273 |

No request failed, no answer was wrong, and every match was visible within 381 ms. **The limit of twice the calm p99 held in two runs, and the third missed it, at 2.01,** for `open_by_merchant`.

Part of the gain in the ratios is a slower calm: it was 2.33 ms in the earlier run below, on another machine of the same kind, and we did not run the old code beside the new.
In milliseconds a table's resharding is better in two runs and the same in the first, when the host was busiest. **An index's is no better, and mostly worse.** Against the earlier calm, most cells would miss.

## Before [the causes were mended](resharding-indexes.md#what-lookups-feel)

**One run**, on a quiet virtual machine with 32 AMD EPYC cores: 9 nodes, 64 clients, 36,000 operations a second, seed 860988748. The capacity was assumed from earlier runs, and not searched for.
The code was that of the commit "Have a base shard put off a definition that tells only of other shards' steps". Waits are p99s in milliseconds.

| | Seconds | Login | List | Times the calm | Slowest kind of write | Visible within | CPU, µs/op |
|---|--:|--:|--:|--:|--:|--:|--:|
| Calm | 10 | 2.30 | 2.33 | | 13 | 27 | 201 |
| `orders` to 540 | 25 | 5.92 | 6.14 | **2.63** | 49 | 29 | 332 |
| and back to 270 | 23 | 6.11 | 6.08 | **2.62** | 51 | 125 | 350 |
| `open_by_merchant` to 128 | 15 | 4.48 | 4.58 | 1.96 | 33 | 21 | 301 |
| and back to 64 | 14 | 4.67 | 4.74 | **2.03** | 35 | 25 | 325 |
| `by_email` to 32 | 7 | 3.90 | 3.73 | 1.67 | 58 | 27 | 267 |
| and back to 16 | 7 | 3.60 | 3.68 | 1.58 | 52 | 21 | 265 |

No request failed, and no answer was wrong. **The limit of twice the calm p99 was missed** in three of the six. The floor's p99 rose too, from about 2 ms to 4.25 during the split, since the generator shares the machine.
