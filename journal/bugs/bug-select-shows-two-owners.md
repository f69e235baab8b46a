# A `SELECT` gave one unique value two owners

**Who found it.** The test of the clients and protocols.

**How it showed.** While transactions swapped two emails, a third of the replies for both had one of them twice.

**Cause.** [Looking back](bug-reply-lacks-a-row-that-changes-its-value.md) adds rows of other instants, and only repeated records
were removed.

**Fix.** If two rows share a value, the page's records are read again by a transactional get, and put where they then belong. To
drop one of the two would have left out a record that matched all along. A scan's page is still no snapshot.

**Test.** `TestASelectGivesNoUniqueValueTwoOwners`, which failed without it.
