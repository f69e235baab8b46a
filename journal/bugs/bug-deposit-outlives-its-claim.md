# A deposit outlived a claim that had timed out

**Who found it.** A reading of the rule for planned stops.

**How it showed.** Two machines were snapshotted during planned stops. Their next starts reached no witness within 3 s, so they
recovered as after a reboot. Later both were set back, while the third was down. In the simulation they redeemed the old deposits,
asked nobody, and led a term that had been led already.

**Cause.** Only a claim that arrived spent a deposit.

**Fix.** A witness forgets a deposit once its view shows a new incarnation of that node. A view that comes late can so void a good
deposit, and that start then counts as a reboot. The gap stays open while the catalog is down, since it then records no
incarnation.

**The gap was real,** though narrower once incarnations had ranks: with the catalog dead, a snapshot redeemed the deposit in the simulation, and counted as current until a frame of a node that had heard the later run.
From data format 7 a node that goes on without its ticket stores the receipts, and claims them for nobody, every second until each witness has answered. So does one whose ticket is dropped for damage, or on a copy.
`TestASnapshotDoesNotRedeemAnEscrowWhoseClaimTimedOutBesideADeadCatalog` failed before.

What is left needs most witnesses to hear neither the node nor the catalog, for all of its later life. They then hold exactly what they would if the node had stayed off.
The node could wait for them before it serves, but witnesses that have died would then keep it out for good.

**Test.** `TestSnapshotsDoNotRedeemTheEscrowsOfClaimsThatTimedOut` failed before. `deposit.pml` breaks under `-DNO_VOIDING`; it
has the witnesses learn at once.
