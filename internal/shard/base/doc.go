// Package base is a base shard: records by key, an idempotency record for
// each recent write, and the change log that indexes are kept from, which holds what each write does to them.
//
// It promises that each key is linearizable and each request id takes effect
// once (P1), and that its log alone decides every attempt, which is what the
// intents at the index shards rest on.
//
// An attempt is one go at a write, numbered by term and sequence. An intent is what an attempt announces
// at an index shard before it commits: a claim on a unique value, or a leave mark on an entry. The resolved
// watermark is the lowest attempt that may still commit, so the intents of all below it can be dropped.
//
// The leader works out everything that a write does, and the replicas apply that
// without reading. This is sound because a key's latch is held until its commit is proposed,
// commits apply in that order and only in the term that made them, and a leader starts
// only after all earlier terms. So a commit meets just the record that it was worked out on.
//
// The replicated state:
//
//	machine.go       the commands, and applying them
//	records.go       how records are stored, and which the leader keeps in memory
//	layout/          the rows of a record, and reading them off the lane
//	patch/           small changes to large records
//	local.go         the entries of local indexes
//	changelog.go     what each write has done to the indexes
//	trim.go          dropping the changes that every index has
//	batchstarts.go   doing so without a read
//	checksum.go      the form in which replicas compare their state
//
// Requests and reads:
//
//	leader.go        handing out requests and ticks
//	definitions.go   logging the table's definitions
//	locks/           who may change a record, and when an answer may show it
//	reader.go        reads by key
//	page.go          scans, and queries of a partition
//	follow/          the latest changes, kept in memory for exports (with followed.go)
//	oversize.go      refusing a read of a record that it has no room for
//	standstill.go    reads while nothing can commit
//
// Writes:
//
//	write.go         a write, from latch to answer
//	evaluate.go      its conditions, and its new record
//	mutations.go     what a write does to each index
//	bounds.go        how much that may be, and what its caller is charged
//	spreads.go       choosing among the buckets of a hot value
//	intents.go       its claims and marks
//	permits.go       ending the permits that 0.2.0 has issued
//	pipeline.go      working a write out on the proposed ones before it
//	standing.go      sharing leave marks among those
//	slots.go         using a write's memory again
//	diskfull.go      refusing writes that a disk has no room for
//	pressure.go      slowing writes for an index shard that is behind
//	large.go         telling that, and taking turns, where its entries are large
//	bulkwrite/       many writes in one request
//	load.go          filling a table that is being restored
//	expiry/          deleting the records whose time has passed (with expire.go)
//
// Retries:
//
//	idempotency.go   the results of recent requests
//	retries.go       telling what has become of a request id
//	deletes.go       telling since when a key has not been deleted
//	tokenuse.go      when a token of DynamoDB may be used again
//	receipts.go      the results of the cluster that a standby has followed
//	packs.go         storing many results in one row
//	recent.go        telling that a request is new, without a read
//	undo.go          the earlier versions that retries are answered with
//	tombstones.go    deleting on a full disk, which has no room for those
//
// Transactions:
//
//	txn/             the protocol of transactions
//	transactions.go  the commands of transactions, and what waits for them
//	branch.go        what a transaction does to this shard's records
//
// Keeping indexes:
//
//	feed.go          answering the fetches of index shards
//	push.go          sending them changes unasked
//	aggregate/       carrying the refreshes between many index shards and many base shards in few calls
//	summary.go       one answer for all the refreshes that bring no news
//	lease.go         leave marks, and the source leases that promise them
//	lapse.go, extension.go         telling the next leader how soon those leases run out
//	invalidate.go    marks that follow their commit, and hiding the change until then
//	wake.go          having index shards fetch that have stopped refreshing
//	backfill/        scanning the records for new indexes (with backfills.go)
//	sample.go        finding the values that a new index should spread
//	verify.go        what an index should hold, and repairing it
//
// Splits and merges:
//
//	parent.go        answering the children's pulls
//	dirtylog.go      which rows have changed while children copy them
//	export.go        reading one such answer
//	rows.go          which rows go to a child, and in what form
//	seal.go         giving the records up to those children for good
//	child.go         filling a new shard from its parents, until it can serve
//	fill.go          applying what it has pulled
//	earlyreads.go    answering reads while a merge waits for some other parent
//	heirs.go         telling whether other shards have all of a replica's writes
//	ancestors.go     which writes it has of the shards that it came from
//	tokens.go        refusing the tokens of lost writes
//
// Change feeds and backups:
//
//	capture.go       keeping whole changes, with commit times, for a change feed or a backup
//	captured/        reading those rows, and keeping the latest in memory
//	retention.go     dropping the oldest of those
//	positions.go     telling whether a reader's position is from this shard's past
//	watch.go         reading the changes, and the snapshot that may come first
//
// After a loss:
//
//	timelines.go     telling this shard's changes from any that it has lost
//	standby.go       a standby's shard that may have lost its follower's writes
//	eras.go          keeping the versions and tokens of lost changes from passing for others
//	reconcile.go     holding answers back while an index may still have lost changes
//	pendingvalues.go     what a stalled shard tells an unconfirmed unique index
//	remains.go       reading the records of a replica that was set aside
package base
