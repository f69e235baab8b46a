# The expected failure of each known issue

Each open bug has an entry in [the known issues](../../docs/known-issues.md), and a test that
calls `xfail.Known`. We compared the two in both directions. A test shows one form of its entry, and the last column names the
forms that none shows. Tests with a star were written for this comparison, and each was run 20 times with the race detector.

## Lost writes

| Entry | Test | Not shown |
|---|---|---|
| Nodes that are given up still run | `TestAPairThatWasGivenUpBehindACutStopsServing` | A pause that stops all clocks |
| A give-up misses a node that runs for an instant | `TestAGiveUpNoticesANodeThatRunsOnlyBetweenTwoProbes` | |
| An adopted backup outranks the live nodes | `TestTheLiveClusterOutranksAnOldBackupThatGaveItUp` | |
| Undoing a trial drops own tables | `TestUndoingATrialKeepsTheStandbysOwnTablesThoughAnotherWasPromotedWithoutItsBackup` | Keys; a switch before the trial; format 6 |
| Old snapshots become the cluster | `TestAnOwnDiskKeepsItsWritesBesideSnapshotsThatWereStartedByMistake` | |
| A move leaves a directory without `disown` | `TestAnOriginalThatNobodyHasDisownedIsACopyOnAnotherMachine`, `TestAnOriginalThatRanOnIsACopyThoughEitherWasAdopted`* | |
| Disks from before a join or an undrain | `TestSnapshotsWaitForANodeThatCameIntoUseSince` | |
| A snapshot of a machine's memory, with no better node in reach | `TestAMachineWhoseMemoryWasRolledBackElectsNobody` | |
| `init` again | `TestInitBeginsNoSecondClusterWhileTheFirstIsOutOfReach` | |

## Wrong answers

| Entry | Test | Not shown |
|---|---|---|
| A lost write's version passes by chance | `TestRestoresOfOneBackupGiveOutDifferentVersions` | |
| Two machines are paused with their clocks | `TestAPausedMajorityCannotTellThatFromASilentThird` | |
| A `ClientRequestToken` for other tables | A case of `TestTheGoSDK` | |
| An import is resumed late | `TestAnImportThatIsResumedLateGoesByItsRecords` | |
| The segments of an inexact scan | `TestTheSegmentsOfAnIndexHaveARowThatHasJustChangedItsValue` | An index of several shards |
| Two tokens from before format 7 | `TestATokenFromBeforeFormat7IsNewAfterTenMinutes`, `TestTheTokenOfASplitThatWasLostBeforeFormat7IsRefused` | |
| Two primaries | `TestAnOldSideCannotTellAPromotionFromAStoppedBackup`, `TestAnOldSideIsBehindSinceAPromotionThatItsBackupLacks` | |
| A jump that looks like a correction, or that the catalog has missed | `TestAJumpThatIsNeverSetRightLooksLikeACorrection`, `TestAJumpThatIsOverBeforeTheCatalogReturnsIsKept` | A jump with a long power cut |
| Paging by `after` | `TestAWalkByAfterNoticesARowThatItsTokenMovesBehindIt` | A repeated row; DynamoDB's keys |
| Fast uptimes | None | They cannot be told from correct runs. |

## Security

| Entry | Test | Not shown |
|---|---|---|
| A cut-off node accepts revoked credentials | `TestAStolenCertificateOfANodeWorksOnlyUntilItsVictimHearsAnother`, `TestANodeThatIsCutOffRefusesARevokedKey` | Admins' certificates |
| A revoked key comes back | `TestARevocationIsInTheBackupWhenItsCommandEndsOrElseThatSaysSo` | Block-exact snapshots |
| An older key's secret | `TestAnAccessKeyIDAndADiskGiveNoSecret` | |
| A node's certificate forges writes | `TestANodesCertificateAloneMakesNoWrite`* | |
| It only counts a flood's refusals | `TestEveryRefusalOfAFloodIsRecorded`* | |
| A hundred busy keys | `TestALargeUpdateHasRoomAtItsFirstTryBesideAHundredKeysThatBorrow`* | The refusal of a small call |
| A flood of handshakes | `TestAHandshakeOutlastsAFloodFromItsOwnAddress` | |

