# What keeps a rate from holding

**The problem.** A rate holds if under 1% of its writes take over 25 ms. In runs of three minutes 60,000 operations a second held, and 80,000 only with four lanes.

**How we measured.** Three nodes of seven CPUs on a virtual machine of 32, with the full data. 1c2327fe times each stage of a write, switches ideas each second, and has the scripts (`tools/trial`).
A run's seconds used to begin up to half a second away from the clock's, which blurred [the earlier switched runs](cheaper-loops.md#what-was-tried-and-left-out). These are aligned.

## What each idea gains in calm seconds

One run of 120 s at 110,000 a second, in which the host withheld 0.2% of the CPU. The figures are percent, from a fit to neighbouring seconds.

| | CPU | Login, median | Page, p99 | Close, median | Slowest write, p99 |
|---|--:|--:|--:|--:|--:|
| *Error* | *0.4* | *0.6* | *1.4* | *0.8* | *2.3* |
| **Eight entries in flight, not two** | +1 | 0 | 0 | −1 | **−21** |
| **A long turn reads the sockets once more** | −1 | **−9** | **−8** | −3 | 0 |
| **Loops at nice −10, and the syncer above them** | −1 | −3 | −6 | −3 | −4 |
| Cycles of 0.6 ms from a load of 0.6 | −8 | +35 | +19 | +22 | +8 |
| Cycles of 0.9 ms | −13 | +64 | +44 | +43 | +23 |
| Groups every 1 ms, not 2 | 0 | +1 | −2 | −3 | −4 |
| Every claim is hurried | 0 | 0 | −1 | 0 | −2 |
| A syncer that does not linger | +1 | +1 | +5 | −2 | −3 |
| No copy of a frame over 8 KB | +1 | 0 | +1 | +2 | +2 |
