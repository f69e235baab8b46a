# `status --check` passed after a restart, and then failed again

**How it showed.** A script restarted three nodes in turn under load, with 48 shards and an index. After 8 of 9 restarts the check passed, and failed again within 3 s: "Too few healthy replicas".

**Cause.** A node gets its leaderships back two to three seconds after it returns. For a moment each such shard has no leader, and then one that has yet to hear from its followers, or does not know its lag. A status that fell into that moment took it for a fault.

**Options.**
- Fail the check until every leadership is back. That adds 3 s to each restart, and never ends for a node that is slow or needs a detour. It does nothing for hand-overs that balance the load.
- Have a new leader presume its followers healthy. That can pass a check which should fail.
- Have the command try again. HTTP callers gain nothing, and among many shards some hand-over is under way at each try.
- **Have the catalog call the roll again, until it has seen each shard well once.** Chosen. It still goes only by what nodes say after the status was asked for, and it looks again only at shards whose nodes all answer.

**Test.** `TestAStatusThatHasPassedAfterARestartDoesNotFailAgain`, with the planted bug `status-looks-once`. The script then saw no relapse.

**Cost.** A status takes up to a second longer while a shard is really unwell though its nodes are up.
