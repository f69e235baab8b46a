# Bugs, and how they were found

The holes that modelling found in the restart rule, before it ran, are in [restart-rule](../recovery/restart-rule.md).

## Found by attack from outside

Every check of ours had passed `b829bca`. Half an hour of attack on real processes, by people who read the code for what our tests never do, found these.

| What was wrong | Why our tests missed it | The fix | What holds it |
|---|---|---|---|
| A hung node whose disk had been restored elsewhere woke and voted. 34 of 40 writes were lost. | In the models, the simulation and `chaos`, a node was one process at a time: a restore always began with a kill. | [Crash vectors](../recovery/restart-rule.md#crash-vectors-and-a-marker) fence earlier incarnations. | `TestAHungNodeIsFencedByItsCopy`; `clone-and-wake` in `chaos`; planted `twin-not-fenced` |
| An old disk, an absent node and a re-imaged one revived a former catalog. | We had argued the case and then assumed it away, so the schedules kept out of it: no disk was lost until the last blank one had joined. | No voter is excused but by an operator. | `TestAnOldDiskAnAbsenteeAndABlankNodeReviveNoFormerCatalog`; planted `lost-store-excused` |
| Two nodes that started once without their volumes killed their shards for good. | Tests emptied one disk at a time, and never brought it back before the repair had ended. | A blank store waits while a shard needs the old one, and the old one can return. | `TestVolumesThatWereNotMountedCostNothing` |
| A majority on intact disks served nothing after two pauses, after a death during a planned restart, or after a restart that followed `give-up`. | We knew, and had called it a price. Every fault run ended by healing all nodes, so none asked whether two were enough. | A marker replaces pledges, and `give-up` is stored. | `TestAMajorityOnIntactDisksServes`, `TestWhereNobodyCanVouchTheOperatorDecides` |
| A cluster that grew from one node was bootstrapped again when that node lost its disk. The good nodes then refused to start, and advised emptying them. | Every test cluster named all its first nodes in `--peers`, and the simulation had no bootstrap at all. We had written the case down as "not covered", for three founders, and not seen that with one it is a single lost disk. | A blank founder listens for members, a mistaken cluster gives way, and `--join-only` with `ledgerline init` closes the rest ([founding](../recovery/founding.md)). | Grown clusters in the simulation and in chaos; planted `founder-does-not-listen` and `founder-needs-no-init`; `test/process/bootstrap_test.go` |
| If all nodes came back at new addresses, catalog replicas that were not on founders never found each other. | No test moved more than the founders, whose addresses are on every command line. | Nodes pass addresses on while the catalog does not answer. | `TestEveryNodeComesBackAtANewAddress` |
| Nothing compared a shard's replicas, so one with a wrong state served until a client noticed, and `status` saw nothing. | Audits read each shard at its leader, and the simulation compared logs but not states. | [Consistency checks](../storage/consistency-checks.md), in the background and at the end of every fault run. | `TestALeaderThatDiffersIsRebuilt`; planted `snapshot-drops-results`, `check-ends-early` and `odd-leader-stays` |
| Disks that filled together stopped every node, at each start again, so nothing could be read or dropped. | We filled one disk at a time, by a limit on file sizes, and the tests wanted that node to stop. | Writes are refused at a reserve, and a ballast lets a node start ([full-disks](../storage/full-disks.md)). | `test/process/diskfull_linux_test.go`, on small volumes; the simulation draws full disks |
| `/readyz` said 200 on a node that could serve nothing. | Tests waited for 200, and asked for 503 only of a blank node. | It takes a successful read of some shard ([readiness](../recovery/readiness.md)). | `TestANodeIsReadyJustWhileSomeShardAnswersThroughIt` |
| Making a certificate for a new machine overwrote the one that all nodes shared. A node restarted with it, passed `status --check`, and no client could verify it. | Every test ran `certs` once, for one address, and none followed the guide's "Add a machine". | A certificate for each node, never overwritten, and checked against the advertised host at each load ([access](../cluster/access.md)). | `TestNoCommandDestroysACertificateOrAKey`, `TestANodeRefusesAnotherNodesCertificate` |
| A replaced or stolen certificate kept every right for two years. | We tested the features that we had, and had no revocation. | Lists that the CA signs, passed between nodes. | `TestAnAdminsCertificateIsRevokedWhileTheCatalogIsDown`, `TestNodesTakeUpARenewedCertificateAndDropTheOld` |
| The key for monitoring could read every record. Any key saw every table's schema, and admins the hashes of all keys. | The table of rights in the test was written from the code, and asked only who is refused, not what a reply shows. | `*:metrics`. A delta is built from what the caller may see. | `TestSecurity`, `TestAKeySeesOnlyItsOwnTables`, `TestNobodySeesAHash` |
| Exports could be read by every user of the machine, and their temporary files had names that could be guessed. | No test looked at a file's mode. | Private files under random names. | `TestWrittenFilesArePrivateThroughout` |
| A drop stopped waiting for a shard that was cut off after 5 s, or 2 s for an index, and freed the name. That side went on serving the old table, and acknowledged writes that then vanished. An old unique index denied a record, with its token and a lag of 0. | No test dropped a table under faults or used a name twice, and the checker could not read such a history. One test demanded the timeout. | A drop waits for a fence in every shard ([dropping](../features/dropping.md)). | `TestADropWaitsForAShardThatIsCutOff`; planted `table-drop-times-out`, `table-drop-forgets-indexes`, `index-drop-times-out` |
| A `duplicate` came from an index whose drop had been acknowledged: by the same timeout, or because a second drop said `not_found` while the first was under way. | The checker let any unique index of the run explain a `duplicate`, whenever it had existed. | The drop waits for every base shard, and a second one joins it. | `TestAnIndexKeepsItsNameUntilEveryShardIsSealed`; planted `duplicate-from-dropped-index` |
| A table or an index was `not_found` as soon as its drop began, while shards that had not heard still served it. | As above. | It is `unavailable` until the drop has ended. | Planted `dropping-table-not-found`, `dropping-index-not-found` |
| A follower that had heard of no fence went on answering lookups in a dropped unique index, and so in place of its successor. Found by reading. | The checker took any answer of a dropped index, if the record had the value. | The base shard refuses reads for a build that it no longer keeps. | `TestAReplicaThatNeverHearsOfTheDropFindsNoRecord`; planted `lookup-outlives-its-index` |
| A unique rebuild that failed, or was dropped, let records gain values while a shard of the build before it could still deny them. A drop forgot that build altogether. Found by reading. | Only the way to `ready` had been thought through. | The builds of one name go oldest first. | `TestAUniqueRebuildNeverFails`, `TestAUniqueRebuildThatIsDroppedBeforeItIsReadyGrantsNothing`, `TestADropWaitsForTheBuildThatARebuildReplaced` |
| While a unique index was being dropped, one base shard took a duplicate, and a stranded replica of the index went on answering lookups with the other owner alone, on the word of a base shard that had not heard (P2). | It takes two stranded shards at once. One schedule in about 10,000 met it, and the seeds had shifted before anybody followed it up. | Base shards stop vouching when they log that the build is retiring, and none stops claiming until all have. | `TestABaseShardConfirmsNoHitInARetiringIndex`, `TestAnIndexKeepsItsNameUntilEveryShardIsSealed`; planted `lookup-outlives-uniqueness` |
| A write that a table had taken was made again in the next table of its name, if a try was repeated or held up across the drop (P1). | We knew, called it inherent, and had the checker allow it. | A table inherits a digest of the request ids of those that had its name ([dropping](../features/dropping.md#request-ids-outlive-their-table)). | `TestAWriteIsNotMadeAgainInTheNextTableOfItsName`; the simulation holds tries up across drops; planted `retry-outlives-its-table`, `first-try-outlives-its-table` |
| The Python client sent a drop again as a new request. It could fail with `not_found` though it had succeeded, or drop a table that had since been given the name. Found by reading. | Only the Go client's changes had ids, and only those were tested for late tries. | Changes by HTTP take a `request_id`, and the client sends one. | `TestHTTP`, `test_a_drop_whose_reply_is_lost_is_not_a_second_drop` |
| `api-key revoke` said "Revoked" though a node that was cut off still accepted the key. | Its help admitted that, so no test asked for more. | It fails, and names the nodes that have not saved the news. | `TestARevocationNamesTheNodesThatMayStillAcceptTheKey` |
| A drop freed no disk on a quiet node. | Tests looked for the keys, not for the bytes, and under load a flush soon comes. | A dropped space brings on a flush, and a compaction if it is large. | `TestADroppedSpaceGivesItsDiskBackWithoutFurtherWrites` |
| After `fork`, processes that shared a Python client read each other's replies, and a lock held at the fork hung the child. | The tests had one process and one thread. | Each process has its own connections and locks. | `test_sharing.py`, which draws threads, forks and interrupts at random |
| A different write under a used request id was acknowledged and not made. The catalog did the same with changes. | Every workload drew a new id for each write, and the checker took all that shared an id for one write. | A fingerprint beside each result ([late tries](../features/late-tries.md)). | `TestADifferentWriteUnderAUsedIDIsRefused`; the simulation and chaos reuse ids; `reused-id-acknowledged` |
| A try that was held up for longer than results are kept took effect again. | No fault lasted ten minutes, and the retention could not be shortened. | Tombstones, and timestamped ids ([late tries](../features/late-tries.md)). | `TestNoTryTakesEffectAfterItsResultHasExpired`; schedules with a short retention; `retry-leaves-no-tombstone`, `late-retry-not-refused`, `dropped-tombstone-forgotten` |
| Replicas skipped what they did not know of a command, and nodes never compared versions. | Every test ran one program. | They stop, and the cluster has a data format ([data formats](../storage/data-formats.md)). | `TestTheFormatRisesWithTheLastNodeAndShutsOlderProgramsOut`; schedules that upgrade and roll back; `unknown-field-skipped`, `format-rises-early` |
| A build passed over older records that it could not index, and became ready (P6). Pages lacked rows, a unique value got two owners, `verify` saw no drift, and the export no longer imported. | Every workload was one shop with short, plain values, and the checker could not even record a list. Two scripted tests met the case and asserted the wrong answer, because they were written from the code and not from the promise. | [The build fails and lists them](../indexes/unindexable-records.md), and `verify` reports them. | `TestAnUnindexableRecordKeepsItsIndexFromBecomingReady`, `TestCommands`; planted `unindexable-*`, caught on [random tables](../testing/random-tables.md) |
| A unique index on `profile.email` enforced nothing. A filter on such a name matched nothing, and an update of it left the nested value as it was. | No test had a dot in a field's name, or a map in a checked record. | [Paths](../indexes/paths.md) in indexes and filters. The update is refused. | `TestAPathFindsAValueHoweverItIsNested`, `TestHTTP`; planted `path-*` |
| `sort` on a unique index exempted every record that lacked the field. A `where` of null on an indexed field made an index that was always empty. Both were found by reading, after the above. | We tested definitions that are malformed, and none that is well formed and means nothing. | Both are `invalid`. | `TestBadDefinitionsAreNamed` |
| A record with over 300 KB of bytes could be written by gRPC and exported, and then not imported: its base64 counted against the limit. Found by reading. | The round trips through JSON used small documents, and the tests of the limit used text. | The limit applies to the decoded record. | `TestTheLargestBytesSurviveJSON`, `TestCommands` |
| A stranger filled a node's memory through gRPC's health service, and held every connection with idle streams. | The limits were counts, each tested alone, and nobody multiplied them. The health service was registered past the door, and a test required that further connections wait. | [Strangers](../cluster/hostile-clients.md) may send little, briefly, and make way for newcomers. Every service is behind a door. | `TestStrangersMakeWayByAddressAndThenByAge`, `TestGRPCMessagesThatNeverEndHoldOnlyAShare`, `test/hostile` |
| A revoked key kept its connections, and stalled every node with messages that the loop decoded before it checked rights. | We tested that its requests were refused, and not what refusing them cost. | Its connections are closed. Size and fields are counted before decoding, a poll reads little of one client, and refusals are throttled. | `TestACostlyMessageIsRefusedUndecoded`, `test/hostile` |
| Queries with forged tokens held all of a shard's places, or all that a node could pass on for HTTP, for a minute after their callers had gone. | A test had one such query wait beside a real one. None had thousands, or hung up. | A confirmed leader refutes the token, a hang-up cancels, and places and memory are shared by account. | `TestATokenFromTheFutureIsRefusedAtOnce`, `TestOneAccountCannotTakeAllPlacesAndGivesThemBackByHangingUp`, `TestHangingUpOnAnHTTPOrUnaryCallAbandonsItAtTheShard` |
| A `full` page fetched 128 records of 400 KB to return six, and 100 such queries took a 512 MB node to 4 GB. | The test of large pages had 11 rows, and counted only what the index scanned. | A page reserves memory for its checks, and sources send no more than that. | `TestAFullPageFetchesLittleMoreThanItReturns`, `TestLargePagesAreFetchedOneAtATimeAndHoldUpNoSmallOne` |
| The admin of one table stopped a node with 1,024 shards and an index of as many. | The limit of 4,096 had never been tried, and costs grow as the product. | The catalog refuses what the nodes cannot carry. | `TestASchemaThatTheNodesCannotCarryIsRefused`, `TestTheUsualLayoutsFitSmallNodes` |
| One flipped bit in Pebble's MANIFEST, or an older `data/`, left half a snapshot that passed for whole. As leader it denied 432 of 600 records. | No test's snapshot had a second table, the simulation's filler was atomic, and we took "the engine goes back to a prefix of its commits" to cover filling too. | The applied position is stored last, and the MANIFEST twice ([damage](../storage/damage.md)). | `TestHalfASnapshotDoesNotPassForWhole`; planted `half-snapshot-passes` |
| A flipped bit in a long-applied entry stopped its node. With two such nodes, following the advice to empty them killed the cluster. | Our test damaged one node, and expected exactly that stop and that advice. | The log recovers around gaps, and replicas lend each other entries. No message says to delete. | `TestTwoDamagedNodesMendEachOther`, `FuzzRecovery`; planted `lost-state-not-noted`, `nothing-lent` |
| A log from before a failover, with data from after it, never caught up. | Only indexes were compared, and the simulation set whole disks back. | Terms are compared too. | `TestAStateOfAnotherTermResetsTheLog`; planted `state-term-not-compared` |
| With one bit changed in `identity.json`, a node neither stopped nor rejoined. | The test's damage made the JSON invalid. | A checksum, and a second copy. | `TestAnyFlippedBitOrLostFileIsRepairedFromTheOtherCopy` |
| A candidate whose disk was slow was elected by the others' votes before its own term was synced. After a restart that its marker vouched for, it could win that term again and log other entries under the same numbers. | The wait for that sync went out with the old restart rule, whose gate had been its only known reason. It takes a slow disk, an election and a crash within one sync. | A candidate syncs its term before it asks for votes. | `TestNobodyLeadsATermThatItsDiskCouldForget`; `model/restart.pml` |
| A node answered a recovering replica in the place of a learner that it had yet to make. That fenced nobody, so the replica's twin could promote the learner and commit with it alone, and the answer still counted. | No model had that answer, and it needs a twin, a move and a late answer together. | Such an answer is invited only for a replica that has been a voter. | `node-does-not-answer-for-a-learner-yet-to-be-made`; `model/moves.pml` |
| A new voter that had just restarted, and had yet to apply its promotion again, answered as a learner: without its log. | It needs megabytes to replay, and the simulation's logs are small. | A learner answers only once it has applied all that is committed. | `model/moves.pml` alone |
| Two replicas that had each been told to give the other up would answer each other's crash vectors without end. | Found by reading. No test gives up both sides of a partition. | A vector from a replica that was given up gets no answer. | `TestAVectorOfAReplicaThatWasGivenUpGetsNoAnswer` |
| A node hung before it held any replica, and a copy of its disk was given some. It woke, made the same replicas empty, and voted: acknowledged records were denied. | Every node that we cloned already held replicas, by which it was fenced at once. | A new replica skips recovery only in the [incarnation that it was assigned to](../recovery/restart-rule.md#a-second-attack). | `TestOfTwoTwinsOnlyOneKeepsANewReplica`; `cloneNewcomer` in the simulation, where seed 1004 caught the planted `first-run-trusts-itself` |
| A process was down while a table was made, and restarted when a partner had died. Its new replicas waited for that partner, though no machine had rebooted. | The simulation's operator gave up a lost store as soon as anything waited for it. | The same. That operator now acts only if another machine has rebooted, or has a damaged log. | `TestAProcessThatMissedATableServesItWithOnePartner`; the simulation |
| A restored backup that included `/dev/shm` brought the marker back with the old log. Reads were stale, and writes were lost. | We took "in memory" for "in no backup". But the marker is a file. | It holds its file's change time, which no copy keeps. | `TestAMarkerThatWasRestoredSaysNothing` |
| `give-up` on both sides of a partition left two clusters with one id, which both served after it had healed. | No test gave up a node that was running. | The catalog lists its eras and seeks out silent nodes. [One side gives way](../recovery/restart-rule.md#a-second-attack). Until then their replicas do not talk: in a first version they did, and carried out both sides' give-ups. | `TestTwoSidesThatGaveEachOtherUpBecomeOneAgain`, `TestOnlyHistoriesCrossAFork` |
| A `give-up` on a node that was cut off changed nothing then, but stayed in force. Three of them left the catalog without a replica, on intact disks. | The same. | It is refused unless the catalog would have a majority afterwards. | `TestAWordThatCannotHelpIsRefused` |
| After every machine was restored from a backup of its own, an index was ahead of its table. It skipped new writes, and lookups denied them. | At most one disk went back at a time. | [Timelines](../recovery/timelines.md). A first fix compared only LSNs, which new writes could overtake. | `TestAnIndexThatIsAheadOfItsTableIsRebuilt`; planted `timeline-not-compared` |
| Found by reading, for the same restores: a build kept chunks that its table had lost, or became ready without chunks that it had lost itself. | The same. | A fetch names where chunks were read, and a chunk shows the last receipt. | `TestAChunkFromALostFutureIsNoticed`, `TestABuildThatHasLostChunksNeverBecomesReady` |
| A gap in the Raft log is found again at every start until its segment goes. So a repaired node whose process merely restarted needed both partners, or an operator if one was lost. No answer was wrong. | The simulation did find it, but its operator was then allowed to step in. A review of that change found the cause. | The marker vouches unless a replica's log lacks something now. The operator is as strict as before. | Planted `mended-gap-doubts-marker` |
| HTTP and Python callers could not tell a reinstalled founder's second cluster from their own. | Only the Go client was tried against one. | The header `Ledgerline-Cluster`, which the Python client sends back. | `TestAFounderThatWasWipedOnPurposeSaysHowToStartAfresh`, `test_keeps_to_its_cluster` |
| A wiped founder that nobody could reach let a client create a table in a second cluster. Several such founders also said `not_found`. | It was known, and argued to be inherent. | [A note outside the data directory](../recovery/founding.md). Since replaced: only `ledgerline init` begins a cluster. | `TestAFounderThatNobodyCallsBeginsNoOtherCluster` |
| Two logs that lost their ends across a reboot passed for sound, and denied acknowledged writes. | The one test with two such logs kept the machines' markers. Schedules lose one disk at a time. | [The log's end is recorded](../storage/damage.md#the-raft-log) beside it. | `TestTwoLogsThatLoseTheirEndsAcrossAReboot`, `FuzzRecoveryOfManyLogs`; schedules that cut two logs |
| A lost end that only the marker had shown was forgotten if the node crashed early in that start. Found by reading. | It shows only with a second damaged disk. | It becomes a gap in the log before the marker moves. | `TestALostEndIsReportedAtEveryStart` |
| A damaged replica vouched for an old disk, although it knew that more had been committed. Acknowledged writes were denied. | No test drew an old disk and a damaged one together. | Nobody recovers while such an entry is in no log. | `TestADamagedDiskDoesNotVouchForAnOldOne` |
| With one sound table in another's place, a salvage kept a state with 1 of its 3,000 keys as whole. | Every harm broke a checksum, or the file. | A table of the wrong size counts as unreadable. | `TestATableInAnothersPlaceLeavesNoSpaceInPart`; `chaos` misplaces files |
| A node took another node's `log/`, `data/` or segment for its own. Another's `identity.json`, or an older `view`, overwrote the good copy. | Files were changed, but never exchanged. | Both parts are labelled, the log's checksums start from the store's id, and the copy is consulted. | `TestAPartOfAnotherNodesDirectoryIsRefused`, `TestASoundFileInTheWrongPlaceDoesNotOverwriteTheCopy` |
| A salvage needed room for all the data twice, so one bad block stopped a node whose disk was half full. Found by reading. | No test damaged a disk that was short of room, or crashed a salvage. | Old tables go as they are copied, and a crash resumes. | `TestASalvageNeedsLittleRoomAndSurvivesACrashAtEveryStep` |
| Three seconds in which some reads failed on two nodes made both discard intact data, and the cluster needed `give-up`. `status` said that shards served whose leader had no majority. | Our disks failed only to write. | A read is tried again, and a start waits for the disk. | `TestReadsOutlastAnySpellOfErrorsUntilTheyStopWaiting` |
| Any loss on a lone node stopped it for good. | The test expected that. | `node --accept-data-loss` | `TestALoneNodeGoesOnWithTheOperatorsConsent` |
| While the catalog was down, `status` told the operator to start a node that was running on an empty disk. | One test caught it. | It says that the disk is empty, and waits for the others. | `TestAMajorityThatForgotDeniesNothing` |
| A gateway that forwards through its own node resends every 0.7 s, and the node answers each withdrawn try in the end, on a lane. After 14 of them and a hang-up the call's inbox was full, and that lane would have stopped for good. Found by reading. | No test held a call for ten seconds on that way and then hung up. Connections forget a withdrawn try, and the local way was new. | The answer to a withdrawn local try is dropped too. | `TestAnswersToWithdrawnTriesDoNotBlockTheNode` |
| `status` waited for its whole deadline at a node that hung just after it had answered the client's probe. | Tests froze a node before the call. One froze it at the same moment, and failed once. | The client probes the node while it waits, and then asks another. | `TestANodeThatHangsOnceItIsAskedIsPassedOver` |
| Enough callers at once had any rate of large pages or large lookups, since the throttle's wait had a bound and came after the work. | Its tests had one caller. | [Large pages rest at their shard, and a large lookup waits before it is read](../cluster/hostile-clients.md#where-the-bystander-waited). | `TestAnAccountsLargePagesRestAndHoldUpNoOtherAccounts`, `TestLargeLookupsArePaidForOnceAndRefusedIfTooManyWait` |
| A cancel ended a query only at its first shard. Forwarded requests, other buckets and coalesced pages ran to their deadlines. | The tests of cancels had one shard. | A call has a parent, and a cancel goes between nodes. | `TestACallEndsWithTheRequestThatItIsFor`, `TestACancelEndsOnlyItsOwnCall` |
| A change of schema by HTTP took a request id of any length. | Only the OpenAPI fuzzer tried one. | It has the limit of a write's. | `TestAChangeOfSchemaHasTheSameLimitOnItsRequestIDAsAWrite` |
| The retry of a committed write got `invalid`, which says that nothing was written, if its HTTP body stalled for 30 s or broke off. | Faults came between requests, never inside one, and the test of a stalled caller looked only for the hang-up. | A write that is cut short gets `outcome_unknown`, and a read `unavailable`. | `TestAWriteThatIsCutShortDoesNotDenyAnEarlierTry` |
| The client ended a write at its first try's logged refusal, while a retry under the caller's own id was still out. Held up until that result had expired, the retry could take effect. Found by reading. | The simulation did not run the client, and the client's test tried only a success. | Any result of a first try waits for a retry's, which leaves a tombstone. | (a test that has since gone) |
| A replica whose relief was lost stayed `leaving` for good if no other node could take one, as with five replicas on six nodes of which one is drained. It still voted, but was never given the lead, and its shard was never balanced again. | We had accepted it, and the simulation excused it unless a node was to spare. A drained node counts as one, so rare schedules showed it. | The catalog recalls such a replica. A recall that comes after the removal ends in a new replica. | `TestAMoveWithNowhereToGoIsCalledOff`, `TestARecallThatComesTooLateEndsInANewReplica`, the script `recalled`; every schedule now demands it without a spare node too |
| While the catalog was down, a node asked only those that its view listed or that had connected to it, and ignored being asked by one with a newer view. In the simulation, views stayed apart for good. | It needs the catalog's leader lost within a heartbeat of a join. The real transport reports a stranger that connects, which hides it there unless more than eight do. | A node that is asked by one with a newer view asks back. | `TestANodeGetsTheNewestViewFromOneThatItHasNeverHeardOf` |
| A starting node deleted the marker of a stopped one if it could not see that one's directory, or misread its path because the marker had another layout. The other then restarted as if after a reboot. That probably stalled one run of `chaos`, beside a build with a longer marker. | The tests had one layout, and one view of the file system. | A marker is swept only if its path matches its name, and only once 256 have piled up. | `TestAMarkerOfAnotherLayoutIsNotSwept`, `TestAMarkerOutlastsTheAbsenceOfItsVolume` |
| A new replica counted as being copied until its shard had settled, or all members were healthy. A shard that lacked a node did neither, so eight such used up a node's allowance of copies, and no other shard was repaired there. | It needs shards of five on four nodes, and then another lost store. The test of that allowance had every member healthy. | The leader reports which joiners vote. | `TestShardsThatLackANodeDoNotHoldUpTheRepairOfOthers` |
| A replica that won an election and learned in the same turn that it was superseded or given up, began the term while it flushed the Raft that it was discarding. | Both messages must meet in one turn. An assertion caught it in a fresh schedule. | That last flush begins no term. | `TestAReplicaThatIsSupersededAsItWinsDoesNotLead` |
| An index shard that had logged that it was lost fetched without a pause from any other source whose log was trimmed, until it was replaced. | The scenario trimmed one source. The simulation notices only if both shards are on one node. | Every such answer is followed by a pause. | `TestAnIndexThatHasFallenOffTwoChangeLogsStopsFetching` |
| The checker ran out of time on correct histories with dozens of overlapping logins for one email. | No client had kept so many lookups open. | Reads with one answer are thinned and ordered in a way that changes no verdict. | `TestTheRulesForReadsChangeNoVerdict`, `TestManyOverlappingReadsAreSearchedToTheEnd` |
| A node with a fast clock, whose round trips its peers refuse to time, went on reporting an outdated mean. Healthy peers compared themselves with that, and stayed sick for good. | The tests of sickness had clocks that differ, but none that drifts. About one schedule in 170 met it. | A node that has timed no trip in its last window reports none. | `TestANodeThatCanTimeNoTripMakesNoPeerLookSlow` |
| If a table was created again with other key fields, a retry got `invalid`, which says that nothing was written, although the old table may have taken its first try. | The client refused it before any shard saw its id, and the documents excused that. | The retry goes to a shard, which has the digest of the old table's ids. It is `invalid` only if that does not hold it. | `TestHTTP`, "a retry to a table with another key" |
| Now and then a node took all of its `--memory`, up to 16 GiB, as it started. It reserves address space by one large allocation, and Go clears all of that if its first page has been used before. | It hit 4 starts of 120, and showed only as a benchmark's peak memory. | The allocation is not cleared: 0 starts of 120. | `TestAReservationTakesNoMemoryThoughItBeginsInUsedPages` |
| Pacing a flood of forged tokens more than doubled its node's CPU, since the session was paused for each refusal or two. | The tests counted refusals, and not pauses. | [Few, long pauses](../cluster/hostile-clients.md#forged-tokens-and-the-first-moment-of-large-pages) at the same rate. | `TestAFloodOfRefusalsKeepsItsRateWithFewPauses` |
| Large pages that began together each had every source load a large record for its size, and other lookups waited up to 35 ms. | The tests counted the bytes that sources sent, and not those that they loaded. | A source remembers the size. | Only `BenchmarkShop` shows the saving. `TestASourceKnowsALargeRecordsSizeOnlyUntilItIsWritten` holds that the size is never stale. |
| A client whose copy of the catalog still said "building", and that could not reach the catalog, answered `index_not_ready` after the index had answered others. | A test demanded it. | Unless the index's shard or the catalog confirms it, the answer is `unavailable`. | `TestWhileTheCatalogIsDown` |
| An idle log stored its commit index only with its next entry or summary. A gap before that, with a new term after it, cast doubt on its last entry. Two such logs could not mend each other, and waited for an operator. | It needs the damage and the new term within a second of that entry. `TestTwoDamagedNodesMendEachOther` failed once in a way that this explains; we could not make that happen again. | A replica stores it at its next tick, which narrows that second to about 70 ms. | `TestAGapCastsNoDoubtOnAnIdleLogsCommittedEntry` |

## Found by the simulation

The *witness* of the older rows is the rule that pledges replaced ([restart-rule](../recovery/restart-rule.md)), and its unit tests went with it.

Seeds are not given, because any change to the code changes what a seed does. Instead, several of these bugs can be put back
(`internal/lab/sim/testdata/planted`), and `./test.sh planted` shows that the simulation still finds them.

| What was wrong | How it showed | The fix | What holds it |
|---|---|---|---|
| After a move, the replicas that were left restarted without knowing that the removal was committed, and waited at the gate for the one that had deleted itself. | A shard never settled, in about 1 schedule of 100, before there were any records. | The gate does not wait for a replica that the catalog has dropped, but then asks all that it lists. | `TestSchedules` |
| A page that needed a second round resumed in a later state. A token's record that moved from ahead of the scan to behind it was in neither round. | P3, 1 in 3,000. | Entries that arrive in the part already read are checked too. | planted `token-lost-in-refill` |
| A replica at the gate kept a floor that a node had reported before it was lost for good, and `status` named nobody. | A shard never settled. | The answers of lost stores are dropped, and a node that is ahead and down is reported as awaited. | planted `target-outlives-its-replica` |
| A witness that had just been thawed answered a new run before it noticed its own pause, with what it had seen two runs ago. It vouched for a cold copy, and a committed command was lost. | A leader lacked a command, 1 in 2,000. | A witness speaks only of the run just before the one that it hears. | Witnesses have since given way to [crash vectors](../recovery/restart-rule.md#crash-vectors-and-a-marker): `TestAPeerThatWasCutOffLetsNoOldDiskIn` |
| A removed replica was deleted as soon as its leader had applied the removal. If that leader was then lost, the other two still counted four voters, and could never elect another. One lost machine stopped a shard for good. | A shard had no leader, 3 in 3,000. | The leader logs one more entry, and reports the removal only when that is committed. | planted `removal-not-sealed` |
| A shard made while one of three nodes was down got two replicas. Losing either stopped it for good. | A shard had no leader, 1 in 3,000. | The absent node is a founder too. | `TestTableMadeWithANodeDownStillHasThreeReplicas` |
| A node deleted a replica, crashed, and started from an older saved catalog, which made the replica again, empty. With one old disk besides, a former group of voters elected a second leader. | A leader lacked commands; two leaders in a term. 2 in 4,000. | A replica is deleted only once the catalog that drops it is on disk. | planted `removed-replica-returns` |
| A lost snapshot chunk was sent again only by a leader that already served. If its first commit needed that follower, it never did, and the lane's other snapshots starved too. | A shard stayed a replica short, 1 in 12,000. | Transfers are tended from the election on. | `TestSchedules` |
| A leader was frozen while one of its followers was moved and the other lost. It went on leading, since the first one's node was alive, and ignored the pre-votes of the new voter, which needed its vote. | A shard stayed a replica short, 1 in 12,000. | A pre-vote that shows a later term makes its receiver enter that term. | `TestSchedules` |
| After all restarted and the leader was lost, a learner had the longest log. It set the voters' floor, but could not campaign. | A shard had no leader, 1 in 12,000. | A learner reports no log at the gate. | `TestSchedules` |
| A node's old disk was from before it had a replica of the catalog. The catalog's gate waited for that replica, of which only the catalog could have told the node. | The catalog stayed down with every node up, 1 in 12,000. | A node whose catalog is too old to list a replica answers "nothing" for it. | `TestSchedules` |
| Lag was read from the monotonic clock alone, which stops while a machine is suspended. Leases already allowed for that. | P5, 1 in 12,000. | Lag too goes by whichever clock has run further. | `TestSchedules` |
| A replica of the catalog came back knowing only voters that had since been moved away and deleted. It waited for them, the new voters needed it, and only the catalog could have told it. | The catalog stayed down with enough nodes up, 2 in about 40,000. | While the catalog does not answer, agents ask each other for a newer copy. | `TestSchedules` |
| A witness whose machine had been suspended did not know of its pause, since its monotonic clock had stood still too. It vouched for an old disk, and a committed command was lost. | A leader lacked a command, 1 in 100,000. | A witness also compares its two clocks. | Witnesses have since given way to [crash vectors](../recovery/restart-rule.md#crash-vectors-and-a-marker): `TestAPeerThatWasCutOffLetsNoOldDiskIn` |
| A leader of the catalog was frozen while pledged, and its witness was moved away. It ignored the only voter that could tell it of a later term, and its own node went on asking it for the catalog, by which alone the pledge could lapse. | A node kept an old view, 1 in 8,000. | A replica enters a later term even on an ignored voter's word. | `TestSchedules`; the model allows it |
| A leader pledged after a reset, and its witness was lost before it could release it. The leader counted the voter that it ignored as alive, so it never stepped down, and `status` did not say whom to give up. | A shard stayed stuck, 1 in 20,000. | An ignored voter does not count as alive. | `TestSchedules` |
| An index leader that could fetch but not log won a new lease every few seconds. | In a long outage, closes were held up again and again. | A shard whose log stands still asks for no lease. | `TestAnIndexLeaderThatCanFetchButNotLogStopsWritesOnlyOnce` |
| A leader was lost just after it had removed a follower. Only that follower knew the removal to be committed, and it had the longest log. It could not campaign, and the others needed its vote. | A shard had no leader, 1 in 110,000. | A refused pre-vote names the last change of the group as committed. | `TestSchedules`, in a long run |

The next two appeared within 5,000 schedules once a schedule could lose one disk after another. Both lost acknowledged writes, though only one disk was lost at a time.

| What was wrong | How it showed | The fix | What holds it |
|---|---|---|---|
| A disk was older than the replacement of both its partners. Their names answered with other stores, so its gate waited for neither, and opened with no answer at all. It was still a voter, and elected a replica that was behind. | Replicas differed, 7 in 2,000 of the schedules that replace every disk in turn. | A store is gone only once the catalog says so, and then all the catalog's members must answer. | planted `lost-store-excused` |
| One partner had been replaced, and the other had been away and rebuilt elsewhere. The old disk and the absentee came back together, and revived their former group. | Two leaders in a term, or replicas that differed: 7 more of those 2,000. On real processes, acknowledged accounts were denied. | The same. Our first idea, to excuse a lost store only if it is the only one, mended just the row above. | `TestAnOldDiskAndAnAbsenteeReviveNoFormerGroup` |

Most of the earlier ones are about replicas that are added, moved or lost. `model/restart.pml` has fixed voters, and moves had only been
argued to be safe. The last seven of them appeared once the schedules were changed to lose disks during moves and restarts. They are too rare for
the short run in CI: those without a test of their own are held only by a long one.
| A probe marks a write's tries as retries, and a shard refuses a retry whose id is too old. If every other try was then refused too, the caller got that `invalid`, though it had never retried. Nothing had been written, but the write was valid. | It takes a failover, and an id as old as some that have expired. One schedule in 5,000 met it. | Once no try is in doubt the write goes on as a first try, and ends as `unavailable` if time runs out. | The fix went with its cause: a shard now refuses an old id in a first try too. `TestNoTryTakesEffectAfterItsResultHasExpired` |

## Found by the model of a move

| What was wrong | How it showed | The fix | What holds it |
|---|---|---|---|
| A voter that had not applied its own removal campaigned, and got a vote from a replica whose disk then went back. That replica's gate asked only the new group, so it missed the term, and helped the old leader to commit. The candidate then won without that entry. | Spin, in 27 steps. No schedule has shown it: the disk must be restored within one candidacy, between a removal and its seal. | The gate asks the voter that was last removed too, until the catalog has dropped it. | `model/moves.pml` only |

## Found by a hostile review

Someone who had not written the core read it against the design. Each finding was first shown by a failing test.

| What was wrong | What holds it |
|---|---|
| An ascending query lost rows (P5). A head that had reached its value's end forgot where that end was, so once the value grew past 128 rows the overflow was in neither the head nor the range left to the engine. The benchmarks only ask for the newest rows. | `index`: `TestAValueThatOutgrowsTheTopNCacheLosesNoRows`, `TestTheTopNCacheAgreesWithAPlainScan` |
| Heads outgrew their bound (4.4 MB against 256 KB in the test). It was checked only when a new value was queried, and not when known values grew. | `index/topn`: `TestTheCacheStaysWithinItsBoundAsValuesGrow` |
| A unique rebuild granted claims for values not yet scanned, so two records got one email (P2). It refused them only while its node's catalog said BUILDING: not once the rebuild had itself been replaced, nor on a node that had restarted with an older catalog. | `stories`: `TestAUniqueRebuildThatIsItselfReplacedGrantsNothing`, `TestAUniqueRebuildGrantsNothingOnANodeThatRestartedWithAnOldCatalog` |
| `verify --repair` deleted an extra entry from the engine and not from its head, so pages went on showing the row while `verify` found nothing (P4). | `stories`: `TestRepairsReachThePagesThatAreKeptInMemory` |
| Every position in a query's tokens became a waiter, in a sorted list. One token can name 100,000 for one shard. | `index`: `TestAQueryWaitsForEachSourceOnceHoweverManyPositionsItsTokensHave` |
| A page copied as many entries as its limit before it was cut to 2 MB: up to 400 MB, with a large included field. | `stories`: `TestAPageOfLargeRowsEndsAtItsSize` |
| A page of one row stepped over stale entries one round trip at a time, so the oldest row of a queue could time out while indexing was held back. | `stories`: `TestASmallPageGetsPastManyRowsThatHaveLeftInFewRounds` |

The stories were then tried against 29 faults planted by hand in `base` and `index`. Five went unnoticed at first: three because the
chunk overtook a change that was shown but not yet logged, so the race never took place. All 29 now fail a story.

A filter that few rows pass ran out of time at every try. That was left, and [mended later](bug-25-rare-filter.md).

A second review read the polling loop, and the reads that are confirmed in parallel. It found no way to a wrong answer, and these:

| What was wrong | What holds it |
|---|---|
| The loop takes a lane's turn itself if its turns have been short. One that then blocked, as in a stall of the engine, stopped the other lanes, the links and the node's beats, so the node would pass for dead. Now another goroutine takes the loop over within 100 ms. | `lane`: `TestALaneThatIsStuckInATurnHoldsUpNoOther` |
| Off Linux, a follower's answer to a confirm round was queued by the socket's goroutine, and nothing woke the loop to send it. On a quiet node each read would wait for the next tick. | `poller`: `TestEveryByteIsReadAndThenACycleEnds`, run on Linux with the portable file swapped in |

It also found a gap in the simulation. A caller that took a claim with no follower's answer (planted `unattested-read`) broke no client's history
in five minutes on four cores, since the very record has to change in that instant. Every read between shards is now held to the last change that its
shard had pushed, and the 55th schedule caught it.

A third review read the pledges, before any long run. These were found by argument alone, and no test shows them:

| What was wrong | The fix |
|---|---|
| A new run inherited one pledge. A lapsed one, still held by a removed witness, could hide the one in force. | It inherits all. |
| A replica that did not yet know of its promotion could pledge, and a learner reports no log. | Only a voter pledges. |
| An old offer could be taken up after its witness had gone, which left two sound replicas waiting for nothing. | No pledge goes to a witness that is down. |

## Found by `ledgerline chaos` and the races on real processes

| What was wrong | How it showed | The fix | What holds it |
|---|---|---|---|
| A node that was starting, or full, turned calls away before reading them, with `unavailable` or `overloaded`. To a retry that means that no try was written, though the first had been. The Go client hid this, and the simulation has no front door. | P1, in 4 of the first 5 runs with kills, through the clients that keep asking one node. | The door reads a refused write, and tells a retry `outcome_unknown`. | `TestANodeThatIsStartingDoesNotDenyAnEarlierTry` |
| The unique rebuild that was itself replaced (above). | P2: two accounts got one email, 67 ms after the catalog replaced the rebuild. Seed 202, with a change log of 2 KiB. | A script had found it minutes earlier. Reading its fix showed one more case: a rebuild that is covered, and replaced before it is ready, still granted claims while the first build might answer "not found". | `TestAUniqueRebuildThatIsReplacedJustBeforeItIsReadyGrantsNothing` |
| A witness that was cut off missed a whole run of a node, and then vouched for a copy of its disk from the stop before that run. The one peer that knew better had restarted. The design admitted this as a narrow window, and the simulation steered around it, but one partition was enough to open it. | P1: acknowledged writes were lost, in 1 of the 20 runs that were meant to be the last (seed 2108). | A witness to which a second node fell silent along with this one, or since, does not vouch. So if two replicas lose power together and only one returns, the shard now waits for the other, or for `give-up`. A first version counted broken connections too, and `TestAMajorityThatForgotDeniesNothing` hung on it. The window is narrower, not shut: it remains for a cut of one link, one that resets connections, and one that takes the two at different times. | Witnesses have since given way to [crash vectors](../recovery/restart-rule.md#crash-vectors-and-a-marker): `TestAPeerThatWasCutOffLetsNoOldDiskIn` |
| A client that had waited for an index, and not yet queried it, said `index_not_ready` once the catalog was down. Its copy of the catalog was from before. | `TestAMajorityThatForgotDeniesNothing`, on a busy machine. | Learning that an index is ready refreshes the copy. | That test, though only when the timing is right |
| The witness again. When the cut healed, it heard the node for a moment, presumably by beats that had been held back, and took the next silence for a new absence in which nobody else was lost. It vouched for an old disk, and an index shard lost 34 committed entries. No answer was wrong, since an index fetches again, but the replica that had them could never follow. | The cluster did not settle (seed 4107, `b750681`), nor after a restart. The saved logs differed below a commit index. | A return for under 0.7 s does not end an absence. This mends a heuristic, and does not shut the window. Nothing yet reports a replica whose committed log differs from its leader's. | Witnesses have since given way to [crash vectors](../recovery/restart-rule.md#crash-vectors-and-a-marker): `TestAPeerThatWasCutOffLetsNoOldDiskIn` |
| A token query that was not current ended as `unavailable`, on a very busy machine. The shard gave up only 100 ms before its caller, so its reason presumably came too late. | `TestRaces`, once. | The margin is a fifth of the timeout, up to 500 ms. | `TestRaces`, "indexing is held back" |
| Chunks of dropped builds were still sent, and each held one of its lane's three background slots until it timed out. | After several rebuilds in a row, all builds stood at 54% for minutes on an idle cluster. | A chunk whose build has gone is not begun. | `TestNoChunkIsSentForABuildThatTheCatalogHasDropped` |
| A lane ran one scan at a time, and held its place through each wait for an index shard that was down, and then rested. With 30 small shards to a lane, one pass took minutes. | A build was not done in 3 minutes (seed 6007, `39569ab`; three runs at `b750681` had ended so too). The cause was read from the code. | A scan's short last chunk gives up its place before it is sent. | Chaos with 300 shards |
| A base leader fell between delivering the end of its scan and logging it. The index became ready, so the scan was never taken up again, and that shard refused `index verify` and repairs for good. Queries were right. | The audit got `index_not_ready`, on 150 and on 900 processes, where a starved machine changes leaders often. | A ready build counts as scanned. | `TestAnIndexCanBeRepairedThoughASourceNeverLoggedTheEndOfItsScan` |
| A node remembered for its whole run that its disk had been old. The rule that then leaves a replaced voter to an operator also kept its pledges from lapsing, long after the repair. | Three shards waited for an emptied disk (seed 9112, `401eaaa`). The simulation then lost one disk in a schedule, so it could not have found this. | A pledge lapses whenever its witness's store is lost. | (a test that has since gone) |
| A node's old disk knew only stores that had all been replaced since. It had no replicas left, so nobody called it. | It never rejoined (seed 9523, `ed306ad`). | It asks the strangers that it meets for the catalog. | `TestADiskOlderThanAllOthersRejoins`; `TestSchedules` |

## Found by the second outside attack

| What was wrong | Why it was missed | The fix | What holds it |
|---|---|---|---|
| A login returned an old password as its index began to be rebuilt. A base shard did not wait out a unique build's source leases before it stopped marking. That was argued safe for a drop, which waits for fences first, but a rebuild does not. | The simulation held each removed entry to every lease, and a shard that no longer keeps a build removes none. | No build is exempt, which costs the drop of a unique index up to 2.5 s. | The removal of a build now counts as that of all its entries. Planted `unique-lease-not-waited-out`, seed 13. |
| Coalesced queries of a `check_on_read` index used the leader lease. | The rule was a flag on each request, and coalescing makes a new one. The simulation allowed the lease in any index. | The rule is in the term that all parts get their barriers from. | Planted `coalesced-under-lease`, seed 21. |

## Found by `test/outside` and the reproductions

| What was wrong | Why our tests missed it | The fix | What holds it |
|---|---|---|---|
| A transactional get showed records of two instants if one of its shards was split under it. | The model let a parent forget its latches. | [A fenced shard confirms no get](../testing/checks.md#transactions-and-the-new-data-path-from-outside). | `TestATransactionalGetBeginsAgainIfAShardIsSplitUnderIt` |
| A swap of unique values was a `duplicate` if a unique index began under it. | The model of transfers has no definitions. | [The home begins again](../features/large-transactions.md#swaps-beside-a-build). | `TestASwapIsNoDuplicateInAnIndexThatBeginsUnderIt` |
| The answer to a `NativeHello` was not empty, as the last release had promised. | Our clients decode it, and ignore what they do not know. | Only a hello that names a shard is told of lanes. | `TestOnlyAHelloThatNamesAShardIsToldOfLanes` |

## Found on 300 machines

| What was wrong | How it showed | The fix | What holds it |
|---|---|---|---|
| A leader that reached a follower, but not its callers, kept its shard out of service. | After a zone healed pair by pair, calls went on failing. No answer was wrong. | [Detours](../recovery/detours.md). | `TestEveryCallSucceedsWhileALinkIsCut`; planted `no-detour` and `detour-denies-write` |

## Found on real processes, by `test/durability`

| What was wrong | How it showed | The fix | What holds it |
|---|---|---|---|
| A witness forgot what it had heard only after a pause of 500 ms, but the others go on without it after 350. One that was frozen for about 480 ms vouched for a disk copied meanwhile (P1). | A hundred acknowledged writes were denied, in the first run. | Any pause longer than two beats is a break. | `TestAMajorityThatForgotDeniesNothing`, (a test that has since gone) |
| An index leader counted the time without a majority as backlog. | After an outage of half a second, a nearly idle cluster answered `overloaded`: 3 runs of 10, and 0 of 10 after the fix. | Time in which the log does not move is left out. | `TestWithOneNodeGoneTheOthersCanRestart` |
| Peers' frames counted towards the queue that justifies refusing clients, and any late change as an index's backlog. | Twenty clients got `overloaded` on two busy cores with the race detector. | Few waiting clients, or few changes, are never overload. | The whole package, on such a machine |
| When all nodes stopped together, each waited 5 s to hand over to the others. | A test of six restarts took 38 s, and now takes 3. | A node waits only while some other voter is up and staying. | Nothing: tests do not assert speed |

## A history that forks

**Mended since,** as [bug 3](bug-03-forks.md). An independent check found it on real processes. With three nodes: give c up, copy the disks of a and b, let c return and be filled, write, kill c, and set a and b back as after a reboot. Then start c and write again.
After one `kill -9` of b, 9 of 30 of the last writes were gone for good. Three tries of four gave wrong answers, one of them without the kill. The cluster had not healed after 145 s.

The first guess was that the restored catalog gives out c's replica ids again. But random ids did not help. The second, which was right, was that c keeps its old replicas because its copy of the catalog is later than the restored one,
and that Raft then grants such a stranger a vote because its log is later. If so, a voter must refuse a candidate whose group is not an extension of its own, and nodes must compare the catalog's history and not only its version.
The simulation missed it because it never restored a majority across a change of the catalog (`setAllBack`).
