# A dropped table answered a retry

**How it showed.** Seed 881000005 at `f752518`: a write seemed to have taken effect in two tables of one name. It had only in the first. But its retry was acknowledged three seconds after that table's drop,
when the next table had the name, and another record under that key and version.

**Cause.** A leader repeated a logged result without a barrier, since a result never changes. This one had been frozen and deposed, and had missed its shard's fence. It would have repeated a logged `duplicate` too.

**Fix.** A result is repeated only after a barrier (`base/idempotency.go`).

**Test.** `TestADeposedLeaderRepeatsNoResultOnceItsTableIsDropped`. The simulation met this once in 2,500 schedules, which is too seldom for a plant.

**Cost.** A try that finds a result takes one round trip to a majority, and a leader without one no longer answers it. Other writes cost no more.
