# A partner's restart forgot a planned stop

**Who found it.** The test of recovery, on real processes.

**How it showed.** n2 stopped with a deposit, n1's process restarted and demoted it, and n3 died. With n2 back, the catalog had no
leader.

**Cause.** Only a peer's last heartbeats say that it has left a deposit, and that was kept in memory.

**Fix.** From format 5 a node stores it in its log, until it hears that peer again. The witness's book would not do: among more
than nine nodes not every partner is a witness, and a reboot empties it. A partner that was down during the stop still does not
know, which takes two of a shard's nodes down at once. The cost is one small write at each partner for each stop and start.

**Test.** `TestAPlannedStopKeepsItsVotesThoughEveryPartnerRestarts`.
