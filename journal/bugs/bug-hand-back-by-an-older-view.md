# A leader with an older view handed the lead straight back

**How it showed.** In seed 770028066 a shard had four elections in a second, with all nodes connected. Aimed at, it was 157 in eight seconds.

**Cause.** A leader hands over to the node that its own view prefers. If the successor had yet to hear of that, its view preferred the old leader, and so on until the views agreed.

**Fix.** The order to take over carries the version of the shard's plan. The successor hands over for placement only by a plan that is at least as new, or after 30 s, since a restore may have lost that plan.
A wait of two seconds in every new term would have slowed each return to the preferred leader, and only thinned the elections out.

**Test.** `TestALeaderWithAnOlderViewDoesNotHandBack`.

**Cost.** `MsgTimeoutNow` uses its index field, which was empty. That is part of format 3.
