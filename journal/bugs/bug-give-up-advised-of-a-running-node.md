# `status` advised stopping and giving up the only intact node

**How it showed.** An independent test that did just what `status` said found it, with real processes. Of three nodes n1 had its latest disk, n2 was restored, and n3 was lost.
`status` gave a `give-up` of all three, and said to stop a node that outlasts it. That lost 50 of 100 acknowledged records. Giving up n3 alone loses none.

**The cause.** Two replicas of which one seems stale do not answer each other before the catalog is up, and the catalog waited for n3. The advice joined all who were awaited in one command.

**The fix.** The command names only what it would accept: nodes that are down, and those whose replica is damaged and cannot rejoin. A running node is mentioned only for a shard that awaits
nothing else, and while the catalog is down only for the catalog. That line has no command, and says to wait first.

**The test.** `TestStatusAdvisesGivingUpARunningNodeOnlyWhenNothingElseIsAwaited`.

**The cost.** Where a running node must be given up after all, that takes a second round. `status` still cannot tell which of several running nodes that is.
