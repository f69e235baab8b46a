# A give-up failed when it made its own node start again

**How we knew.** We played [a fix that the simulation had led to](bug-claim-waits-for-the-given-up.md) on real processes.
One of five nodes was stopped in good order, the other four were killed, and the first was started again.
`ledgerline give-up` for the four then failed after 15 s with "nothing was done … allow the call 22.5s". A second run worked.
At `4f2335ca` the command succeeded, but said that the catalog was still down, and the record could not be read.

**The cause.** The give-up ends the node's wait for its witnesses, so the node starts again, and forgets the give-up.
That cuts the call off. The client tried again, as it should, but the first watch had used up its time.

**The fix.** The client grants the time once more after just that refusal. The new try watches the nodes anew.
No other refusal is repeated, since one may mean that a node has been heard. `TestAGiveUpThatWasCutOffGetsTimeForAnotherWatch`
fails without the fix. On real processes one command now brings the record back, in 29 s.

A longer deadline for every give-up would have made each real failure slower. Keeping the give-up across the restart would
save the second watch, but changes what a new run may believe, and that would need a model first.
