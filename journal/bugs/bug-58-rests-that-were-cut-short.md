# Bug 58: a few slow seconds earned a rest of ten minutes

**How it showed.** Seed 770001364 of the simulation never settled, since a node that was well again took no leadership back.

**Cause.** A sick node's rest doubles with each relapse, and ends at once when a peer turns slow. Falling sick again after such an end counted as a relapse, so two nodes that took turns doubled their rests several times a second.

**Fix.** Only a rest that ran its course doubles the next. A rest of some length therefore takes about as long to earn.

**Tests.** `TestARestThatIsCutShortDoesNotLengthenTheNext` and `TestNodesThatAreSlowInTurnRestForNoLongerThanThatLasted`.

**Cost.** Two nodes that are each slow whenever they lead take turns for longer.
