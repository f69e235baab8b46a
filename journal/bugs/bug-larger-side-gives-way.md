# The larger side of a fork gave way, even to a revoked certificate

**How it showed.** Two of three nodes were lost and given up, a certificate was revoked, and two new nodes joined. The lost two then ran again out of reach, and the certificate gave up the third there.
At the heal all three live nodes set their stores aside: 30 of 30 writes were denied, and the thief's new key worked.

**The cause.** If both sides had given nodes up, the side that had given up more gave way at once, whatever its size and on whoever's word.

**The fix.** The nodes are counted in every fork. Give-ups only break a tie, and none under credentials that the node knows to be revoked does.

At first the winner of a tie never stopped. But the other side may count a dead node more, and both then served. It now stops like any other, if the rivals stay.

**The test.** `TestGiveUpsBreakOnlyATie`.

**The cost.** A side now hears from all of the other before it gives way, which takes a few seconds more.
