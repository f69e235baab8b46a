# Lookups in one round trip: the raw figures

Four versions and PostgreSQL ran in turn, three times, on a quiet 32-core virtual machine (AMD EPYC), with 64 clients.

| Version | Commit | What it adds |
|---|---|---|
| b829bca | b829bca, with [its patch](b829bca.patch) | The first round's version. |
| reshaped | 79ae78b | All changes since then, up to the leases. |
| lease | 08c7d5c | Leader leases. |
| one-hop | 2c19266 | A unique index's entries carry their records. |

```
flags="--rates 12000,50000 --duration 10s --warmup 2s --clients 64"
ledgerline bench sweep $flags --json run.json       # built at each commit, with CGO_ENABLED=0
go run -C bench/peers -mod=mod . postgres $flags --json $PWD/postgres.json
```

The order was reshaped, b829bca, one-hop, lease, PostgreSQL. No answer was wrong. Only one-hop had the final audit; the others ran with `--audit=false`.

## What they show

- **The medians halved.** At 50,000 a second a login takes 0.97 ms where it took 1.94, and a page 1.0 where it took 1.78.
- **The goals for the p99 are missed.** At 50,000 the slower lookup's is 5.6 ms: 0.8 of b829bca's 7.0, where we wanted half, and about PostgreSQL's 5.5.
  At 12,000 it is 2.9 ms against PostgreSQL's 1.07.
- **Most of that tail is in the floor**, whose p99 is 2.3 and 4.7 ms in the same runs. At 12,000 it is only 0.9 beside PostgreSQL, so
  our nodes or our clients delay even a bare echo. Most of that is from [sharing CPUs with the nodes](../speed/cpu-per-operation.md).
- **The changes before the leases cost something.** At 50,000, in runs 2 and 3, they add about 7% of CPU and 20% to the p99 of writes. [Profiles](../speed/cpu-per-operation.md) explain a part of it.
  One-hop wins back the CPU, but its creates and sign-ups still have a p99 about 10% above b829bca's.
- PostgreSQL's writes break their limit in every run at 50,000. One-hop keeps all limits in two runs of three.

## Every run

Waits are p50/p99 in milliseconds, and `late` is the p99 of the generator's own delay. The host was short of CPU in run 1: summed over the cores,
the machine waited 340 s for it, against 52 s and 65 s in the others. The 438 errors are refusals with `overloaded`.

