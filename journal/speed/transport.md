# Frames between nodes

**The problem.** Nearly every operation crosses between nodes several times, in small frames. The first transport was one
gRPC stream for each peer and direction. There a frame passes through our sender, gRPC's writer, gRPC's reader and our
receiver: four goroutines. Profiles of idle nodes showed more time in waking threads than in anything else.

**The options.**

- *gRPC streams* (last in `fd92e3e`).
- *Queued* (`c004d33`): a length before each frame, on plain TCP or TLS. It shares the gRPC port and differs in its first
  byte. Each peer's goroutine does the writing.
- *Direct* (`ca50f8a`, chosen): the same, but the sending lane writes if the socket has room, and never waits.
- *Raw*: direct, without telling the Go runtime of the system call.

`ledgerline bench sweep --rates 12000,60000 --duration 8s --accounts 50000 --orders 200000`, with 9 nodes and the generator
on one 32-core virtual machine that ran nothing else. The variants took turns, three times. All three runs are shown.

| | CPU µs/op at 12,000/s | login p99 ms | CPU µs/op at 60,000/s | login p99 ms |
|---|---|---|---|---|
| gRPC | 1022\*, 1460, 1429 | errors\*, 5.5, 6.5 | 330\*, 349, 351 | 487\*, 28.8, 24.2 |
| queued | 1354\*, 1353, 1337 | 5.8\*, 6.1, 4.5 | 338\*, 350, 348 | 41.7\*, 22.3, 26.6 |
| direct | 1293\*, 1340, 1334 | 9.2\*, 6.1, 6.0 | 336\*, 349, 352 | 272\*, 30.7, 23.7 |
| raw | 1335\*, 1272, 1345 | 6.8\*, 5.3, 6.9 | 352\*, 353, 342 | 22.3\*, 24.2, 25.3 |

\* In the first round the machine's host kept its CPUs waiting, for 106 s in all during the gRPC run and 98 s during the other
three. That gRPC run also reported 24 wrong answers, all about emails. They were [a mistake in the benchmark's oracle](../bugs/bug-wrong-answers-in-a-benchmark.md).

**What it showed.** Leaving gRPC saves about 7% of CPU at the low rate, and nothing measurable at the high one, where gRPC
batches as well as we do. The p99s overlap. We had expected the direct write to cut latency, and it did not: the nodes kept 16
to 21 cores busy at either rate, so the transport was not what decided. With 100 idle nodes direct and queued were level too
(3.9 to 4.2 cores in all, against 3.6 to 4.2).

**Why direct all the same.** Plain frames won on CPU, and let the gRPC port take a small limit on message size. Between direct
and queued these numbers favour the simpler, queued. Direct stays because the node's loop builds on it ([wake-ups](wake-ups.md)).

**What went wrong.** Reading without telling the runtime (now in `poller`) did nothing at first: the limit on connections
wrapped each socket and hid its descriptor, and the code fell back in silence. With the limit moved, 100 idle nodes took 3.3,
2.9 and 2.7 cores, in turn with 4.0, 3.5 and 3.4 before, on a busy machine.

**Silence.** gRPC's keepalive pings at most every 10 s, and TCP's timers see nothing wrong when a proxy swallows the data. So
a receiver that has nothing to say acknowledges now and then, and a sender that is owed a word for 3 s dials again.

**One connection for both directions** came later, and saves a third of all packets ([scale](../cluster/scale.md)). A node sends by the connection that its peer has made, if there is
one. If both dial at once they may keep one each, which is only slower. That spares us a rule for replacing a connection that is in use.

**What TLS costs.** With TLS on every connection, at 12,000/s on 9 nodes, the `crypto` packages took 3.2% of the nodes' CPU in
one 10 s profile. Three runs each way on 3 nodes could not tell them apart: 302 to 371 µs/op without, and 293 to 375 with.
Both were with the queued write and on a busy machine, so they say nothing of p99. `bench steady --tls` repeats it.
