# Bug 45: catching up took nodes to twice their memory

**How it showed.** `catching_up_overruns_memory`: a node returned to 512 shards that had taken 400 MB, and it and its leaders went far beyond `--memory`. With 2,048 shards a frame outgrew what its receiver accepts.

**Cause.** Raft bounds what is on its way to each follower, and nothing bounded the sum over a node's shards. A lane then gathered all of that into one frame.

**Fix.** Raft sends old entries only in reply to a follower's answer. Such answers now take turns, and a lane gives them to Raft only while under 4 MB is on its way to that node (`replica/backlog.go`).
Holding the answers, and not the entries, means that nothing is read from the log before it can be sent. An answer that waits is dropped if its sender is fenced, as a held acknowledgement is. A frame is sent once it has 1 MB.
The script's peaks are now 535 to 575 MiB for 512, and two of its nodes were at 535 before the third returned.

**Tests.** `TestANodeThatIsBehindIsSentABoundedBacklogAtATime`, and `TestABacklogThatIsLostDoesNotHoldUpTheRest` for the fix's own risk.

**Cost.** A lane brings a node up to date at no more than about 4 MB for each round trip and sync. If that much is lost on a link that stays up, the rest waits for three seconds.
