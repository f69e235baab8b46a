# Bugs

One file for each bug: what was wrong, how we knew, and the fix. They are grouped here by subject. Those with numbers were
found in commit 9fffcf1, and are numbered worst first. [The known issues](../../docs/known-issues.md) say which are still open.
[How they were found](how-they-were-found.md) has tables of further bugs, by the kind of test that found each.

## Writes, conditions and tables

- [A change that an offline table had refused took effect once it was opened](bug-refused-change-of-an-offline-table.md)
- [An update sets one path twice](update-sets-one-path-twice.md)
- [gRPC refusal outgrows its trailers](grpc-refusal-outgrows-its-trailers.md)
- [A drop in doubt took the next table, after it had been made again](bug-drop-in-doubt-takes-the-next-table.md)
- [A dropped table answered a retry](bug-deposed-leader-repeats-a-result.md)
- [No index could be dropped while a shard of its table had no copy](bug-drop-beside-a-shard-with-no-copy.md)
- [A change that was made could be told as refused](bug-overload-denies-a-change.md)
- [On a slow network a refused write ended in doubt, with no fault](bug-refused-write-ends-in-doubt.md)
- [Three faults in a table that is made again (one is partly open)](bug-tables-that-are-made-again.md)
- [An absent field was not null in some tests](bug-absent-is-not-null.md)
- [A malformed condition let a guarded delete through](bug-malformed-condition.md)
- [Two writes with equal hashes ended two nodes](bug-colliding-writes.md)
- [A retry with a set in another order was invalid](bug-retry-with-a-set-in-another-order.md)
- [Conditions read a path in several ways](bug-conditions-read-a-path-in-two-ways.md)

## Transactions

