# A few keys together took all of a node's memory, or connections

**How it showed.** It was worked out while looking for the siblings of bugs 15 and 16. Five keys that each stall all the calls that they can leave no room for a sixth key's first call.

**Cause.** An account may hold three times what is free. We had reckoned that k greedy accounts leave 1/(3k+1), but that is so only if they keep giving back. Those that come in turn and keep what they have leave 1/4^k.

**Fix.** The pools of memory and of connections have a spare, from which an account may hold a 64th of what is free. What is left for the next now shrinks by a 64th with each greedy account, and not by three quarters.
A shard's places need none, since every request there has a deadline.

**Tests.** `TestKeysThatTakeAllTheyCanInTurnLeaveRoomForAnother`, `TestAccountsThatTakeAllTheyCanInTurnLeaveAConnectionForAnother`.

**Cost.** Under such an attack, requests may hold half as much memory again.

## Large calls

**How it showed.** The spare is for small calls only. Beside eight keys that read no replies, 18 of another key's 114 puts of 390 KB failed, and keys that never give back could keep it out for good.

**Fix.** No rule for taking helps against those who keep what they have. So once an account is refused less than an equal share, the pool is shared by max-min fairness for a minute (`quota/crowd.go`).
An account that keeps a quarter more than its share for 2 s meanwhile loses its connections, also those that it borrows from another key. Then none of 115 such puts failed, nor any of 98 beside 100 keys.

**Tests.** `TestKeysThatHoardLeaveRoomForTheLargestRecordWithinSeconds`, `TestACallerThatHoardsLosesItsConnectionsOnceOthersAreRefused`, and two that nobody else is taken for a hoarder.

**Cost.** An honest caller whose requests pile up, say for a dead shard, can lose its connections when the node has no room for others. Its writes that were open are then in doubt.
An equal share is only so much: a node of 256 MiB has room for 17 puts of 400 KB by HTTP at once. Beside 100 keys that all sent such puts, a third of another key's failed, and later two thirds: [they now take turns](bug-large-writes-beside-many-keys.md).

## Hoarders just under the limit

**How it showed.** The two tests above failed, every time, once the limit had been raised to twice a share in order to spare equal accounts.

**Cause.** A crowded pool lends only a quarter beyond its capacity, so accounts that each kept under twice their share could fill it for good.
And the level took those who were refused to want no more. So the first of them took what a hoarder gave back, and each such round took 2 s more.

**Fix.** The limit is a share and its part of what is lent, so those within it always leave a share free. The level takes those who were refused to want everything, so one round is enough.

**Tests.** Those two, unchanged, and `TestManyKeysThatHoardAreHeldToTheirSharesInOneRound`.

**Cost.** A caller loses its connections at a quarter over its share, not at twice.

## The end of the crowded minute

**How it showed.** Hoarders that kept asking had all of the pool back once the minute was over, and another's large call was refused again.

**Cause.** Only the refusal of less than an equal share kept the pool crowded, and the level prevents just those.

**Fix.** The pool stays crowded until nobody has been refused anything for a minute. `TestHoardersDoNotGetThePoolBackWhenItsCrowdedMinuteEnds` shows it.

**Cost.** After a crowd, an account that goes on meeting its limit keeps half of the pool, and not three quarters.

## A lane's quota

**How it showed.** While 48 keys wrote large entries, 121 of another key's 265 small puts were `overloaded`.

**Cause.** An overloaded lane spared an account only if it held far less memory than the others. But those who are being refused hold none. And beyond a backlog that one account could make, it spared nobody.

**Fix.** It also spares an account that sends far less than the others, or has fewer than 16 requests open there and no large ones (`admission/accounts.go`). Then 2 of 85 were refused for that reason, in one run on a starved machine.
A node whose engine has stalled, or whose log is 64 MB behind, still refuses everybody's writes. In six runs of large entries on a quieter machine, none of another key's 2,170 puts was refused, and their p99 was 0.3 to 0.65 s.

**Tests.** `TestALaneThatManyAccountsOverloadServesOneWithFewRequests`, `TestAFloodThatFillsALaneLeavesRoomForAQuietAccount`.
