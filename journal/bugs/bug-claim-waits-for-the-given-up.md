# A start waited for a witness that had been given up

**How it showed.** Schedule 4003320 on `20796429` did not settle in its 45 s. Its last move was a few milliseconds from done, so it first looked like a deadline that was too short. No answer was wrong.

**The cause.** A node had stopped in good order with one witness, whose disk was then emptied while the catalog was down. A claim that has its marker waits 30 s in that state, and keeps the node's replicas out of their groups.
The operator gave the witness up after 9 s, and the claim did not hear of that. So the catalog stayed down for 21 s more.

**The fix.** A witness that is given up counts as one that has refused. A claim may be dropped at any time, so `model/deposit.pml` is unchanged.
`TestAClaimDoesNotWaitForWitnessesThatAreGivenUp` and a planted bug hold it.

**What is left.** The node then starts again, as it did after the 30 s. Its new run must hear the give-up once more, which the simulation's operator repeats.