| Version | Run | Rate | `login` | `list` | `token_list` | `create` | `close` | `signup` | `change_email` | Floor | `late` | CPU, µs/op | Errors |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| b829bca | 1 | 12,000 | 1.22/5.54 | 1.11/4.93 | 0.85/4.99 | 2.58/8.38 | 3.46/10.69 | 5.06/16.64 | 5.12/16.06 | 0.46/4.02 | 1.78 | 718 | 0 |
| b829bca | 2 | 12,000 | 0.96/4.06 | 0.89/3.79 | 0.73/2.85 | 1.82/5.6 | 2.51/7.65 | 3.58/10.24 | 3.55/8.96 | 0.38/2.24 | 0.85 | 671 | 0 |
| b829bca | 3 | 12,000 | 0.97/4.13 | 0.9/3.57 | 0.74/2.74 | 1.83/5.95 | 2.54/7.97 | 3.65/11.9 | 3.58/12.54 | 0.38/2.48 | 0.9 | 671 | 0 |
| reshaped | 1 | 12,000 | 1.19/6.62 | 1.12/5.95 | 0.88/4.96 | 2.27/9.86 | 3.1/12.67 | 4.51/16.19 | 4.42/14.46 | 0.45/4.22 | 1.72 | 747 | 0 |
| reshaped | 2 | 12,000 | 0.99/4.06 | 0.91/3.39 | 0.77/3.3 | 1.84/6.62 | 2.59/8.77 | 3.65/12.35 | 3.58/9.73 | 0.38/2.35 | 0.8 | 655 | 0 |
| reshaped | 3 | 12,000 | 1/3.68 | 0.92/3.31 | 0.76/2.8 | 1.85/6.21 | 2.58/8.38 | 3.65/11.2 | 3.62/10.43 | 0.37/2.54 | 0.89 | 652 | 0 |
| lease | 1 | 12,000 | 0.95/4.22 | 0.6/3.41 | 0.43/3.07 | 1.85/6.82 | 2.26/8.96 | 3.63/11.07 | 3.62/10.3 | 0.38/2.35 | 0.92 | 647 | 0 |
| lease | 2 | 12,000 | 0.94/2.88 | 0.58/2.24 | 0.42/2.51 | 1.82/6.62 | 2.21/8.16 | 3.6/11.39 | 3.58/10.69 | 0.39/1.67 | 0.74 | 648 | 0 |
| lease | 3 | 12,000 | 0.94/4 | 0.59/3.31 | 0.43/2.77 | 1.8/6.69 | 2.19/8.13 | 3.57/11.52 | 3.58/10.56 | 0.38/2.37 | 0.87 | 643 | 0 |
| one-hop | 1 | 12,000 | 0.61/2.93 | 0.62/3.04 | 0.45/2.85 | 1.96/6.34 | 2.38/7.74 | 3.92/10.37 | 3.89/9.66 | 0.4/2.61 | 0.99 | 634 | 0 |
| one-hop | 2 | 12,000 | 0.52/2.11 | 0.54/2.11 | 0.4/2.37 | 1.67/5.47 | 2.02/6.69 | 3.3/8.83 | 3.33/9.54 | 0.35/1.64 | 0.69 | 616 | 0 |
| one-hop | 3 | 12,000 | 0.56/2.83 | 0.58/2.9 | 0.42/2.72 | 1.78/5.89 | 2.16/7.39 | 3.55/10.11 | 3.54/9.86 | 0.38/2.32 | 0.86 | 620 | 0 |
| PostgreSQL | 1 | 12,000 | 0.41/0.95 | 0.51/1.06 | 0.35/0.74 | 2.04/3.07 | 2.06/3.09 | 2.05/3.14 | 2.13/3.28 | 0.39/0.92 | 0.49 | 300 | 0 |
| PostgreSQL | 2 | 12,000 | 0.41/0.92 | 0.51/1.07 | 0.35/0.76 | 2.06/3.18 | 2.06/3.15 | 2.08/3.22 | 2.14/3.46 | 0.39/0.88 | 0.48 | 304 | 0 |
| PostgreSQL | 3 | 12,000 | 0.42/0.96 | 0.52/1.09 | 0.36/0.83 | 2.02/3.28 | 2.04/3.28 | 2.04/3.47 | 2.11/3.54 | 0.4/0.9 | 0.5 | 307 | 0 |
| b829bca | 1 | 50,000 | 2.8/10.11 | 2.58/9.28 | 1.9/7.87 | 6.78/18.3 | 9.34/24.06 | 13.82/36.61 | 13.82/36.86 | 0.98/6.37 | 3.82 | 242 | 0 |
| b829bca | 2 | 50,000 | 1.94/7.01 | 1.78/6.82 | 1.46/5.5 | 3.76/10.94 | 5.66/14.53 | 7.84/20.74 | 7.78/18.69 | 0.53/5.28 | 2.45 | 231 | 0 |
| b829bca | 3 | 50,000 | 1.93/7.01 | 1.77/6.75 | 1.44/5.44 | 3.74/11.58 | 5.6/15.36 | 7.81/20.99 | 7.78/20.35 | 0.52/4.96 | 2.46 | 230 | 0 |
| reshaped | 1 | 50,000 | 3.14/17.02 | 2.78/15.62 | 2.13/13.38 | 8.32/36.1 | 11.78/46.08 | 17.54/61.95 | 17.66/57.09 | 0.98/8.7 | 5.44 | 279 | 438 |
| reshaped | 2 | 50,000 | 1.98/7.78 | 1.81/7.14 | 1.52/6.18 | 3.95/13.12 | 6.02/17.54 | 8.38/24.7 | 8.38/23.81 | 0.5/4.9 | 2.45 | 246 | 0 |
| reshaped | 3 | 50,000 | 2.11/8.1 | 1.92/7.49 | 1.6/6.46 | 4.45/14.14 | 6.66/18.56 | 9.28/26.24 | 9.34/25.73 | 0.57/5.25 | 2.58 | 250 | 0 |
| lease | 1 | 50,000 | 1.87/7.23 | 1.06/5.82 | 0.84/5.38 | 4/13.06 | 5.38/16.13 | 8.51/23.68 | 8.38/22.91 | 0.5/5.57 | 2.51 | 239 | 0 |
| lease | 2 | 50,000 | 1.9/6.59 | 1.09/5.28 | 0.86/5.12 | 4.13/12.61 | 5.5/15.55 | 8.64/22.66 | 8.7/21.89 | 0.53/4.58 | 2.53 | 242 | 0 |
| lease | 3 | 50,000 | 1.81/7.04 | 1.02/5.66 | 0.8/5.34 | 3.74/12.8 | 5.02/15.62 | 7.9/21.76 | 7.81/19.97 | 0.48/5.09 | 2.4 | 236 | 0 |
| one-hop | 1 | 50,000 | 1.38/11.14 | 1.44/11.52 | 1.06/8.26 | 6.11/28.67 | 7.87/34.05 | 12.86/45.31 | 12.86/48.13 | 0.8/7.74 | 4.96 | 246 | 0 |
| one-hop | 2 | 50,000 | 0.94/5.47 | 0.97/5.63 | 0.77/5.12 | 3.58/12.35 | 4.83/15.42 | 7.65/21.89 | 7.62/20.74 | 0.48/4.74 | 2.58 | 233 | 0 |
| one-hop | 3 | 50,000 | 0.97/5.15 | 1/5.41 | 0.81/4.99 | 3.76/12.35 | 5.06/15.87 | 8/23.68 | 7.97/22.4 | 0.49/4.54 | 2.34 | 232 | 0 |
| PostgreSQL | 1 | 50,000 | 0.92/8.13 | 1.13/8.57 | 0.57/5.02 | 126/301 | 126/301 | 124/301 | 126/301 | 0.98/8.64 | 5.92 | 262 | 0 |
| PostgreSQL | 2 | 50,000 | 0.73/4.77 | 0.9/5.06 | 0.48/3.57 | 5.7/59.39 | 5.54/59.14 | 5.47/59.39 | 5.57/58.62 | 0.78/5.22 | 2.46 | 251 | 0 |
| PostgreSQL | 3 | 50,000 | 0.8/5.12 | 0.98/5.47 | 0.5/3.86 | 6.37/38.14 | 6.18/37.89 | 6.11/37.89 | 6.11/37.12 | 0.83/5.34 | 2.74 | 257 | 0 |

