# Abandoned totals of a spread value failed other totals

**Found by** reading 0.2.0.

**How it showed.** While one bucket of a value was down, each try of its total left a watch at the other buckets until its deadline. At 4,096 watches a shard refused every new one.
Each watch also kept its own copy of the entrants, so 2,000 watches and 33 new rows passed the bound of 65,536, and all watches of all values were dropped. Every change was compared with every watch.

**Fix.** The watches of one value and the same sums share one record of its entrants, which are numbered. A watch keeps only the number at which it opened.
So a change is compared once for each watched value. At either bound, the oldest watches of the value that has most give way.
To close a failed total's watches by a message would not help while the first bucket waits for the dead one, which is until the deadline.

**Cost.** A total goes through its value's entrants once more.

**Test.** `TestAbandonedTotalsCostNoOtherTotalItsWatch` failed in both its cases.

**Still open: a crowd.** Before this fix, a tester offered ten times the usual totals of a spread, busy value. The index fell 3 to 11 s behind, and in one run of five stayed so. The watches took 29% of a node's CPU, which this fix should remove.
But totals are not shared, those of up to eight buckets pass no gate, and each that lacks leases waits at every source by itself (9%). Our one rerun could not carry even the usual load, on an overloaded machine,
so nothing more was tried. `TestACrowdOnASpreadValuesKeptTotalAsksItsBucketsSeldom` is an expected failure.
