# Bug 15: refused gRPC writes were read with no charge and no deadline

**How it showed.** Any key killed a node with four connections, each with 4,000 writes that lacked their last byte (`stalled_grpc_writes_are_not_charged`).

**Cause.** Before it refuses a write, a node reads it to see whether it is a retry. That held a goroutine and up to 64 KiB for as long as the caller liked.

**Fix.** The meter of [bug 8](bug-08-strangers-by-grpc.md) charges such a stream and its data. The read ends after 2 s, or as soon as the meter stops reading the connection, and the write is then told `outcome_unknown`.

**Tests.** `TestRefusedWritesThatStallAreCounted`, `TestARefusedWriteThatStallsIsToldThatItsOutcomeIsUnknown`.

**Cost.** In a burst far beyond its share, some first tries get `outcome_unknown` where they got `overloaded`.