## An earlier series

It ran each rate for 20 s, on another machine of the same kind. A mistake in our summary lost all but these figures, at 50,000 a second, where no answer was wrong.
The codes of the errors are lost too. The last column covers both rates, and for one-hop also the run of PostgreSQL that followed it.

| Version | Run | `login` p50 | `list` p50 | Floor | CPU, µs/op | Errors | Limits broken | Waited for the host's CPU, s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| b829bca | 1 | 2.1 | 1.9 | 0.54/5.25 | 255 | 0 | 2 | 9 |
| b829bca | 2 | 1.88 | 1.72 | 0.49/4.48 | 233 | 0 | 0 | 2 |
| b829bca | 3 | 3.01 | 2.74 | 1.07/7.55 | 256 | 0 | 7 | 241 |
| one-hop | 1 | 0.99 | 1.01 | 0.51/4.74 | 243 | 0 | 0 | 6 |
| one-hop | 2 | 0.92 | 0.95 | 0.49/4.67 | 233 | 176 | 2 | 328 |
| one-hop | 3 | 2.96 | 3.1 | 2.05/20.74 | 248 | 4185 | 8 | 317 |

## On 27 machines

27 virtual machines of four cores in three zones, and 16 more for the generators, with 4 clients each. Their traffic goes through tunnels on their own cores, so the floor is slow
and varies from minute to minute; their processors differ too. The final audit was off, and no answer that was checked on the way was wrong.

```
ledgerline bench echo --listen :7199    # beside each node
ledgerline bench load   --addr NODES --seed 7 --part I/16
ledgerline bench steady --addr NODES --seed 7 --part I/16 --loaded --audit=false --clients 4 --floor ECHOES --start-at WHEN --rate 60000 --duration 30s
```

