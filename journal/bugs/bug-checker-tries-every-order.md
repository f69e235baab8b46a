# The checker never ended after nine open appends to one list

**Who found it.** The full checks, at seed 128 of 8a0c80a4.

**How it showed.** The schedule ran, and its check had not ended after half an hour.

**Cause.** An outage left nine transfers of one account without an answer. Each appends to a list, and the checker tried all their
orders. The store was not at fault.

**Fix.** The search stops at 4,096 records, with those of the fewest writes first. Such records only ever excuse an answer, so
that makes the checker stricter. The seed then passed at that commit, in 45 s on a busy machine.

**Test.** `TestManyOpenAppendsAreNotTriedInEveryOrder`, which failed without the bound.
