# Undoing a trial revoked the standby's own keys, and two dead ends of a demotion

**Who found them.** A tester, on real processes, with no fault.

| How it showed | Cause | Fix |
|---|---|---|
| Undoing a trial deleted the standby's own API keys. A follower revoked the key that it ran under, and left the standby unavailable. A key that only the standby had revoked came back. | A demoted cluster took all its keys for ones that the other had had. A promotion forgot the revocations. | A promotion lists the cluster's own keys, and keeps its revocations. Those keys stay if it follows the same cluster again, and that has not taken over since. |
| After an unplanned promotion, `demote` wanted an offline table opened, and `table open` was refused. | A demoted cluster opened no table, which would have taken writes. | It opens the table as one that takes none. `demote` then saves it. |
| An import that met a demotion reported every line as invalid, and could not be resumed. | Any `invalid` counted as the line's fault. | A refusal for the cluster's role or format stops the import. |

To keep the keys for any backup that has not taken over from this cluster was simpler. But a third cluster may have had them by way of a second, and revoked some.
Our first rule still missed that in a ring of three switches, as a tester showed: it asked only whether the other cluster had taken over from this one.
Any later promotion now counts (`TestAKeyThatIsRevokedAfterARingOfSwitchesIsRevokedWhereItWasMade`).

**Cost.** Keys that were made during a trial still go with it. So does a revocation during it, of a key that the first cluster still has.

**Tests.** These failed before: `TestUndoingATrialKeepsTheStandbysOwnKeysAndEveryRevocation`, `TestAnOldSideSavesItsOfflineTableAndTakesNoWritesToIt` and `TestAnImportThatMeetsADemotionGoesOnAfterTheCallOff`.
`TestAnOldSideStopsBesideAnOfflineTableAndItsOtherStandbyFallsBehind` had demanded the refusal of `table open`, and no longer does.
