# A revocation failed while nodes were paused

**How it showed.** Once, in an attack that paused nodes in turn. Repeated with twelve keys, under writes and changes of the catalog, it had three causes.

- **The only node that the command was given was paused.** The command ends after 2 s with "no node answers", and has sent nothing. That is right, and was seen in 1 of 12. With three addresses none failed.
- **Others' changes moved the goal.** Each try waited for every node to save the catalog's *present* version. So a node that had saved the revocation and then paused held it up again, and was named as one that may accept the key.
  With some node always paused, revocations took up to 54 s of their 60. The outcome now names the version to wait for, and they took up to 27 s: each new leader of the catalog must still hear every node once.
- **The node that was asked froze after its probe** (by reading). The Go client waited for it for the whole minute, and the key was revoked nowhere. It now leaves a node that stops answering, as it did for every other call. The request id makes that safe.

**Tests.** `TestOthersChangesDoNotHoldUpARevocationThatEveryNodeHasSaved`, `TestARevocationDoesNotWaitForTheNodeThatWasAsked`.

**Cost.** A field in the catalog's outcomes, and a probe each second while a change waits.
