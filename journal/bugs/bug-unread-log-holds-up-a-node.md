# A node whose log nobody read ignored SIGTERM

**Who found it.** An outside test of 0.2.0.

**How it showed.** With a full pipe on standard error it ran on 30 s after the signal, and `/healthz` said 200.

**Cause.** The logger wrote straight to the pipe, so whoever logged waited for good. No limit covered a stop as a whole.

**Fix.** Lines go through `logqueue`. A writer still waits until its line is out, for up to 200 ms, so a crash loses none. After one such wait nobody waits
until the reader has caught up, and lines beyond 4,096 are counted and dropped. A plain queue would have lost the last lines before every panic.
A stop that has taken 55 s logs all goroutines, and ends the process. That limit has no test, since no hang is left to stage it with.

**Cost.** A line takes a hand-over between goroutines.

**Test.** `TestANodeServesAndStopsThoughNobodyReadsItsLog`, `TestAReaderThatHangsHoldsUpNobodyAndIsToldWhatItHasMissed`.
