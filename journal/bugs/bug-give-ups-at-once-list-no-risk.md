# Two give-ups at once took a majority, and neither listed the risk

**How it showed.** An independent test of [the fix for give-ups in turn](bug-give-ups-in-turn-list-no-risk.md) found it with six real processes. `give-up n4` and `give-up n5` ran side by side.
Neither named a table, and 44 of 150 records were gone. `status` had not called it safe.

**The cause.** Each command made its list from the view that it took when it began, before the other was recorded.

**The fix.** The catalog puts the two in order. Its reply names the members of the shards concerned that were given up already, and the list counts those too.

**The test.** `TestOfTwoGiveUpsAtOnceTheLaterHearsOfTheEarlier` covers the reply and the list. The two commands were run only with the independent test's script.

**The cost.** One more field in the catalog's reply, in data format 3. A catalog that an older program leads leaves it empty.