Six runs in turn, each on a new cluster. "New" is 2c19266 with the first rule for sick nodes, a draft of f09f336. Waits are p50/p99 in ms. All errors are refusals of writes with `overloaded`.

| Run | Floor | `login` | `list` | Login, times the floor | Page, times the floor | `create` | `close` | `signup` | CPU, µs/op | Errors |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| new | 1.90/16.5 | 2.32/18.8 | 2.48/23.2 | 1.22/1.14 | 1.31/1.40 | 6.1/31 | 9.4/44 | 14.0/57 | 328 | 17 |
| b829bca | 2.42/16.8 | 10.1/34.6 | 7.07/30.6 | 4.19/2.06 | 2.93/1.82 | 8.1/34 | 16.8/53 | 18.9/64 | 322 | 0 |
| new | 1.82/12.3 | 2.24/11.5 | 2.54/20.5 | 1.23/0.94 | 1.39/1.67 | 6.0/32 | 9.5/46 | 13.6/47 | 326 | 244 |
| b829bca | 1.74/10.8 | 7.46/29.8 | 4.93/23.4 | 4.28/2.76 | 2.83/2.17 | 6.0/28 | 12.0/46 | 13.9/54 | 312 | 0 |
| new | 1.59/9.34 | 2.01/9.92 | 2.08/14.7 | 1.26/1.06 | 1.31/1.58 | 5.3/24 | 8.3/36 | 12.5/47 | 326 | 0 |
| b829bca | 1.88/11.9 | 8.10/32.5 | 5.34/27.6 | 4.31/2.73 | 2.84/2.32 | 6.4/32 | 13.1/53 | 14.7/54 | 322 | 588 |

Both lookups are within 1.5 times the floor's median and twice its p99 in all three runs. Neither version holds the absolute limits here, since the floor's own p99 is about 10 ms or more.

### A sick machine

`bench slow` on the same machines at 20,000 a second, with the illnesses made from outside. The slow disk was one of 100 operations a second. Each figure is a p99 as a multiple of
the calm one, from 2 s after the illness began, and then in the 15 s of recovery. The goal is 2. There was one run of each rule, and the machines' own noise moves a p99 by up to twice.

| | Round trips and syncs only: lookups | writes | With timers and retransmissions (ac42a6d): lookups | writes | Found sick after |
|---|--:|--:|--:|--:|--:|
| Calm, in ms | 8.0 | 13.7 | 5.8 | 12.5 | |
| 40 ms of delay | 1.7; **2.9** | 1.7; **2.4** | 1.9; 1.3 | **2.3**; 1.2 | 0.8 s |
| 5% loss | **3.0**; **2.1** | **4.8**; 2.0 | 1.3; 1.3 | 1.5; 1.4 | 0.8 s |
| A slow disk | 1.5; 1.6 | 1.6; 1.7 | 0.9; 1.2 | 0.9; 1.2 | 1.1 s |
| A fifth of its CPU | **2.7**; 1.9 | **3.7**; **2.2** | **2.3**; 1.3 | **2.5**; 1.3 | 1.4 s |
| Cut from its peers | 1.7; 1.9 | **2.7**; **2.4** | 1.5; 1.9 | 1.5; 1.8 | |
| Failed requests | 64 | | 0 | | |

In both runs, one second after the cut had healed had a lookup p99 of about 150 ms, when the node took its shards back. A node that was cut off now first waits for all its links.
Three more cuts then had no such second. Their lookups' p99 was **2.4**, 0.7 and 1.2 times the calm during the cut, and 1.7, 0.6 and 0.6 after it, and one write was refused.

### A lost machine

`bench failover` at 20,000 a second, with 5,000 token holders, once each, on the same version as the six runs. The node was one of the 27, and not chosen for being the busiest.

| | Lookup p99 over 10 s, times the calm | Worst second, ms | On its return | Failed |
|---|--:|--:|--:|--:|
| Killed | 1.14 | 53 | 0.93; 38 ms | 3 refused |
| Frozen | 1.19 | 28 | 0.83; 17 ms | 0 |

The kill came about 0.6 s before the time that the generator was told, so its worst second and its refusals fell outside the 10 s. The absolute limits did not hold in the calm either.
