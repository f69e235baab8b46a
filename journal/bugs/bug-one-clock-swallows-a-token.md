# A restarted node's wrong clock swallowed a token, or denied a write that was made

**Who found them.** A tester, on real processes. One clock was an hour off, and its node had just started beside one that was down.

| How it showed | Cause | Fix |
|---|---|---|
| A `ClientRequestToken` was used again after its life. 8 of 24 such transactions succeeded and wrote nothing, and with a slow clock all 24. | The token was dated, and judged, by the cluster's time. That is a node's own clock until it has been told. | Both take the sure time, as commits do. Without one, only a retry that has its own result is answered. |
| An SDK's retry of a write that had been made got `InvalidSignatureException`, which says that nothing was written. | The signature was judged by that time too, and a refusal was final even for a retry. | A signature that is right but for its time gets a 500 if it is a write's retry, and a 503 while the node's time is not sure. |

The vote of two clocks can follow the slow one, so a leader that is over two minutes behind a call's signature does not judge its token either.
To cap the token's time by the signature's would still be up to two minutes off, either way.

**Cost.** DynamoDB's transactions get a 503 at a leader that has no sure time, which the tester measured at 2 to 4 s after such a start.

**Tests.** `TestALeaderThatHasOnlyItsOwnClockNeitherDatesNorJudgesAToken` and the case "signatures of another time" of `TestTheGoSDK` failed before. No test of ours shows the 503 for a signature.
