# Asynchronous calls, and a generator on event loops

**The problem.** At 200,000 operations a second, 32 cores have 160 µs for each, servers and generator together. The generator and its 64 Go clients took
62 µs at 90,000 a second and 130 at 12,000, and on eight CPUs they sent 5.8 ms late at the p99. [client-cost.md](client-cost.md) had tried to remove
single wake-ups and gained a tenth. Each operation still crossed three goroutines: the schedule's, a worker and the connection's reader.
