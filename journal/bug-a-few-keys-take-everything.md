# A few keys together took all of a node's memory, or connections

**How it showed.** It was worked out while looking for the siblings of bugs 15 and 16. Five keys that each stall all the calls that they can leave no room for a sixth key's first call.

**Cause.** An account may hold three times what is free. We had reckoned that k greedy accounts leave 1/(3k+1), but that is so only if they keep giving back. Those that come in turn and keep what they have leave 1/4^k.

**Fix.** The pools of memory and of connections have a spare, from which an account may hold a 64th of what is free. What is left for the next now shrinks by a 64th with each greedy account, and not by three quarters.
A shard's places need none, since every request there has a deadline.

**Tests.** `TestKeysThatTakeAllTheyCanInTurnLeaveRoomForAnother`, `TestAccountsThatTakeAllTheyCanInTurnLeaveAConnectionForAnother`.

**Cost.** Under such an attack, requests may hold half as much memory again. Only small calls are spared: a write of 400 KB is still `overloaded` until some of those keys are revoked.
