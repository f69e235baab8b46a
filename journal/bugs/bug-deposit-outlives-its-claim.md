# A deposit outlived a claim that had timed out

**Who found it.** A reading of the rule for planned stops.

**How it showed.** Two machines were snapshotted during planned stops. Their next starts reached no witness within 3 s, so they
recovered as after a reboot. Later both were set back, while the third was down. In the simulation they redeemed the old deposits,
asked nobody, and led a term that had been led already.

**Cause.** Only a claim that arrived spent a deposit.

**Fix.** A witness forgets a deposit once its view shows a new incarnation of that node. A view that comes late can so void a good
deposit, and that start then counts as a reboot. The gap stays open while the catalog is down, since it then records no
incarnation.

**Test.** `TestSnapshotsDoNotRedeemTheEscrowsOfClaimsThatTimedOut` failed before. `deposit.pml` breaks under `-DNO_VOIDING`; it
has the witnesses learn at once.