- [Large transactions collapsed the cluster (partly open)](bug-large-transactions-collapse.md)
- [Transactions on busy records collapsed, or timed out in place of being refused](bug-transactions-on-busy-records-collapse.md)
- [Cut transaction says records were absent](cut-transaction-says-records-were-absent.md)
- [gRPC calls a committed transaction exhausted](grpc-calls-a-committed-transaction-exhausted.md)
- [Malformed retry of a transaction is never refused](malformed-retry-of-a-transaction-is-never-refused.md)
- [Refused transaction drops records without a mark](refused-transaction-drops-records-without-a-mark.md)
- [A give-up left half of each transaction, and named none](bug-half-a-transaction-unnamed.md)
- [Resharding an index made a valid transaction invalid](bug-shadow-counts-in-a-transaction.md)
- [A large transaction at a split stopped its keys for good](bug-split-stops-at-a-large-transaction.md)
- [One transaction of checks held a lane for two seconds](bug-costly-transaction-holds-its-lane.md)
- [Transactions collapse on full links (fixed since)](bug-transactions-collapse-on-full-links.md)
- [A list of partial transactions looked complete](bug-list-of-partial-transactions-looks-complete.md)
- [Large transactions collapsed full links](bug-transactions-on-full-links.md)
- [`partial-transactions` failed during a resharding](bug-partial-transactions-fails-during-a-resharding.md)
- [A taken value deadlocked a large transaction for seconds](bug-taken-value-deadlocks-a-large-transaction.md)
- [A feed and recent updates halved a transaction's limit](bug-recent-updates-halve-a-transactions-limit.md)

## Queries, scans and counts

- [Each segment of a scan passed over the whole index](bug-segments-pass-over-the-whole-index.md)
- [A crowd of counts collapsed the cluster, and it stayed down](bug-late-counts-scan-the-table.md)
- [A filtered exact scan of long lists held its lane](bug-long-lists-hold-a-lane.md)
- [Pages that waited for a locked record crowded out their table's others](bug-locked-record-closes-the-gate.md)
- [Abandoned totals of a spread value failed other totals](bug-abandoned-totals-pile-up.md)
- [A dead relay failed the pages of a hot value whose own shards all served](dead-relay-fails-a-healthy-value.md)
- [Two answers that an index's definition changed in silence](bug-sum-and-scan-leads.md)
- [One stalled base shard failed healthy pages, despite the extensions](bug-stalled-shard-fails-healthy-pages.md)
- [A reading that gave up passed for exact](bug-reading-that-gave-up-passes-for-exact.md)
- [An old floor stopped a page of 20 rows beside a stalled shard](bug-old-floor-stops-a-small-page.md)
- [A source could let its leases be extended before its log said so](bug-first-end-of-leases-before-its-rule.md)
- [Cursors expired although no row had crossed them](bug-cursors-that-expire-needlessly.md)
- [The Go client answered by its old copy of the catalog](bug-answers-by-an-old-copy-of-the-catalog.md)
- [The first scan of a table that was made again is invalid](first-scan-of-a-table-made-again-is-invalid.md)
- [25: A filter that few rows pass failed at every try](bug-25-rare-filter.md)
- [26: A sparse table could not be scanned or exported from afar](bug-26-distant-export.md)
- [27: A spread value with large rows refused its pages](bug-27-spread-value-with-large-rows.md)
- [Pages that were joined passed for one](bug-joined-pages.md)
- [A page could again run out of time at the same place, try after try](bug-page-of-too-many-rounds.md)
- [A few large records cut a filtered page short](bug-short-page-beside-large-records.md)
- [A query by HTTP of an index that was being built stopped a node with costly checks](bug-query-of-a-build-on-a-loop.md)
- [`after` hid the row of a unique index](bug-after-hides-a-unique-row.md)
- [A count missed a record, or had it twice](bug-count-misses-a-moving-row.md)
- [A value that was never shared was listed](bug-duplicate-never-shared.md)
- [One large row made a page overloaded for good](bug-large-row-overloads-a-page.md)
- [A record was listed as its own duplicate](bug-own-duplicate.md)
- [One page lacked an order that always matched](bug-page-lacks-a-moving-row.md)
- [The projection of a list's item was empty](bug-projection-of-a-list-item.md)
- [A scan's cursor outlived its index](bug-scan-cursor-outlives-its-index.md)
- [A scan of many shards was overloaded for good](bug-scan-of-many-shards-overloaded.md)
- [One reply lacked a record that changed its indexed value](bug-reply-lacks-a-row-that-changes-its-value.md)
- [A scan of an index over a list lacked a record that changed another field](bug-scan-of-a-list-index-lacks-a-moving-record.md)
- [A scan of a unique index lacked a record that changed its value](bug-scan-of-a-unique-index-lacks-a-moving-record.md)
- [A scan's count from a place missed or repeated moving rows](bug-count-after-a-place-adds-up-pages.md)
- [A list of duplicates could have a holder twice](bug-duplicate-lists-a-holder-twice.md)
- [A list of duplicates lacked or repeated a key](bug-page-of-duplicates-parts-a-value.md)
- [A filter judged an old spelling](bug-filter-judges-an-old-spelling.md)
- [A slow reading of an index was made twice, and never answered](bug-slow-reading-is-made-twice.md)
- [Duplicates were never listed between distant nodes](bug-duplicates-between-distant-nodes.md)
- [A walk missed a row that had moved, even with the token of that write](bug-walk-misses-a-row-with-its-token.md)
- [The count of a spread value had reopened orders twice](bug-count-doubles-a-reopened-order.md)
- [Long index keys outran what a scan could look back on](bug-long-keys-outrun-a-scan.md)

## Indexes and their builds

- [A typed index became ready without some older records](bug-typed-index-is-ready-with-gaps.md)
- [A build under writes hid a busy value's older rows](bug-build-under-writes-hides-older-rows.md)
- [Bug 30: the same index was refused as another](bug-30-same-index.md)
- [Bug 55: large entries outran a healthy index](bug-55-large-entries.md)
- [Bug 56: a stuck build starved other tables' builds](bug-56-stuck-build.md)
- [Bug 58: a few slow seconds earned a rest of ten minutes](bug-58-rests-that-were-cut-short.md)
- [Three wrong logins after a hand-over were not reproduced](wrong-logins-after-a-hand-over.md)
- [Many builds of large entries killed a node](bug-builds-of-large-entries.md)
- [A burst of large entries outruns a healthy index (partly open)](bug-burst-of-large-entries.md)
- [A deposed leader called a good token's write lost](bug-deposed-leader-refuses-a-token.md)
- [An index node that had lost its leases never recovered](bug-index-node-without-leases.md)
- [A write waited for the leases of two leaders](bug-two-leaders-leases.md)
- [Two spellings of one email made two accounts](bug-two-spellings-of-one-email.md)
- [Large entries outran an index that was being built](bug-large-entries-into-a-paused-build.md)
- [Each new leader hid an idle shard's last close again](bug-last-close-hidden-again.md)
- [A hand-over passed for a restore, and an index was rebuilt](bug-hand-over-rebuilds-an-index.md)
- [A rest that was shown as lag](bug-a-rest-shown-as-lag.md)
- [A hand-over that was shown as unknown lag](bug-a-hand-over-shown-as-unknown-lag.md), and an import that gave up while it made progress
- [An index's spreads vanished from its status during a hand-over](bug-spreads-vanish-at-a-hand-over.md)
- [A failed sign-up kept its email on a quiet shard](bug-failed-sign-up-keeps-its-email.md)
- [An index on a list's item was ready and empty](bug-index-on-a-list-item.md)
- [A table was reported as created beside its failed index](bug-table-created-with-a-failed-index.md)
- [Small updates put a unique list index far behind](bug-unique-list-index-lags.md)
- [Overlapping unique lists deadlocked](bug-unique-lists-deadlock.md)
- [A write after a build began was taken, and failed it](bug-write-fails-a-begun-build.md)
- [`index verify` denied that a local index exists](bug-verify-denies-a-local-index.md)
- [A cancelled shadow's new leader held up a sign-up](bug-cancelled-shadow-holds-a-claim.md)
- [Permits for early grants stalled a unique index](bug-permits-stall-a-unique-index.md)
- [One duplicate after a restore stopped all logins and sign-ups](bug-one-duplicate-stops-all-logins.md)
- [A replica that had missed a whole build stopped all sign-ups](bug-replica-that-missed-a-build.md)
- [A shared unique value went unnoticed, and logged in one of its owners](bug-busy-duplicate.md)
- [Writes were told that a dropped index was being rebuilt](bug-dropped-index-is-being-rebuilt.md)
- [A sign-up was refused just after its unique index had been rebuilt](bug-sign-up-refused-after-a-rebuild-was-ready.md)
- [A page's lag can be unknown (open)](bug-lag-can-be-unknown.md)

## Splits and merges

- [A former shadow granted every claim](bug-former-shadow-grants-all.md)
- [A node panicked when a fence overtook a shard's first era](bug-era-behind-a-fence-panics.md)
- [Two accounts got one email after a rollback across a split](bug-child-keeps-a-value-that-its-parent-lost.md)
- [A merge never ended once a transaction's records had grown](bug-merge-stops-at-grown-records.md)
- [The retry of a transaction never ended after a merge](bug-retry-never-ends-after-a-merge.md)
- [A split never ended if its child was slower than the writes](bug-split-outrun-by-its-parent.md)
- [A restore across a split refuses the tokens of kept writes (open)](bug-restore-across-a-split-refuses-kept-tokens.md)
- [A split held writes while it copied a trail](bug-trail-is-copied-behind-the-fence.md)

## Change feeds and streams

- [After a merge, a stream skipped records that the table still kept](bug-stream-skips-a-record-after-a-merge.md)
- [A slow Go watch never got a change, and was told that it had them all](bug-slow-watch-gets-no-change.md)
- [A new stream skipped its first writes beside a fast clock](bug-new-stream-skips-its-first-writes.md)
- [After a merge, the feed gave one shard's transaction in two pages](bug-feed-parts-a-transaction-after-a-merge.md)
- [Two callers both enable a stream](two-callers-both-enable-a-stream.md)
- [The cursor of a feed that was off was `invalid`](bug-cursor-of-a-feed-that-is-off.md)
- [A cursor overrode the segment that was asked for](bug-cursor-of-another-segment.md)
- [A cursor of many positions exhausted a node's memory](bug-cursor-of-many-positions.md)
- [A feed never got past a large transaction](bug-feed-stops-at-a-large-transaction.md)
- [An interrupted `watch --exit` reported success](bug-interrupted-watch-succeeds.md)
- [A merge expired the cursor of a quiet segment](bug-merge-expires-a-quiet-cursor.md)
- [A merge revived an expired cursor](bug-merge-revives-a-cursor.md)
- [Raising one bound of a feed cut the other](bug-one-bound-of-a-feed-cuts-the-other.md)
- [A quiet stream refused its last sequence number](bug-quiet-stream-refuses-its-last-number.md)
- [A trim refused readers who had lost nothing](bug-trim-refuses-a-fresh-reader.md)
- [The same settings of a feed were refused as different](bug-same-feed-settings-refused.md)
- [A feed's snapshot missed a record after a give-up](bug-snapshot-misses-a-record.md)
- [A stream took the sequence number of a lost change](bug-stream-number-of-a-lost-change.md)
- [A restored table took its predecessor's sequence numbers](bug-stream-of-a-restored-table.md)
- [A stream stopped for good at a large item](bug-stream-stops-at-a-large-item.md)
- [A stream stopped for good at a transaction](bug-stream-stops-at-a-transaction.md)
- [`watch` saved its cursor before its output was on disk](bug-watch-cursor-before-its-file.md)
- [`watch` saved a cursor beyond what was still in its pipe](bug-watch-cursor-passes-its-pipe.md)
- [A watch waited for good once its cluster was replaced](bug-watch-waits-for-a-replaced-cluster.md)
- [A merge of shards with many elections expired good cursors](bug-merge-forgets-timelines.md)
- [A watch hardly advanced on a slow link](bug-watch-never-catches-up-on-a-slow-link.md)
- [A late `UpdateTable` enabled a stream again](bug-late-try-enables-a-stream.md)
- [A feed by gRPC stops at a transaction of over 4 MiB](bug-grpc-feed-at-a-large-transaction.md)
- [Puts that changed nothing expired a fresh iterator](bug-unchanged-puts-expire-an-iterator.md)
- [Any reader could set or push out a consumer's lag](bug-reader-hides-anothers-lag.md)
- [A stream's iterator that had missed nothing was refused after a failover or a split](bug-iterator-refused-after-unchanged-writes-and-a-failover.md)
- [An undecided transaction held up the changes before it](bug-undecided-transaction-holds-earlier-changes.md)

## Backups and their restores

- [A standby fell behind an overloaded cluster, since cuts were refused with the writes](bug-cuts-are-refused-with-the-writes.md)
- [An index that had missed a demotion answered a login without its lag](bug-cut-off-index-misses-a-demotion.md)
- [An older manifest that was put back passed for the latest](bug-older-manifest-passes.md)
- [Undoing a trial revoked the standby's own keys, and two dead ends of a demotion](bug-three-dead-ends-of-a-switch.md)
- [An earlier backup passed at a reused place, and namesakes overwrote each other's notes](bug-earlier-backup-at-a-reused-place.md)
- [A switch of other regions during a trial revoked the standby's own keys](bug-switch-during-a-trial.md)
- [Undoing a trial dropped the standby's own tables, and two more gaps of a switch](bug-trial-drops-own-tables.md)
- [After an unplanned promotion the old side understated its lag](bug-old-side-understates-its-lag.md)
- [A manifest that was put back during a standby's restore revived revoked keys](bug-older-manifest-revives-keys.md)
- [`restore --at` lacked writes if a small jump was set right during a pause](bug-jump-set-right-during-a-pause.md)
- [A retry counted twice after a promotion, beside one fast clock](bug-retry-from-a-fast-clock-after-a-promotion.md)
- [Six holes in the fixes of the switch-over](holes-in-the-fixes-of-the-switch-over.md)
- [A standby on old disks understated its lag](standby-on-old-disks-understates-its-lag.md)
- [A standby denied the tables and indexes that it was restoring again](standby-denies-what-it-restores-again.md)
- [A restore to a true moment lacked writes after fast clocks](restore-at-a-true-moment-lacks-writes.md)
- [`restore --at` lacked writes after clocks that crept, or that began fast](bug-clocks-that-creep-or-began-fast.md)
- [`--replace` put an old backup over the primary](replace-puts-an-old-backup-over-the-primary.md)
- [A promoted standby refused to go on with `import --changes`](promoted-standby-refuses-to-go-on-moving-in.md)
- [A promoted standby refused all of DynamoDB's transactions](promoted-standby-refuses-new-transactions.md)
- [A late first try in DynamoDB's protocol counted twice after a promotion](late-dynamodb-try-counts-twice-after-a-promotion.md)
- [A standby's interrupted restore never ended](interrupted-restore-of-a-standby-never-ends.md)
- [Each era of the catalog deleted tokens, progress and retired names](era-deletes-rows-that-no-view-has.md)
- [The console and an alert misjudged a standby](console-and-alert-misjudge-a-standby.md)
- [A switch that was called off left its backup claiming every write](called-off-switch-claims-every-write.md)
- [A restore could exhaust its nodes, or wait for one for good](bug-restore-exhausts-or-hangs-on-a-node.md)
- [Both regions gave out one email](both-regions-give-out-one-email.md)
- [Many API keys stopped a standby, and a rate that was set there lapsed](api-keys-stop-a-standby.md)
- [Restore fails over ten megabits](restore-fails-over-ten-megabits.md)
- [A set-back during its copy left records out of a backup](bug-backup-misses-records-after-a-set-back.md)
- [A single backup ended a follower's holds, and a follower missed a lost file](bug-backups-beside-each-other.md)
- [A restore of two dropped tables lacked the last writes of the second](bug-restore-of-two-dropped-tables.md)
- [A manifest that arrived after a conflict named deleted files](bug-late-manifest-after-a-conflict.md)
- [A backup did not fit a cluster like its own](bug-backup-does-not-fit-its-cluster.md)
- [A restore did not say that a stopped follower had writes left to fetch](bug-no-warning-of-a-followers-writes.md)
- [A backup with an emptied file said that it was complete](bug-short-file-passes-for-stored.md)
- [A dropped table was let go though its copy lacked a file](bug-dropped-table-released-unchecked.md)
- [A restored table lacked settings, in silence](bug-settings-lost-by-a-restore.md)
- [A table of five replicas could not be restored into zones of 3, 1 and 1 nodes](bug-restore-into-uneven-zones.md)
- [A set-back in a restore's last step made an empty table serve](bug-set-back-in-a-restores-last-step.md)
- [Backup grows in memory while its folder is full](bug-backup-grows-in-memory-while-its-folder-is-full.md)
- [Backup with the wrong key is complete and deletes itself](bug-backup-with-the-wrong-key-is-complete-and-deletes-itself.md)
- [Cut keeps an expiry and an index that had ended](bug-cut-keeps-an-expiry-and-an-index-that-had-ended.md)
- [Failed prune fills the folder and stops the backup](bug-failed-prune-fills-the-folder-and-stops-the-backup.md)
- [Followed backup lacks the last writes of a dropped table](bug-followed-backup-lacks-the-last-writes-of-a-dropped-table.md)
- [One dead shard keeps every backup hold](bug-one-dead-shard-keeps-every-backup-hold.md)
- [Prune beside a remount ruins the whole backup](bug-prune-beside-a-remount-ruins-the-whole-backup.md)
- [Remounted folder ruins a running backup](bug-remounted-folder-ruins-a-running-backup.md)
- [Restore between cuts expires live records](bug-restore-between-cuts-expires-live-records.md)
- [Restore between cuts lacks a unique index](bug-restore-between-cuts-lacks-a-unique-index.md)
- [Restore cannot bring back expired records](bug-restore-cannot-bring-back-expired-records.md)
- [Restore goes on with another table's records](bug-restore-goes-on-with-another-tables-records.md)
- [Restore never ends if downloads break off](bug-restore-never-ends-if-downloads-break-off.md)
- [Restore silently leaves out a short lived table](bug-restore-silently-leaves-out-a-short-lived-table.md)
- [Restore takes the old moment of an unrelated restore](bug-restore-takes-the-old-moment-of-an-unrelated-restore.md)
- [Restore through a give up serves a part of the table](bug-restore-through-a-give-up-serves-a-part-of-the-table.md)
- [Restore undoes a change of expiry](bug-restore-undoes-a-change-of-expiry.md)
- [Second restore accepts tokens of undone writes](bug-second-restore-accepts-tokens-of-undone-writes.md)
- [Stalled listing ends pruning for good](bug-stalled-listing-ends-pruning-for-good.md)
- [Stopped backup loses its place before keep ends](bug-stopped-backup-loses-its-place-before-keep-ends.md)
- [Verify beside a prune calls a whole backup damaged](bug-verify-beside-a-prune-calls-a-whole-backup-damaged.md)

## Importing and exporting

- [A table that had served took loads again](bug-opened-table-takes-loads-again.md)
- [An offline table passed for a restored one](bug-offline-table-passes-for-a-restored-one.md)
- [A resumed import left lines out, or gave a value to the later line](bug-import-resumed-late.md)
- [`import --changes` lost changes and values](bug-import-of-changes-lost-some.md)
- [An export of a standby had half a transaction](bug-export-of-a-standby.md)
- [Three more dumps were misread in silence](bug-dumps-with-two-readings.md)
- [Export fails over ten megabits](export-fails-over-ten-megabits.md)
- [Bug 19: `import` exited 0 after skipping lines](bug-19-import-skips-lines.md)
- [Bug 20: a resumed `import` undid later writes](bug-20-resumed-import-undoes-writes.md)
- [Bug 21: a failed export emptied the last backup](bug-21-failed-export-empties-backup.md)
- [`export` wrote its summary over its first record](bug-export-overwrites-its-first-record.md)
- [`import` went on into the next table of the name](bug-import-goes-on-into-another-table.md)
- [A wrong clock and a failover made `import` leave lines out](bug-import-with-a-fast-clock-and-a-failover.md)
- [`import` wrote a nested object over the record that had its key](bug-import-of-indented-json.md)
- [An old client's export repeated rows after a merge](bug-old-export-after-a-merge.md)
- [`import` chose one of two readings](bug-quotes-swallow-rows.md)
- [`import` put a fragment of a malformed file over a record](bug-import-puts-a-fragment.md)
- [`import`, run again, undid or skipped writes](bug-import-again-undoes-writes.md)
- [An export had one unique value twice, and half a transaction](bug-export-of-several-instants.md)
- [A quote still swallowed rows that end in a separator](bug-quotes-beside-spare-separators.md)
- [`import` dropped spaces from CSV](bug-csv-drops-spaces.md)
- [A finished import ran again after one with other options](bug-import-repeated-after-other-options.md)
- [An import failed over 5 Mbit/s](bug-import-fails-over-five-megabits.md)
- [`import --if-absent` skipped lines whose records were lost](bug-skipped-lines-leave-no-witness.md)
- [An import's retries and single writes went round its window](bug-retries-go-round-the-window.md)
- [`import` gave an email to a line that came too early, and put lines twice after a new index](bug-import-forgets-its-runs.md)
- [`import` took the end of a file that was being copied again for the end of its input](bug-import-of-a-changing-file.md)
- [One odd line let a quote swallow 500 rows, and CR CR LF left a CR in each email](bug-csv-odd-lines-and-line-ends.md)
- [Dumps of PostgreSQL and MySQL were misread](bug-dumps-were-misread.md)

## The clients and the commands

- [The Go client never found the leader beside a cut-off node](client-never-finds-the-leader-beside-a-cut-off-node.md)
- [A node whose log nobody read ignored SIGTERM](bug-unread-log-holds-up-a-node.md)
- [The TypeScript client failed calls beside sound nodes](bug-typescript-connections.md)
- [The TypeScript client sent something else than it was given](bug-typescript-arguments.md)
- [`ledgerline scan` did not show the lag](bug-scan-command-hides-the-lag.md)
- [`roll` took a majority down, and said "Done"](bug-roll-goes-on-before-a-restart.md)
- [The shipped unit had an older systemd kill the node](bug-old-systemd-kills-the-node.md)
- [Three calls that cannot be served yet gave a false answer](bug-false-reasons-before-a-table-serves.md)
- [`watch --exec` passed pages whose reader had failed](bug-exec-passed-failures-in-substitutions.md)
- [Python's and TypeScript's clients gave up too soon, or waited for good](bug-clients-gave-up-or-stayed.md)
- [A request is read while a probe sends it](request-is-read-while-a-probe-sends-it.md)
- [A client reads revocations only at its start](client-reads-revocations-only-at-its-start.md)
- [A session outgrows its queries by dropped tables](session-outgrows-its-queries-by-dropped-tables.md)
- [An embedded time sorts by its zone](embedded-time-sorts-by-its-zone.md)
- [Adding a field to a change spoils the next](adding-a-field-to-a-change-spoils-the-next.md)
- [Adding a field to a failed record spoils the others](adding-a-field-to-a-failed-record-spoils-the-others.md)
- [Empty Python set takes no member](empty-python-set-takes-no-member.md)
- [Go client hangs up on a slow reply](go-client-hangs-up-on-a-slow-reply.md)
- [Go put under a row's version revives a deleted record](go-put-under-a-rows-version-revives-a-deleted-record.md)
- [Python async call swallows its cancellation](python-async-call-swallows-its-cancellation.md)
- [Python async calls outlast their timeout](python-async-calls-outlast-their-timeout.md)
- [Python batches stay with a cut off node](python-batches-stay-with-a-cut-off-node.md)
- [Python get_all denies records at an old node](python-get-all-denies-records-at-an-old-node.md)
- [Python timeout is wrong on a slow link](python-timeout-is-wrong-on-a-slow-link.md)
- [Python transactions do not keep to their cluster](python-transactions-do-not-keep-to-their-cluster.md)
- [Python wait takes an unconfirmed table for resharded](python-wait-takes-an-unconfirmed-table-for-resharded.md)
- [Python write_all loses old records](python-write-all-loses-old-records.md)
- [Python write loses its condition when sent again](python-write-loses-its-condition-when-sent-again.md)
- [Struct with a JSON method cannot be read back](struct-with-a-json-method-cannot-be-read-back.md)
- [Struct with an unset JSON number cannot be put](struct-with-an-unset-json-number-cannot-be-put.md)
- [Bug 22: a Go session's page missed the session's own record](bug-22-session-drops-old-tokens.md)
- [Bug 23: Python raised `Invalid` for a write that it had made](bug-23-python-denies-its-write.md)
- [Bug 29: one stored zero made Python's scans raise](bug-29-python-long-exponent.md)
- [A session's token outgrew its cookie](bug-token-outgrows-a-cookie.md)
- [Six small faults at the edges: values, options and request ids](bug-values-that-clients-changed.md)
- [An overlapping request set the example shop's cookie back](bug-replies-set-a-cookie-back.md)
- [A call to a new table gave up after 1.5 s, whatever its timeout](bug-call-gives-up-on-the-catalog.md)
- [A client that reached no replica of a shard was not served](bug-client-reaches-no-replica.md)
- [A client's `Status` stayed with a node that was cut off](bug-client-stays-with-a-cut-off-node.md)
- [A Go client's view outlived a restore](bug-client-view-after-a-restore.md)
- [Go structs read `ID` in place of `id`](bug-go-structs-ignore-case.md)
- [Python put an API key into its exception](bug-python-shows-api-key.md)
- [A forbidden write was `outcome_unknown` beside a slow follower](bug-refusal-beside-a-probe.md)
- [A client kept to a bypass whose leader had left the cluster](bug-bypass-to-a-node-that-is-gone.md)
- [A client stalled calls for 400 ms after a partition](bug-swallowed-connection.md)
- [A comparison in --where made an empty unique index](bug-where-with-a-comparison.md)
- [An UnmarshalJSON method could no longer read `$bytes` itself](bug-method-that-reads-bytes-itself.md)
- [A transaction was written to while a probe sent it](bug-transaction-changes-while-it-is-sent.md)
- [Commands ignored a signal while their pipe was stalled](bug-signal-beside-a-stalled-pipe.md)
- [Python's `watch` never advanced on a slow link](bug-python-watch-on-a-slow-link.md)
- [Python took a record for bytes](bug-python-takes-a-record-for-bytes.md)
- [`scan` of an index lacked or repeated a moving record](bug-scan-command-joins-an-indexs-pages.md)
- [One table's label stopped Python's changes to all tables](bug-label-stops-pythons-changes.md)
- [`query` found nothing though a record always matched](bug-query-command-passes-over-pages.md)
- [Two lists of names were taken apart wrongly](bug-names-taken-apart-wrongly.md)

## DynamoDB's protocol

- [A restarted node's wrong clock swallowed a token, or denied a write that was made](bug-one-clock-swallows-a-token.md)
- [The catalog dated promotions and drops by one wrong clock](bug-catalog-dates-by-one-clock.md)
- [A DynamoDB write that had been made got a 400 if its key was revoked before the retry](bug-revoked-retry-denies-a-write.md)
- [A Query's open range ran on into other kinds of value](bug-open-range-crosses-kinds.md)
- [A token's holder failed every transaction of a table with short keys](bug-token-holder-breaks-short-keys.md)
- [A ClientRequestToken that was used again after ten minutes wrote nothing](bug-token-used-again-is-swallowed.md)
- [A parallel Scan never passes a large partition](parallel-scan-never-passes-a-large-partition.md)
- [NextToken depends on the order of a map](next-token-depends-on-the-order-of-a-map.md)
- [A LastEvaluatedKey is refused as a start](last-evaluated-key-is-refused-as-a-start.md)
- [A DynamoDB update turns a map into a set](dynamodb-update-turns-a-map-into-a-set.md)
- [Batch get of large items is throttled for good](batch-get-of-large-items-is-throttled-for-good.md)
- [Batch of statements fails whole after writing](batch-of-statements-fails-whole-after-writing.md)
- [A DynamoDB retry is made again in the next table](dynamodb-retry-is-made-again-in-the-next-table.md)
- [A DynamoDB retry is refused by a new index](dynamodb-retry-is-refused-by-a-new-index.md)
- [Late DeleteTable takes the next table](late-delete-table-takes-the-next-table.md)
- [Late put lands in the next table](late-put-lands-in-the-next-table.md)
- [Table is active before its first indexes](table-is-active-before-its-first-indexes.md)
- [A filter on a global index listed closed orders](bug-dynamodb-filter-on-stale-fields.md)
- [One reply to Query lacked or repeated an item](bug-dynamodb-reply-joins-pages.md)
- [SELECT and Scan ignored a token](bug-scan-ignores-a-token.md)
- [A DynamoDB index took a name with a dot for a path](bug-dotted-name-matches-a-nested-attribute.md)
- [A `SELECT` of several values skipped an item, or never ended](bug-select-skips-another-spelling.md)
- [A retried invalid batch was refused after its other writes were made](bug-retried-invalid-batch-is-half-made.md)
- [A failed `BatchWriteItem` had made its other writes](bug-failed-batch-has-made-its-other-writes.md)
- [`ItemCount` was always 0](bug-item-count-is-always-0.md)
- [`UpdateTable` was left half made when its caller hung up](bug-update-table-is-left-half-made.md)
- [Our own drop ignored deletion protection](bug-native-drop-ignores-deletion-protection.md)
- [A long filter and one large item failed a whole `Scan`](bug-long-filter-fails-a-scan.md)
- [DynamoDB's conditions took an absent attribute for null](bug-dynamodb-takes-absent-for-null.md)
- [A load balancer's copy of `DeleteItem` took a later item](bug-resent-delete-takes-a-later-item.md)
- [An index on a list's item was taken for a table of DynamoDB's protocol](bug-list-item-index-on-a-dynamodb-table.md)
- [A `SELECT` gave one unique value two owners](bug-select-shows-two-owners.md)
- [A failed condition lacked its item at a split or a failover](bug-failed-condition-lacks-its-item.md)
- [A cancelled DynamoDB transaction was made by its copy](bug-cancelled-transaction-is-made.md)
- [A key that only read a table used up its writers' tokens](bug-reader-uses-up-a-token.md)
- [`CreateTable` was made twice across the rise of the format](bug-create-table-twice-across-the-rise.md)

## Clocks, expiry and request ids

- [Clocks that gained a little at a time expired live records](bug-clocks-that-gain.md)
- [Bug 28: a fast clock failed the commands, and all changes of the catalog](bug-28-callers-wrong-clock.md)
- [Bug 38: one fast clock stopped writes later, or ruined a table's name](bug-38-one-fast-clock.md)
- [Bug 39: setting fast clocks right stopped all writes](bug-39-clocks-set-right.md)
- [Bug 40: one change under fast clocks froze the catalog later](bug-40-fast-clock-freezes-the-catalog.md)
- [A fast clock's first write ended in doubt if it met a failover](bug-first-write-by-a-fast-clock.md)
- [Late heartbeats set the cluster's time back](bug-late-heartbeats-set-time-back.md)
- [Slow nodes refused the ids that a right caller draws itself](bug-slow-nodes-refuse-own-ids.md)
- [One jump of the clock at the catalog's leader expired live records](bug-clock-jump-at-the-catalog.md)
- [One fast clock at a start made restores lack writes](bug-fast-clock-at-a-start.md)
- [A mended clock still voted, and live records expired](bug-mended-clock-still-votes.md)
- [One undecided record stopped its shard's expiry](bug-undecided-record-stops-expiry.md)
- [Two clocks that were wrong in turn made a majority](bug-clocks-wrong-in-turn.md)
- [Results never expired while leaders changed more than once a minute](bug-results-never-expire-under-short-terms.md)
- [Right ids were refused after a restart, if half of the clocks were slow](bug-peers-vote-has-no-dispute.md)
- [Clocks that jumped ahead expired live records](bug-clocks-that-jump-ahead.md)
- [A pause that stopped a leader's clocks gave stale logins](paused-clocks.md)
- [Logins waited 4 s beside a stalled base shard and a dead follower](bug-logins-wait-for-a-dead-third.md)
- [A login that raced a change of its email waited 4 s after a follower's death](bug-login-that-races-a-change-waits.md)

## Reboots, power cuts and planned stops

- [A node waited for compactions as it stopped, and again as it started](bug-stop-waits-for-compactions.md)
- [A power cut in a slow sync made a sound disk a copy](bug-slow-sync-made-a-copy.md)
- [The guard against resumed snapshots stopped sound majorities](bug-challenges-waited-for-the-dead.md)
- [Bug 31: two reboots in turn beside a dead node stopped shards](bug-31-reboots-in-turn.md)
- [Bug 32: a node that had just started promoted a dead voter](bug-32-dead-voter-promoted.md)
- [Bug 33: shards that were made beside a dead node waited for it](bug-33-shards-made-beside-a-dead-node.md)
- [Bug 37: a node was ready before it had caught up](bug-37-ready-before-caught-up.md)
- [A second power cut could stop the catalog for good](bug-bound-node-misses-the-next-canvass.md)
- [Status did not name the node that a kept target waited for](bug-kept-target-names-nobody.md)
- [A node that restarted itself lost a signal to stop](bug-lost-signal-to-stop.md)
- [A restart ended a node's binding to the canvass](bug-restart-ends-a-binding.md)
- [The first writes after a restore could be abandoned](bug-restart-logged-late.md)
- [A stalled shard gave no testimony soon after a change of its table](bug-testimony-after-a-new-definition.md)
- [One dark machine stopped all sign-ups, in three ways](bug-dark-machine-stops-all-sign-ups.md)
- [A new shard counted on a node that had long been dead](bug-new-shard-counts-on-a-dead-node.md)
- [The stop probe allowed stops that cost every shard its majority](bug-stop-probe-takes-unknown-for-safe.md)
- [A partner's restart forgot a planned stop](bug-restart-forgets-a-planned-stop.md)
- [A planned stop can make a connected majority wait](bug-waits-of-a-planned-stop.md)
- [A claim waited 30 s for a witness that had come back empty](bug-claim-waits-for-an-emptied-witness.md)
- [Sign-ups waited for a stalled shard whose change log lacked their values](bug-trimmed-changes-stop-sign-ups.md)
- [Updates before a power cut stop all sign-ups](bug-updates-before-a-power-cut-stop-sign-ups.md)
- [A deposit outlived a claim that had timed out](bug-deposit-outlives-its-claim.md)
- [Commands went ahead of a restart when a hand-over failed](bug-commands-ahead-of-a-restart.md)
- [SIGHUP ended a node without a word](bug-hang-up.md)

## Old disks, restores of directories, and forks

- [Base shards took the tokens of shards that a restore had lost](bug-tokens-of-lost-shards.md)
- [A resumed snapshot from before a reboot undid confirmed writes](bug-snapshot-from-before-a-reboot.md)
- [Bug 2: one old disk lost writes just after a removal](bug-02-old-disk-after-a-removal.md)
- [Bug 3: history forked after restores and give-ups](bug-03-forks.md)
- [Bug 4: a restore switched a unique index off](bug-04-unique-rebuild-fails.md)
- [Bug 5: after a restore a token passed for another write](bug-05-tokens-after-a-restore.md)
- [Bug 7: a claim or a mark of a lost term was never ended](bug-07-intents-of-a-lost-term.md)
- [Bug 9: an old disk revived a revoked key](bug-09-old-disk-revives-a-key.md)
- [Bug 61: an index contradicted a table that was restored without it](bug-61-index-contradicts-restored-table.md)
- [An empty volume ended the wait for a former holder](bug-unmounted-former-holder.md)
- [An empty list from an old copy of the catalog passed for fact](bug-empty-list-from-an-old-copy.md)
- [The token of a lost table passed at an earlier one of its name](bug-token-of-a-lost-table.md)
- [After a restore, a login with a lost write's token was answered from before that write](bug-login-with-a-lost-token.md)
- [Voters that had been deleted kept a restored shard without a leader](bug-deleted-voters-are-awaited.md)
- [A catalog that had been given up and dropped began an era (a remainder is open)](bug-dropped-catalog-begins-an-era.md)
- [An empty replica refused its leader for good](bug-empty-replica-refuses-its-leader.md)
- [An era's jump fell short of the lost branch](bug-era-falls-short.md)
- [A shard whose replicas were all empty waited for good](bug-every-replica-is-empty.md)
- [A restored first group waited for a replica that could not be made](bug-first-group-invites-no-answer.md)
- [A shelved replica was overwritten when its id was listed again](bug-shelved-replica-is-listed-again.md)
- [Three stalls after uneven restores (open)](bug-stalls-after-uneven-restores.md)
- [A drained node made one of two equal forks the larger](bug-idle-nodes-outnumber.md)
- [An intact replica of an abandoned history was elected](bug-intact-replica-of-an-abandoned-history.md)
- [The larger side of a fork gave way, even to a revoked certificate](bug-larger-side-gives-way.md)
- [A backup from before a re-imaging, beside a reboot (a wait that stays)](bug-backup-from-before-a-re-imaging.md)
- [A later backup that no restart named was elected](bug-later-backup-that-no-restart-names.md)
- [A backup of an abandoned history passed for a current disk](bug-later-backup.md)
- [A restored group on drained nodes went on beside an older one](bug-later-group-on-drained-nodes.md)
- [A fetch from a replica without a vote could stall](bug-lender-misses-the-fork.md)
- [An index missed that its restored table had lost a change](bug-lost-change-pushed-during-a-fetch.md)
- [After backups of uneven age an old group went on beside a later one](bug-old-group-beside-a-later-one.md)
- [An old group went on beside a later copy that it had heard, or could have](bug-old-group-goes-on-without-doubt.md)
- [A damaged replica that had once been restored took its peers for stale](bug-rebuilt-replica-disowns-its-history.md)
- [Abandoned disks passed for having all that a rebuilt replica had given up](bug-rebuilt-replica-forgets-its-history.md)
- [An emptied replica passed an abandoned crash vector on](bug-relayed-vector.md)
- [An index whose drop the catalog had forgotten refused for good](bug-retired-index-stays-listed.md)
- [A store that was set aside could be spoiled, and nobody was told of it](bug-store-set-aside.md)
- [A restore just after a move left shards without a leader](bug-unlisted-replicas-after-a-restore.md)
- [After a restore, versions were given out again](bug-versions-after-a-restore.md)
- [The steps for getting records back imported another table's](bug-recovery-steps-import-another-table.md)
- [An old directory won a tie-break, and undid confirmed writes](bug-tie-break-for-an-old-disk.md)
- [A restore went on without the node that had the latest backup](bug-restore-without-the-latest-node.md)
- [An old disk never caught up beside a dead machine](bug-stale-catalog-beside-a-dead-machine.md)
- [Waits that stayed when the tie-breaks went (open)](bug-waits-left-after-the-tie-breaks.md)
- [Disks from before an undrain go on without that node's writes (open)](bug-restore-from-before-an-undrain.md)
- [After a restore, a leader promoted a voter that no longer existed](bug-deleted-voter-is-promoted.md)

## Copied directories, and beginning a cluster

- [Backups that were started beside their originals took their place](bug-backup-beside-its-original.md)
- [A backup missed its original, and took its place](bug-backup-that-reaches-its-original-late.md)
- [`init` began a second cluster on a founder with a new name](bug-init-under-a-new-name.md)
- [The directories that a move had left became the cluster](bug-directory-left-by-a-move.md)
- [A power cut after a move lost acknowledged writes](bug-power-cut-after-a-move.md)
- [Copies on a file system without birth times became the cluster](bug-copy-without-birth-times.md)
- [One damaged birthmark and a power cut needed an operator](bug-one-damaged-birthmark.md)
- [A snapshot's files from the last seconds became the cluster](bug-files-of-the-last-seconds.md)
- [A restore that truncates nothing passed for the node's own disk](bug-restore-that-truncates-nothing.md)
- [A start script began a second cluster while its volumes were missing](bug-init-in-a-start-script.md)
- [A backup that was copied over its directory was adopted, and never served](bug-backup-mixed-with-later-files.md)
- [A node and its running copy both gave way](bug-node-and-copy-both-give-way.md)
- [A node and its adopted copy that start together can both exit](bug-twins-start-together.md)
- [`init` began a second cluster while the first was calling another founder](bug-init-while-another-founder-is-called.md)
- [Copies that were started by mistake turned their originals into copies](bug-mistaken-copy-disowns-its-original.md)
- [A backup of the same run was mixed with later files, and adopted](bug-backup-of-the-same-run-is-mixed.md)
- [A directory that ran after it was copied stayed the node's own](bug-original-that-ran-on.md)

## Give-ups

- [Bug 34: a last copy that had missed a move never served](bug-34-last-copy-that-missed-a-move.md)
- [Bug 35: giving up one node rebuilt every index](bug-35-give-up-rebuilt-every-index.md)
- [Bug 36: a give-up of five nodes timed out](bug-36-give-up-of-five-nodes.md)
- [An abandoned disk led alone, by a give-up that the catalog had lost](bug-abandoned-give-up.md)
- [Two replicas that were given up led their shard again](bug-given-up-majority-returns.md)
- [One backup made a second catalog, by a give-up that had been undone](bug-second-catalog-by-a-lost-give-up.md)
- [Two commands that an operator can give wrongly](bug-an-operator-who-is-wrong.md)
- [A rebuild deleted the only copy of writes that a give-up had lost](bug-former-state-after-a-give-up.md)
- [In a fork `status` advised giving up the intact node](bug-give-up-advised-across-a-fork.md)
- [`status` advised stopping and giving up the only intact node](bug-give-up-advised-of-a-running-node.md)
- [A give-up was said to risk nothing, and lost writes](bug-give-up-said-to-risk-nothing.md)
- [Two give-ups in turn took a majority, and neither listed the risk](bug-give-ups-in-turn-list-no-risk.md)
- [A give-up beside a damaged node lost writes, and listed no risk](bug-give-up-beside-damage-lists-no-risk.md)
- [Two give-ups at once took a majority, and neither listed the risk](bug-give-ups-at-once-list-no-risk.md)
- [A give-up during a move was said to risk nothing](bug-give-up-during-a-move.md)
- [A give-up did nothing for a damaged node that kept an earlier replica](bug-give-up-misses-a-blocked-replica.md)
- [A give-up took a dropped voter with it, which had the latest copy](bug-give-up-takes-a-dropped-voter.md)
- [A replica that was given up beside old disks deleted the only copy](bug-given-up-beside-old-disks.md)
- [A majority that was given up deleted its records when it returned](bug-given-up-majority-deleted.md)
- [A replica that had been given up emptied the last copies](bug-given-up-replica-condemns.md)
- [The catalog's replicas emptied themselves for a disk that had been given up](bug-given-up-disk-condemns-the-catalog.md)
- [A last copy that takes itself for a learner](bug-last-copy-is-a-learner.md)
- [A shard's last copy removed itself](bug-last-copy-removes-itself.md)
- [A shard whose only survivor had just joined could not be given back to it](bug-last-copy-still-joining.md)
- [A give-up that no view remembered stopped the catalog for good](bug-lost-give-up-names-a-joiner.md)
- [A give-up in a lost history outranked the restored cluster](bug-lost-give-up-outranks.md)
- [A start waited for a witness that had been given up](bug-claim-waits-for-the-given-up.md)
- [`--accept-data-loss` accepted later losses too](bug-word-outlasts-its-start.md)
- [A give-up failed when it made its own node start again](bug-give-up-is-cut-off.md)
- [`give-up` missed nodes that served while its node stalled](bug-give-up-during-a-stall.md)
- [A given-up pair of the catalog returned at the wrong moment, and led again](bug-given-up-pair-leads-again.md)
- [`status` offered a give-up for a shard that served](bug-status-says-a-serving-shard-waits.md)
- [`give-up` took damaged replicas without need](bug-give-up-takes-replicas-without-need.md)
- [A give-up took nodes that had started after its last probe](bug-give-up-after-its-last-probe.md)
- [Each power cut waited for a node that was given up and empty](bug-given-up-empty-node-is-awaited.md)
- [A give-up of most of the catalog had to be repeated](bug-give-up-reaches-no-member.md)
- [Nodes could serve between two probes of a give-up](bug-writes-between-two-probes.md)

## Damaged and hung disks, and the storage engine

- [One flipped bit in `log.end` stopped a node whose log was whole](bug-one-bad-sector-of-the-end-file.md)
- [A node confirmed writes to a segment that had been deleted](bug-deleted-segment.md)
- [A rotation of `*.log` on all machines stopped the cluster for good](bug-emptied-logs.md)
- [Obsolete tables could pile up until the disk was full](bug-obsolete-tables-pile-up.md)
- [A short stall of a node failed `replicas verify`](bug-short-stall-fails-replicas-verify.md)
- [A cursor was refused without a move](bug-cursor-refused-without-a-move.md)
- [The segments of an inexact scan lack a row that has just changed its value (open)](bug-segments-lack-a-moved-row.md)
- [A fault run could fail for lack of answers while none was allowed](bug-fault-runs-count-their-downtimes.md)
- [A sudden surge left a fraction of the capacity](bug-surge-collapses-a-lane.md)
- [The top merchant's pages collapsed behind its pages with bounds](bug-top-merchants-pages-collapse.md)
- [Three queues served only the requests that were about to time out](bug-queues-serve-the-expiring.md)
- [A long count beside a short one crashed its node](bug-two-counts-crash-a-node.md)
- [`restore --at` lacked writes after a jump that no cut had seen](bug-jump-between-two-cuts.md)
- [Two wrong answers that earlier formats leave behind](left-from-before-format-7.md)
- [A copy that was started twice shut out its paused original](bug-copy-started-twice.md)
- [A random ClientRequestToken passed for other items](bug-random-token-for-other-items.md)
- [A count scanned the table for a `no-scans` key](bug-count-scans-for-a-no-scans-key.md)
- [Two CSV files gave a column of an offline table two kinds](bug-two-kinds-in-an-offline-table.md)
- [An index took the cursor of another](bug-cursor-of-another-index.md)
- [A shard with a damaged replica waited for an operator](bug-damaged-replica-waits.md)
- [A replica that has got back all that it lost waits for a dead node (open)](bug-mended-replica-waits.md)
- [A catalog of five waits for a dead node, since its only voter that stayed up is behind (open)](bug-voter-that-stayed-up-is-behind.md)
- [Replicas wait for each other after a power cut and a restore just after a move (open)](bug-replicas-wait-for-each-other-after-a-move.md)
- [A replica ignored a hand-over during a move (open)](bug-hand-over-ignored-during-a-move.md)
- [The simulation kept a retired node silent, and expected the cluster to wait for it (open)](bug-simulation-misses-a-retirement.md)
- [An abandoned disk takes a restored node for rolled back, and shards stop (partly open)](bug-abandoned-disk-outranks-a-restored-node.md)
- [A bad sector in a small file kept its node down for good](bug-bad-sector-in-a-small-file.md)
- [A node whose directory was deleted went on serving](bug-deleted-directory-goes-on-serving.md)
- [Bug 43: a node whose disk hung grew by 10 MB a second](bug-43-hung-disk-fills-memory.md)
- [Bug 48: a node with a hung disk was never replaced](bug-48-hung-disk-counts-as-up.md)
- [A damaged replica that emptied itself forgot whose entries it had lost](bug-emptied-replica-forgets-whose-entries.md)
- [Read errors that outlasted ten seconds stopped a cluster for good](bug-storage-that-is-away.md)
- [One bit in a table's footer stopped a node at every start](bug-footer-names-another-format.md)
- [A cursor for `CheckReplicas` could condemn a sound replica, or stop its shard](bug-check-cursor-condemns.md)
- [Two bad copies outvoted a good one](bug-copies-outvote.md)
- [Damaged files that held the last copy were deleted, or could not be read](bug-damaged-last-copies.md)
- [A damaged replica took two old disks' word for what it had lost](bug-damaged-replica-lowers-its-target.md)
- [A check without the demoted voter let an altered state win](bug-demoted-voter-is-no-witness.md)
- [`extract` found nothing in a store that had lost its log](bug-extract-needs-the-log.md)
- [A failed sync of the data directory was a panic](bug-failed-directory-sync-panics.md)
- [A shard waited for a running node, over a gap that was older than its replica](bug-gap-doubts-later-replicas.md)
- [A shard waited for a running node, over a gap that its replica had outlived](bug-gap-doubts-a-replica-that-outlived-it.md)
- [A node whose reads hung counted as up](bug-hung-reads.md)
- [`extract` did not read remains that had been kept](bug-kept-remains-were-not-read.md)
- [`extract` passed over the remains once a node had gone on without them](bug-extract-after-a-salvage.md)
- [A power cut could lose a space that had been filled](bug-ingestion-not-durable.md)
- [A power cut was reported as damage to the MANIFEST](bug-torn-manifest-called-damage.md)
- [Two logs whose holes lay side by side did not mend each other](bug-holes-side-by-side.md)
- [Three ways in which damage to the Raft log cost more than it had to](bug-log-rots-unseen.md)
- [A node forgot that it might have lost a whole log](bug-lost-log-is-forgotten.md)
- [A power cut during a start could cost a node its whole engine](bug-marker-without-its-manifest.md)
- [A damaged log was mended from an abandoned history](bug-mended-from-an-abandoned-history.md)
- [When no checksums agreed, the leader served on](bug-no-checksums-agree.md)
- [A node stayed down after its disk was well again](bug-node-stops-for-good.md)
- [A drained node took an old gap in its log for a new one](bug-old-gap-of-a-drained-node.md)
- [`extract` stopped at a table with a long name](bug-extract-of-a-long-table-name.md)
- [A damaged `log.end` passed for a new one](bug-damaged-end-file.md)
- [A start deleted tables by a MANIFEST record that was not durable](bug-unsynced-manifest.md)
- [The engine's tables took every open file](bug-tables-take-every-file.md)
- [One damaged block kept its node down for half an hour](bug-salvage-rereads-a-bad-block.md)
- [A node whose flushes or lanes hung stayed up](bug-hung-flush-or-lane.md)
- [Two logs that are damaged in their last second stop their shards (open)](bug-two-logs-damaged-in-their-last-second.md)
- [Damage to a log's last second passed for a torn write](bug-last-second-of-a-log.md)

## Full disks

- [A table that was cut in two kept a dropped table's bytes on disk](bug-cut-table-keeps-dropped-bytes.md)
- [Bug 41: deletes filled a full disk](bug-41-deletes-fill-a-full-disk.md)
- [Bug 47: deletes on nearly full disks stopped the engine for good](bug-47-deletes-wedge-the-engine.md)
- [Bug 49: a move to a disk that filled was never called off](bug-49-move-to-a-disk-that-fills.md)
- [Bug 50: a full node stayed full of outdated state](bug-50-full-node-never-recovers.md)
- [Bug 51: a snapshot needed room beside the state that it replaces](bug-51-rebuild-needs-room-twice.md)
- [Bug 52: with one node full and one dead, reads and deletes stopped (reads are fixed)](bug-52-full-disk-and-dead-node.md)
- [A full change log was trimmed by far too much, or too little](bug-trim-over-a-jump.md)
- [Plain writes filled a small disk for good](bug-budgets-beyond-the-disk.md)
- [Kept refusals filled a full disk, and the memory of a node that caught up](bug-kept-refusals-take-disk-and-memory.md)

## Leaders, moves and the network

- [A drain never ended beside the catalog's default of five](bug-drain-waits-for-five-catalog-replicas.md)
- [A drain could end too soon, or be refused for a dropped table](bug-drain-ends-early-or-not-at-all.md)
- [A node did not stop on SIGTERM](bug-node-that-did-not-stop.md)
- [A crash in a leader's code went from node to node without end](bug-crashes-outside-apply.md)
- [Beside a dead node, shards served a moment before a partner could reboot](bug-shards-serve-before-a-partner-may-reboot.md)
- [The recovery poll of a large cluster buried the catalog's members](bug-poll-buries-the-catalog.md)
- [Revoking a node's certificate beside a dead node stopped the cluster](bug-revocation-stops-the-cluster.md)
- [Bug 1: `status --check` passed while a node was gone](bug-01-status-passes-while-a-node-is-gone.md)
- [Bug 42: a late answer in a snapshot crashed the follower](bug-42-late-snapshot-answer.md)
- [Bug 53: a slow rebuild started again for ever, and its test held only by its seed](bug-53-slow-rebuilds.md)
- [Bug 54: a leader with a slow disk needed 18 to 41 s to hand over](bug-54-slow-disk-cannot-hand-over.md)
- [Bug 57: an idle cluster handed a leadership to and fro](bug-57-hand-overs-without-end.md)
- [Bug 59: after drains, three of five replicas shared a zone](bug-59-crowded-zones.md)
- [Bug 60: the loss of a zone during a move stopped shards](bug-60-zone-lost-during-a-move.md)
- [A node that asked around could miss the one right node for a minute](bug-asking-around-by-chance.md)
- [New shards counted on a node that was drained](bug-drained-node-counts-for-new-shards.md)
- [A leader with an older view handed the lead straight back](bug-hand-back-by-an-older-view.md)
- [A successor with a slow disk ignored a hand-over](bug-hand-over-before-a-sync.md)
- [`status --check` passed after a restart, and then failed again](bug-status-fails-again.md)
- [On a throttled machine, leaderships never went back](bug-leaders-never-return.md)
- [A rebuild started again if its receiver restarted](bug-rebuild-after-a-receivers-restart.md)
- [The last voter panicked at every start with "removed all voters"](bug-removed-all-voters.md)
- [Searches for a detour kept a busy catalog down](bug-searches-keep-the-catalog-down.md)
- [Where every disk was slow, elections never ended](bug-slow-elections.md)
- [Without the catalog, `status` called a node behind a broken link down](bug-status-behind-a-broken-link.md)
- [Copies to a slow node held up those to all others](bug-slow-copy-holds-up-others.md)
- [Slow nodes overloaded their peers when a zone returned](bug-slow-nodes-and-returning-peers.md)
- [A drain put three of five replicas in one zone](bug-drain-of-a-zones-last-node.md)
- [Nodes with nine cores got twice the share of those with eight](bug-nine-cores-get-twice-the-share.md)
- [A new shard began without a node that was cut off for three seconds](bug-new-shard-demotes-too-soon.md)
- [Two changes of a group were proposed beside dead voters](bug-changes-that-strand-live-voters.md)
- [A dropped voter that rebooted waited for a learner](bug-dropped-voter-waits-for-a-learner.md)
- [A node that had been paused spun on a timer](bug-paused-node-spins.md)
- [A voter that had just been removed passed for a learner](bug-removed-voter-passes-for-a-learner.md)

## Memory, overload and fairness

- [Queries ran twice beside a dead and a slow follower](queries-run-twice-beside-a-slow-follower.md)
- [The probes of many clients stopped the shards beside a starved node](probes-of-many-clients-stop-shards.md)
- [Full pages beyond the capacity collapsed the cluster](full-pages-beyond-capacity-collapse.md)
- [One frozen node at the peak stopped all pages, long after its return](frozen-node-at-the-peak-stops-all-pages.md)
- [A crowd on a spread value got no page](crowd-on-a-spread-value-gets-no-page.md)
- [A key with a rate never got a page of an index scan](bug-rate-starves-an-index-scan.md)
- [One delete under kept totals made a commit of 80 MB](bug-delete-copies-long-numbers.md)
- [Refused checks of a read key starve other keys](refused-checks-of-a-read-key-starve-other-keys.md)
- [Bug 8: gRPC held memory that nobody counted](bug-08-strangers-by-grpc.md)
- [Bug 11: refused changes filled the catalog](bug-11-refused-changes.md)
- [Bug 12: a large `where` killed every node](bug-12-large-where.md)
- [Bug 13: long spread values stalled the cluster](bug-13-long-spread-values.md)
- [Bug 14: an odd tag passed the limit on fields](bug-14-odd-tag.md)
- [Bug 15: refused gRPC writes were read with no charge and no deadline](bug-15-stalled-grpc-writes.md)
- [Bug 16: HTTP headers were kept, and nobody counted them](bug-16-http-headers.md)
- [Bug 17: included fields multiplied a write's memory](bug-17-included-fields.md)
- [Bug 18: one account took all of the catalog's places](bug-18-catalogs-places.md)
- [Bug 44: small updates overran the memory](bug-44-small-updates.md)
- [Bug 45: catching up took nodes to twice their memory](bug-45-catching-up-overruns-memory.md)
- [Bug 46: shared pages leaked memory at each election](bug-46-shared-pages.md)
- [A few keys together took all of a node's memory, or connections](bug-a-few-keys-take-everything.md)
- [One key's scans kept a lane for seconds, and its forwarded reads killed a node](bug-costly-reads-keep-the-lane.md)
- [Requests that had ended stayed in memory, uncharged](bug-ended-requests-are-kept.md)
- [Large replies by HTTP kept a node from its own work](bug-large-json-starves-the-lanes.md)
- [Many keys that sent large writes kept out another's (a remainder is open)](bug-large-writes-beside-many-keys.md)
- [A build with cgo could hold over twice its memory](bug-malloc-keeps-large-blocks.md)
- [A panic while serving one request stopped the node](bug-panic-in-a-request.md)
- [Pauses of a few bytes each logged a megabyte](bug-pauses-copy-the-table.md)
- [One write of a record of many fields kept its lane for seconds](bug-records-of-many-fields.md)
- [The reports of failing builds overran the catalog's node](bug-reports-of-failing-builds.md)
- [A scan by HTTP or gRPC held its rows uncharged while it waited](bug-scans-hold-rows-uncharged.md)
- [A spread value's pages held memory that nobody was charged for](bug-spread-pages-are-not-charged.md)
- [Writes that waited for a dead shard kept out large writes to live ones (a remainder is open)](bug-turns-at-a-dead-shard.md)
- [Shelved and idle replicas held memory that nothing counted](bug-memory-of-resting-replicas.md)
- [A key could spend what it was not charged for](bug-uncharged-work.md)
- [One table's admin could leave no room for other tables](bug-kept-tables-take-all-room.md)
- [Writes beyond what the network carries were not refused](bug-writes-beyond-the-network.md)
- [A busy large record timed out instead of refusing](bug-busy-large-record.md)
- [The queues of a node's index shards had no common bound](bug-index-queues-without-a-common-bound.md)
- [Many keys kept out another's large updates and replies](bug-work-beside-many-keys.md)
- [A hundred large writes to a dead shard kept out those to live shards](bug-stranded-calls-keep-their-turns.md)
- [Batches of middling records collapse full links (fixed since)](bug-middling-writes-collapse-full-links.md)
- [A flood from a caller's own address ended its handshake](bug-flood-from-a-callers-address.md)
- [Builds and resharding have writes refused on a busy lane](bug-bulk-work-has-writes-refused.md)
- [Batches of middling records collapsed full links](bug-middling-writes-on-full-links.md)

## Credentials and the audit log

- [Tries at revocations that do not arrive, and at older secrets (open)](tries-at-revocations-and-old-secrets.md)
- [The audit log lost exports, copies and the sources of a flood](bug-audit-log-loses-entries.md)
- [A table's admin passed for the standby's follower](bug-table-admin-passes-for-the-follower.md)
- [A key for the status saw records' keys](bug-status-key-sees-keys-in-a-failure.md)
- [A key without feeds read every change by a scan](bug-scan-follows-without-the-right-to-feeds.md)
- [An index's dry run passed the rate, the audit log and the memory limit](bug-dry-runs-pass-every-guard.md)
- [A full disk leaves a change out of the audit log](full-disk-leaves-a-change-out-of-the-audit-log.md)
- [Bug 6: a new API key replaced another after a give-up](bug-06-api-key-ids.md)
- [Bug 10: a key kept itself from being revoked](bug-10-key-blocks-its-revocation.md)
- [The guide's restore made a revoked certificate valid again](bug-restore-revives-a-certificate.md)
- [A revocation counted whoever answered at a node's address](bug-revocation-counts-another-store.md)
- [A rebooted node told a retry that nothing was written](bug-retry-with-a-certificate.md)
- [The admin of one table could push others' changes out of the audit log](bug-audit-entries-pushed-out.md)
- [A node that is cut off accepts a revoked certificate (a remainder is open)](bug-cut-off-node-and-revoked-certificate.md)
- [A drained node's lease outlasted a revocation](bug-drained-node-lease.md)
- [A node that was drained while it was off vouched for a revoked key](bug-drained-node-vouches.md)
- [`certs revoke` judged nodes by a view that was behind](bug-revocation-by-an-old-view.md)
- [A give-up under revoked credentials took over the cluster](bug-give-up-under-revoked-credentials.md)
- [A revocation failed while nodes were paused](bug-revocation-under-pauses.md)
- [One byte locked the operator out](bug-bad-text-in-the-catalog.md)
- [Revoked keys were served by waiting calls and restored nodes](bug-keys-outlive-their-end.md)
- [An access key id and a disk gave the secret](bug-id-and-disk-give-the-secret.md)
- [A drained node let a revoked key into a restored cluster](bug-drained-node-ends-a-doubt.md)
- [Checks and refusals were answered after their key had ended](bug-checks-outlive-their-key.md)
- [A restore revived a key that a program had revoked (a remainder is open)](bug-restore-revives-a-programs-revocation.md)
- [A paused node denied a new API key](bug-paused-node-denies-a-new-key.md)
- [Revocations side by side were missing from the operator's list](bug-revocations-side-by-side.md)

## Upgrades

- [Bug 24: two releases that cannot read each other had one format number](bug-24-same-format-number.md)
- [Copies from before the upgrade became the cluster](bug-copy-from-before-the-upgrade.md)
- [A filter had two answers during an upgrade](bug-list-item-filter-in-an-upgrade.md)
- [An upgraded unique index took one email twice](bug-upgraded-index-takes-two-spellings.md)
- [The format rose beside a drained node that ran the old release](bug-format-rises-beside-a-drained-node.md)
- [A spread that was declared at format 3 ended by itself](bug-declared-spread-ends-after-the-upgrade.md)
- [An empty set had two sizes during the upgrade](bug-empty-set-has-two-sizes-in-an-upgrade.md)
- [An old node refused a new node's cursor of a count](bug-count-cursor-is-damaged-at-an-old-node.md)
- [A copy of format 3 with a stale birthmark became the cluster](bug-stale-birthmark-at-format-3.md)
- [During an upgrade, tables with feeds took no writes without the catalog](bug-no-time-in-an-upgrade.md)
- [A count during an upgrade looked exact](bug-count-in-an-upgrade-looks-exact.md)
- [After a loss during an upgrade, an empty list of partial transactions passed for complete](bug-partial-transactions-of-an-upgrade.md)
- [A retry across the rise of the format denied its write](bug-retry-has-another-form.md)
- [An index's scan cursor did not read back as it was written](bug-scan-cursor-forgets-its-format.md)
- [A condition outgrew its limit at the rise of the format](bug-condition-outgrows-its-limit.md)
- [A scan's cursor outlived the normalization of its index](bug-scan-cursor-outlives-a-normalization.md)

## Tests, benchmarks and tools

- [The benchmark went on sending by HTTP to a lost node](bug-bench-sends-to-a-lost-node.md)
- [A scene of TestRaces took 167 s of its 180](bug-slow-scene-of-testraces.md)
- [`./test.sh` failed on a fresh machine](bug-tests-need-spin.md)
- [A benchmark reported 24 wrong answers about emails](bug-wrong-answers-in-a-benchmark.md)
- [`demo` left its nodes' markers behind](bug-demo-leaves-markers.md)
- [The benchmark took an index that was still taking its load for a wrong one](bug-bench-dates-its-load-long-ago.md)
- [Seed 81001390 was audited while two machines were still cut apart](bug-audit-beside-a-late-cut.md)
- [The checker never ended after nine open appends to one list](bug-checker-tries-every-order.md)
- [The simulated operator gave up a node that was only stopped](bug-simulated-operator-gives-up-a-stopped-node.md)

## Several bugs in one entry

- [Open: limits of exports, trust and memory](limits-of-exports-trust-and-memory.md)
- [What installing the release showed](release-checks.md)
- [The leads, and what the documents admitted](leads.md)
- [Four failing seeds that had not been traced](four-old-seeds.md)
- [Failing seeds after the features of format 4](seeds-of-format-4.md)
- [Failing seeds after tie-breaks and transactions](seeds-of-ties-and-transfers.md)
- [A machine's notes grew past their bound](bug-machine-notes-grow.md)
- [A woken original called itself the copy](bug-woken-original-calls-itself-the-copy.md)
- [Three commands left out what an operator must know](bug-commands-that-left-something-out.md)
- [Four bugs that only load or size could reach](bug-new-data-path.md)
- [Two leads that are waits, and no bugs](bug-waits-that-stay.md)
- [Two schedules that failed by false alarms](bug-two-last-seeds.md)
- [A seed that failed by a late give-up](seed-of-a-late-give-up.md)
- [Tries at a bad sector, a very slow copy, and a bound on memory (open)](tries-at-sectors-copies-and-memory.md)
- [What is left in queries and feeds, and why](left-in-queries-and-feeds.md)
- [Cases of recovery that we looked at again, and did not fix](bug-recovery-cases-that-stay.md)
- [Open: tries at refused ids, false alarms and growing tokens](tries-at-ids-alarms-and-tokens.md)
- [What is left in recovery (open)](left-in-recovery.md)
- [Four variants of the fixes to backups and bookmarks](bug-variants-of-backups-and-bookmarks.md)
- [`disown` on a full disk, a doubt that came back, and Compose's `init`](bug-three-steps-of-an-operator.md)
- [Losses that storage still has (open)](left-in-storage.md)