## Waits and stalls

| Entry | Test | Not shown |
|---|---|---|
| One or two reboots, two long stops or a demoted voter beside a dead machine | `TestAConnectedMajorityDoesNotWait` | A backup from before a re-imaging, whose wait an ordinary test demands. A reboot during a move. |
| Two long stops beside a dead and a demoted member of a catalog of five | `TestACatalogServesThoughTheVoterThatStayedUpIsBehind` | Two dead members; other shards of five |
| A copy of a paused node that has been answered | `TestACopyThatHasAskedInVainLeavesItsOriginalAlone` | |
| A planned stop | `TestAMajorityServesBesideAPlannedStop` | |
| A reboot while a copied directory catches up | `TestACopyCatchesUpUnaidedBesideAReboot`* | A power cut then |
| A machine stays dark after a power cut | `TestAClusterServesAfterAPowerCutThoughOneMachineStaysDark`* | |
| Restores of different ages | `TestOldReplicasDoNotWaitForALaterOneThatTheyHaveGivenUp` | |
| A power cut and a restore just after a move | `TestShardsRejoinAfterAPowerCutAndARestoreJustAfterAMove` | Its cause. It replays a seed. |
| A restored disk is over half full | `TestAStaleDiskOverHalfFullIsRebuiltUnaided` | |
| A disk with abandoned writes waits | `TestAnOldDiskGivesWayThoughItCountsAReplacedStore` | |
| A range of keys is out for good | `TestChildrenServeThoughTheirParentIsLostAtTheCutover` | |
| A unique rebuild waits for a record | `TestARecordThatAUniqueRebuildCannotIndexKeepsItsValue` | Two values at one path, and lists for `each` |
| A transaction's deciding shard is down | `TestARecordCanBeReadWhileItsTransactionsHomeIsSilent`, `TestAParentTakesOtherWritesWhileItsSealWaitsForATransaction`* | The wait of feeds |
| A `ClientRequestToken`'s shard is down | `TestATransactionWithATokenNeedsOnlyTheShardsOfItsItems` | |
| A merge waits for one shard | `TestAMergeThatWaitsForOneParentTakesWritesToTheOthers` | |
| A dead unique index cannot be dropped | `TestDroppingAUniqueIndexThatIsDownLetsSignUpsGoOn` | |
| Two logs are damaged in their last second | `TestTwoLogsThatAreDamagedInTheirLastSecondMendThemselves`* | |
| Logs are emptied while most nodes are stopped | `TestNodesGoOnAfterTheirLogsWereEmptiedWhileTheyWereStopped` | While they start |
| A mended replica waits for a dead node | `TestAReplicaThatIsMendedNeedsNoAnswerOfADeadNode` | |
| An abandoned disk with a catalog era of its own | `TestAnAbandonedDiskWithAnEraOfItsOwnStopsNoRestoredNode` | A backup from before data format 7, a clock that repeats itself, and a partner that is newer than the backup |
| A node and its adopted copy start together | `TestOneOfANodeAndItsAdoptedCopyRunsIfTheyStartTogether` | That standing by leads there, and the look at each new link |
| A damaged replica waits | `TestAShardWithADamagedReplicaRejoinsUnaided` | |
| `chown` after a crash | `TestAChownAfterAPowerCutMakesNoCopy` | |
| Long stalls beside a dead voter | `TestLongStallsBesideADeadVoterStopOnlyTheirOwnWrites` | |
| A promoted standby refuses transactions | `TestAPromotedStandbyTakesNewTransactionsThoughTheBackupBeganAmidMany` | |
| One bad sector | `TestABadSectorCostsOnlyItsOwnSpace` | |
| A full disk beside a dead node | `TestDeletesGoOnWithOneDiskTooSmallAndOneNodeDead`, `TestReadsAtAStandstillOutlastAReboot` | |
| A false alarm of an assertion | `TestALoggedCommandThatFailsAnAssertionStopsNoNode` | |
| A very slow copy or split | `TestARebuildEndsHoweverSlowItsLinkIs`, `TestASplitEndsHoweverSlowItsChildrenAre`* | |
| Copies to three very slow nodes | `TestCopiesToThreeSlowNodesLeaveRoomForAFourth`* | |
| Writes under 2 KiB on saturated links | `TestAGatewayRefusesSmallWritesThatHaveFilledALink`* | The timeouts. The test shows a write joining a queue of five seconds. |
| A flood of lookups | `TestTheQuotaIsNotCutForADelayThatRefusalsMake` | The slow growth after a cut. The lane is a model, in which a refusal costs 80% of a lookup. |
| A crowd on a spread value's large counts | `TestTheBucketsOfASpreadValueTakeTheSameTotalsOfACrowd` | Cancels, which the stage lacks. In a trial with them, totals of 20 ms still collapsed, and those of 80 ms did not. |
| Large transactions far beyond capacity | `TestALargeTransactionBehindLongQueuesCommitsOrIsRefused` | The lag of indexes, and admission. The queues are staged, not made by the load. |
| Reads wait or fail on saturated links | None | It was seen only on real processes with throttled links, where the count varies from run to run. |

