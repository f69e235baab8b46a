# A cursor for `CheckReplicas` could condemn a sound replica, or stop its shard

**How it showed.** `TestNoRequestPanicsAReplica` sent cursors that no reply had given, as an admin of the cluster can by gRPC. With a zero byte, all three checksums differed, and the shard refused everything in a dispute.
With a place in the change log, one differed, and that replica was rebuilt.

**Cause.** The span began wherever the cursor said. The first key holds what each replica knows of itself, and replicas cut their change logs into different batches.

**Fix.** Such a span begins at the machine's first key, or at the start of the change log (`startOf` in `consistency/hasher.go`).

**Test.** `TestACursorThatNoReplyGaveCondemnsNoReplica`.

**Cost.** None.
