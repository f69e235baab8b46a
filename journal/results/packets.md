# Packets and wake-ups: the raw figures

These are the runs behind [the journal's page](../speed/packets.md), in the order in which they ran. The machines were virtual, with four cores each, in three zones, and their traffic went through tunnels.
Each series had a set of its own unless it says otherwise. **Compare only within a series.**

Every run had a new cluster, the default data and mix, and 64 clients, and measured 15 or 20 s. No answer was wrong. A run in which some generators began late had less load than its rate, and its costs count too little.

```
ledgerline init DIR                                   # on the first machine
ledgerline node --name N --zone Z --dir DIR --peers PEERS --insecure
ledgerline bench load   --addr PEERS --seed S --part i/n
ledgerline bench steady --addr PEERS --seed S --part i/n --loaded --audit=false --clients $((64/n)) --start-at T --rate R --timeout 2s --json part.json
ledgerline bench merge part*.json
```

Waits are the median and the p99, in ms. Packets are the TCP segments that the servers' kernels sent, and µs is the CPU of the servers' processes, both for one operation. CPU is the median machine's, as its own kernel counted it.
The skeleton is a program that sends the main job's messages, in fixed triples and with a window of 2 ms, and does no other work.

## The trials

**a. 27 machines, 100,000 a second.** A quiet set, until its seventh run. The code was between f184374 and b968170.

| Run | Login | Page | Create | Close | Sign-up | Packets | CPU | µs | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The skeleton | 1.1; 3.5 | 1.1; 3.5 | 4.5; 7.6 | 4.6; 7.8 | 6.0; 10.5 | 7.8 | 31% | 84 |  |
| 7519856 | 1.9; 7.6 | 2.0; 14.5 | 5.3; 17.4 | 8.4; 26.1 | 12.4; 36.4 | 20.4 | 55% | 208 | 73 |
| Group commit | 1.4; 5.4 | 1.5; 5.3 | 4.7; 11.6 | 6.4; 17.2 | 9.7; 28.8 | 11.2 | 46% | 190 | 81 |
| No group commit (13 of 16 generators) | 1.4; 4.9 | 1.5; 5.0 | 3.5; 10.9 | 5.2; 19.5 | 7.6; 33.0 | 12.0 | 48% | 189 | 0 |
| No group commit, window 2 ms | 1.4; 4.9 | 1.5; 5.0 | 5.9; 13.1 | 7.9; 18.6 | 12.9; 36.1 | 9.3 | 42% | 193 | 0 |
| Interval 4 ms | 1.4; 4.9 | 1.5; 4.9 | 5.8; 12.3 | 7.4; 20.4 | 11.6; 42.5 | 10.3 | 38% | 177 | 204 |
| Window 2 ms | 1.6; 11.0 | 1.7; 8.5 | 7.1; 27.8 | 9.6; 42.0 | 15.4; 58.1 | 9.4 | 39% | 192 | 325 |
| Marking first | 1.8; 9.6 | 1.8; 12.9 | 5.5; 23.8 | 7.9; 37.9 | 12.2; 51.7 | 12.4 | 47% | 204 | 89 |
| No naps | 1.7; 11.4 | 1.6; 9.9 | 5.1; 24.1 | 7.0; 37.9 | 10.9; 56.1 | 11.2 | 46% | 198 | 261 |
| Always parking | 1.7; 5.8 | 1.7; 6.1 | 5.2; 14.7 | 7.5; 22.4 | 11.1; 34.8 | 11.2 | 48% | 214 | 93 |
| The skeleton | 1.2; 4.5 | 1.2; 4.3 | 4.7; 8.8 | 4.7; 9.1 | 6.4; 12.3 | 7.7 | 32% | 84 |  |

**b. 9 machines, 60,000 a second,** with less data.

| Run | Login | Page | Create | Close | Sign-up | Packets | CPU | µs | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Group commit | 3.5; 15.6 | 3.3; 14.3 | 17.0; failed | 25.2; failed | 40.4; failed | 8.6 | 64% | 197 | 39,012 |
| Window 0.5 ms | 3.5; 15.9 | 3.4; 14.7 | 16.2; failed | 24.3; failed | 38.9; failed | 8.4 | 63% | 191 | 37,557 |
| Interval 3 ms, window 1 ms | 3.5; 14.6 | 3.5; 13.8 | 17.2; failed | 25.2; failed | 39.9; failed | 8.0 | 63% | 191 | 35,531 |
| No naps | 4.1; 17.5 | 4.1; 16.4 | 19.5; failed | 29.2; failed | 45.8; failed | 8.2 | 62% | 192 | 53,141 |
| 7519856 | 5.0; 20.1 | 5.3; 30.3 | 24.2; failed | 37.4; failed | 60.2; failed | 10.4 | 63% | 204 | 113,327 |
| The skeleton | 1.9; 8.9 | 1.8; 8.3 | 6.5; 16.2 | 6.8; 17.2 | 10.3; 22.7 | 5.9 | 39% | 54 |  |

**c. The same machines,** once writes were refused only at a standing queue (ab749dd).

| Run | Login | Page | Create | Close | Sign-up | Packets | CPU | µs | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Group commit | 3.4; 14.7 | 3.6; 14.5 | 16.4; 71.2 | 25.3; 93.2 | 40.4; 136.2 | 8.4 | 62% | 194 | 2,939 |
| Own turns 3 ms | 3.2; 13.8 | 3.2; 12.4 | 24.6; 59.6 | 36.1; 78.8 | 56.6; 141.3 | 8.2 | 56% | 161 | 0 |
| One lane | 3.7; 16.1 | 3.6; 15.9 | 25.6; failed | 37.4; failed | 57.3; failed | 7.5 | 55% | 153 | 137,887 |
| 18 base shards | 3.4; 13.5 | 3.4; 12.8 | 12.0; failed | 17.8; failed | 27.3; failed | 7.8 | 56% | 156 | 9,625 |
| Interval 4 ms, window 1 ms | 3.4; 16.9 | 3.4; 15.0 | 17.3; failed | 26.2; failed | 43.3; failed | 8.1 | 61% | 191 | 13,445 |
| The skeleton | 1.6; 6.1 | 1.6; 6.1 | 5.9; 12.0 | 6.0; 12.3 | 8.9; 16.5 | 6.0 | 39% | 56 |  |

**d. 27 machines, 100,000 a second,** at e269d4a. One more run, with longer own turns, never began, since its data was not loaded in time.

| Run | Login | Page | Create | Close | Sign-up | Packets | CPU | µs | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The skeleton | 2.0; 11.6 | 2.0; 9.3 | 6.6; 21.0 | 6.8; 21.4 | 9.9; 28.8 | 7.8 | 36% | 89 |  |
| Group commit (15 of 16 generators) | 3.4; 17.4 | 3.1; 15.2 | 9.6; 46.6 | 14.3; 65.3 | 22.5; 96.3 | 10.6 | 52% | 240 | 0 |
| Window 1 ms | 3.5; 20.1 | 3.6; 25.9 | 11.5; 55.8 | 17.5; 86.5 | 27.3; 105.5 | 10.3 | 52% | 246 | 279 |
| The same, PGO | 3.3; 25.7 | 3.7; 22.0 | 11.5; 73.7 | 17.8; 102.9 | 27.3; 143.4 | 10.5 | 53% | 250 | 2,285 |
| Interval 3 ms, window 1 ms (8 of 16 generators) | 2.3; 11.3 | 2.4; 9.7 | 7.8; 31.1 | 10.9; 41.5 | 17.0; 58.4 | 6.1 | 40% | 190 | 0 |
| Window 1 ms, marking first | 3.3; 16.5 | 4.0; 25.7 | 11.3; 44.3 | 16.8; 62.5 | 25.1; 87.0 | 11.5 | 54% | 246 | 0 |
| Window 1 ms, scattered replicas | 3.9; 15.7 | 4.0; 17.8 | 13.7; 46.3 | 20.9; 65.0 | 31.7; 88.1 | 15.2 | 60% | 253 | 0 |
| Window 1 ms, a few triples (11 of 16 generators) | 2.6; 8.6 | 2.7; 9.4 | 8.4; 20.9 | 12.2; 29.2 | 18.2; 44.5 | 9.6 | 51% | 220 | 0 |
| Window 1 ms, no naps | 3.0; 13.1 | 3.1; 14.2 | 9.8; 34.3 | 14.1; 49.4 | 21.5; 66.0 | 10.3 | 52% | 249 | 0 |
| Window 1 ms | 3.1; 10.8 | 3.3; 11.4 | 10.4; 28.2 | 15.4; 39.9 | 24.1; 64.0 | 10.3 | 53% | 249 | 0 |
| The skeleton | 1.9; 6.6 | 1.9; 6.6 | 6.4; 13.0 | 6.4; 13.3 | 8.8; 17.2 | 7.8 | 37% | 91 |  |

**e. 27 noisy machines, 100,000 a second,** at 773d3fa.

| Run | Login | Page | Create | Close | Sign-up | Packets | CPU | µs | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Counting writes (7 of 16 generators) | 2.6; 14.8 | 2.7; 13.6 | 7.4; 38.1 | 11.1; 52.0 | 17.2; 67.6 | 6.1 | 41% | 186 | 0 |
| Group commit | 4.7; 25.3 | 4.3; 23.4 | 14.1; 45.1 | 20.2; 60.2 | 33.3; 102.4 | 10.9 | 53% | 248 | 0 |
| Interval 4 ms | 5.7; 30.2 | 5.0; 24.1 | 16.6; 77.3 | 24.4; 108.0 | 39.9; 166.9 | 10.4 | 52% | 239 | 4,606 |
| The skeleton | 3.1; 15.3 | 3.0; 15.9 | 8.6; 29.4 | 8.9; 30.5 | 12.5; 36.5 | 7.7 | 37% | 85 |  |

**f. The same machines,** at c94ce5b. They lost 5 to 11% of their time to neighbours.

| Run | Login | Page | Create | Close | Sign-up | Packets | CPU | µs | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Own turns 0.3 ms | 5.7; 28.0 | 5.2; 27.3 | 14.9; failed | 22.3; failed | 34.8; 114.2 | 10.5 | 52% | 244 | 21,922 |
| Own turns 1 ms | 4.9; 26.9 | 4.8; 26.8 | 14.7; 50.4 | 22.0; 68.1 | 32.6; 93.2 | 10.9 | 50% | 225 | 0 |
| PGO | 5.7; 27.5 | 6.3; 31.4 | 15.2; 93.2 | 24.7; 141.3 | 34.8; 127.5 | 10.8 | 53% | 246 | 6,618 |
| Own turns 0.3 ms | 5.3; 21.2 | 5.3; 23.4 | 13.9; 58.1 | 20.7; 79.9 | 31.5; 102.4 | 11.0 | 53% | 249 | 0 |
| Own turns 1 ms | 5.5; 29.6 | 5.2; 28.2 | 15.7; 81.4 | 24.8; 116.7 | 39.7; failed | 10.5 | 49% | 225 | 3,982 |
| PGO | 5.4; 19.8 | 5.3; 20.0 | 14.8; 47.6 | 22.8; 66.6 | 34.0; 102.9 | 10.9 | 52% | 243 | 0 |

## A machine fails

**g. 27 machines, 60,000 a second,** at 499483a, once each. One node was taken away 10 s into a run of 20, and stayed away.

| Run | Login | Page | Create | Close | Sign-up | Packets | CPU | µs | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Killed | 3.1; 11.7 | 3.2; 11.1 | 8.4; 25.0 | 12.3; 34.0 | 17.9; 47.9 | 12.2 | 43% | 308 | 0 |
| Frozen | 3.0; 25.3 | 2.9; 25.5 | 8.1; 35.1 | 11.8; 45.3 | 17.7; 60.2 | 12.5 | 44% | 321 | 0 |
| SIGTERM | 3.2; 16.2 | 3.2; 16.3 | 8.2; 27.5 | 12.2; 37.1 | 17.5; 51.2 | 12.2 | 43% | 304 | 0 |
| 7519856, killed | 4.4; 16.2 | 4.8; 24.1 | 11.5; 33.5 | 17.5; 45.8 | 26.4; 72.2 | 22.3 | 56% | 405 | 13 |

| A page's p99 in each second | The ten before: least and most | The fault's second | The nine after: least and most |
|---|--:|--:|--:|
| Killed | 9.8–13.1 | 11.0 | 9.7–18.7 |
| Frozen | 20.1–34.8 | 62.0 | 17.7–37.1 |
| SIGTERM | 13.4–22.1 | 14.4 | 10.4–24.8 |
| 7519856, killed | 22.4–29.2 | 36.9 | 20.5–25.5 |

## The result

**h. 27 machines, 100,000 a second,** at 5257f64. The last run of the skeleton was started late by mistake, and says nothing.

| Run | Login | Page | Create | Close | Sign-up | Packets | CPU | µs | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The skeleton | 1.7; 10.9 | 1.7; 10.5 | 6.0; 18.3 | 6.3; 19.4 | 8.8; 25.1 | 7.8 | 33% | 83 |  |
| Ledgerline | 2.6; 16.9 | 2.8; 17.3 | 7.7; 37.1 | 12.4; 52.2 | 18.7; 73.2 | 10.9 | 45% | 191 | 0 |
| 7519856 | 5.0; 28.0 | 5.2; 40.2 | 14.1; 81.9 | 22.9; 115.2 | 36.6; 126.0 | 17.9 | 54% | 241 | 6,219 |
| The skeleton | 2.3; 13.0 | 2.1; 11.6 | 7.2; 27.1 | 7.5; 27.7 | 10.9; 36.5 | 7.8 | 32% | 81 |  |
| Ledgerline (13 of 16 generators) | 2.5; 16.2 | 2.9; 18.4 | 7.9; 41.7 | 12.3; 57.9 | 17.7; 67.1 | 9.2 | 40% | 175 | 0 |
| 7519856 | 4.3; 21.2 | 4.7; 40.2 | 11.1; failed | 19.6; failed | 30.3; failed | 18.4 | 54% | 232 | 11,397 |
| The skeleton | 1.6; 13.6 | 1.7; 13.6 | 5.9; 19.0 | 6.0; 19.8 | 8.3; 23.2 | 7.8 | 33% | 85 |  |
| Ledgerline | 2.0; 9.6 | 2.1; 9.3 | 6.1; 21.4 | 9.0; 29.6 | 13.7; 41.7 | 10.9 | 45% | 188 | 0 |
| 7519856 | 3.4; 19.6 | 4.1; 28.8 | 11.0; 39.2 | 17.7; 55.0 | 27.1; 80.9 | 18.8 | 55% | 234 | 952 |
| The skeleton (late) | 4.1; 1037.1 | 4.8; 1037.1 | 10.7; 1037.1 | 11.3; 1037.1 | 13.6; 1037.1 | 5.0 | 19% | 53 |  |
| Ledgerline | 2.9; 17.0 | 2.7; 16.4 | 8.0; 35.1 | 12.0; 47.9 | 19.2; 68.6 | 10.6 | 45% | 187 | 0 |

**i. 9 machines, 60,000 a second,** at 9c78b94. The import before each run had the leaders [placed for its own load](../cluster/leaders-by-load.md#what-an-import-did).

| Run | Login | Page | Create | Close | Sign-up | Packets | CPU | µs | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The skeleton | 2.1; 15.3 | 2.1; 15.6 | 6.8; 28.2 | 7.3; 28.8 | 10.5; 35.1 | 5.8 | 36% | 51 |  |
| Ledgerline | 3.7; 16.9 | 3.6; 16.5 | 15.6; failed | 24.3; failed | 35.1; failed | 7.5 | 49% | 132 | 91,935 |
| The skeleton | 1.8; 11.1 | 1.8; 10.9 | 6.3; 18.3 | 6.5; 19.4 | 9.5; 24.1 | 5.9 | 36% | 52 |  |
| Ledgerline | 4.4; 21.9 | 4.3; 20.9 | 15.5; failed | 24.3; failed | 35.3; failed | 7.0 | 48% | 120 | 75,749 |
| The skeleton | 1.8; 7.6 | 1.8; 7.5 | 6.3; 13.8 | 6.4; 14.4 | 9.5; 19.0 | 5.9 | 37% | 53 |  |
| Ledgerline | 3.3; 20.1 | 3.7; 23.0 | 13.1; failed | 20.4; failed | 31.7; failed | 8.1 | 50% | 135 | 15,801 |

**j. 9 other machines, 60,000 a second.** How long a shift of load must last before the leaders follow it.

| Run | Login | Page | Create | Close | Sign-up | Packets | CPU | µs | Failed |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Two minutes | 2.9; 9.6 | 2.9; 9.2 | 13.9; 33.8 | 20.2; 45.1 | 31.4; 78.3 | 8.7 | 57% | 159 | 0 |
| Ten seconds | 3.6; 13.7 | 4.0; 15.1 | 16.4; failed | 25.6; failed | 38.9; failed | 8.1 | 57% | 164 | 32,074 |
| Two minutes | 3.6; 14.9 | 3.4; 14.3 | 16.0; 54.3 | 23.3; 74.2 | 36.1; 108.5 | 8.6 | 59% | 162 | 44 |

**One machine of 32 cores,** nine nodes, 10 s a rate, three runs in turn. The generator could use any CPU. The machine was slow that day: 7519856 needed a third more CPU than in [its own runs](round-trips.md).

```
ledgerline bench sweep --rates 12000,50000,100000 --duration 10s --warmup 2s --audit=false --timeout 2s --clients 64
```

| | Slower lookup's p99 | Create's p99 | Server CPU, µs | Failed |
|---|--:|--:|--:|--:|
| 12,000: 7519856 | 5.8, 7.6, 5.2 | 13.4, 20.2, 13.1 | 790, 808, 772 | 0 |
| 9c78b94 | 3.4, 4.6, 3.7 | 9.4, 11.8, 9.9 | 487, 550, 544 | 0 |
| 50,000: 7519856 | 15.9, 71.2, 67.6 | 58, failed, 167 | 317, 307, 314 | 2,080; 26,615; 2,388 |
| 9c78b94 | 8.7, 10.5, 9.2 | 26.8, 32.4, 29.8 | 210, 218, 218 | 0 |
| 100,000: 7519856 | collapsed | | | 424,000; 729,000; 625,000 |
| 9c78b94 | 38, 259, 53 | failed | 161, 173, 163 | 31,000; 167,000; 49,000 |

PostgreSQL was to run in turn, but did not finish in the time that we had given it.