## Refusals, lag and scale

| Entry | Test | Not shown |
|---|---|---|
| A hand-over is ignored | `TestAHandOverDuringAMoveIsNotIgnored` | Its cause. It replays a seed. |
| A restore across a split refuses a kept token | `TestATokenOutlastsARestoreThatKeepsOnlyItsOwnChild` | |
| An old partial transaction goes unnamed | `TestALostTransactionIsNamedHoweverManyFollowIt` | Those from before format 5, or just before a split |
| A `request_id` under wrong clocks | `TestARightCallersOwnIDIsTakenWhateverTheNodesClocksSayOrHaveSaid`, `TestARightIDIsTakenAfterARestartThoughHalfOfTheClocksAreSlow` | |
| A `request_id` after very many changes | `TestAFastMachineThatWroteMuchCostsTheNextTableOfItsNameNothing`, `TestATablesAdminHasNoChangeOfItsOtherAdminsRefused` | |
| A node passes `--memory` | `TestAFullPoolFitsBesideTheNodesOtherBudgets` | |
| Reads that are not prefetched | `TestNoLaneWaitsForASlowReadDuringABuild` | Splits and restores. The reads that it counts are nearly all those of a check in `applyClaim` that releases lack, so it does not show the build's own. |
| A busy value's pages with bounds cost more at a leader that is behind | `TestAPageThatMissesTheCacheCostsNoMoreAtALeaderThatIsBehind` |  |
| Large entries put an index behind | `TestAnIndexThatCannotTakeOneEntryFromEachShardStaysWithinTwoSeconds` | |
| A marked row waits for its stalled shard | `TestTheMarkOfAWriteThatWasNeverProposedStopsNoPage` | The other cases beside a stalled shard |
| A rebuild ends walks | `TestAMoveInAnotherIndexOfTheSameOrderEndsNoWalkAtARebuild` | |
| A crowd on a kept total | `TestACrowdOnASpreadValuesKeptTotalAsksItsBucketsSeldom` | The lag that follows |
| A page's lag is unknown | `TestANewLeaderBoundsItsLagBesideASilentSource` | |
| A token keeps dropped tables | `TestASessionsTokenDoesNotGrowWithDroppedTables` | |
| The full size is untried | None | It takes hundreds of machines. |
| The worst hours on 24 machines | None | They take those machines and hours. |
| The busiest merchant's shard limits a cluster | None | It is a measured rate, which depends on the machine. |
| A failover raises the p99 | None | It is a measured time, so a test would be flaky. |
| 300 nodes recover slowly from a power cut | None | It takes hundreds of nodes. |
| The rest of "What it does not do" and "What is slow" | None | Those are missing features and measured costs. |
