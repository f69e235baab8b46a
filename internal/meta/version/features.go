package version

// Feature is something that a cluster may use from some data format on. Its value is that format.
// Code asks for a feature and not for a number, so a search for the name finds all that changes with it.
type Feature uint32

// Has reports whether a cluster at a format may use a feature. A copy of the catalog that is still empty has
// format 0. It has every feature, since nothing can be sent by it anyway.
func Has(format uint32, f Feature) bool { return format == 0 || format >= uint32(f) }

// Lacks reports whether a cluster has yet to rise to a feature's format.
func Lacks(format uint32, f Feature) bool { return !Has(format, f) }

// The features of format 5.
const (
	// AbsentAsNull has an absent field equal null in every test of a condition.
	AbsentAsNull Feature = Format5
	// ConditionalAlters lets a change to the catalog name the table and the version that it was checked against.
	ConditionalAlters Feature = Format5
	// CursorIdentities has cursors, feeds and restores carry the identity of what they rely on.
	CursorIdentities Feature = Format5
	// CutRefusals lets a logged refusal leave its record out.
	CutRefusals Feature = Format5
	// DefinitionHistory has the catalog note for backups when a definition has changed.
	DefinitionHistory Feature = Format5
	// DerivedSecrets derives an API key's secret from a seed.
	DerivedSecrets Feature = Format5
	// DividedCommits lets a page of changes, or a split's pull, end inside a commit.
	DividedCommits Feature = Format5
	// DuplicatesInRebuilds lets a unique index that is rebuilt get ready with values that have two owners.
	DuplicatesInRebuilds Feature = Format5
	// EmptySets gives an empty set a size, and lets it take members.
	EmptySets Feature = Format5
	// ExactCounts makes a count that takes several calls exact.
	ExactCounts Feature = Format5
	// ExportsAtOneMoment lets an export read the changes that it would miss.
	ExportsAtOneMoment Feature = Format5
	// HoldsByID has a backup's hold name its table by id.
	HoldsByID Feature = Format5
	// IndexesBornWithTables marks the indexes that were created with their table.
	IndexesBornWithTables Feature = Format5
	// Invocations tells the retries of a call in DynamoDB's protocol from new calls.
	Invocations Feature = Format5
	// LargeTransactions makes a transaction's limits independent of where its records lie.
	LargeTransactions Feature = Format5
	// MajorityReports has a leader's report say whether it has a majority.
	MajorityReports Feature = Format5
	// MovedRows has a change say that its row has moved within an index.
	MovedRows Feature = Format5
	// NeededNodes lets a node ask the catalog whether it may stop.
	NeededNodes Feature = Format5
	// NormalizingShadows rebuilds the unique indexes that tell composed accents from combining ones.
	NormalizingShadows Feature = Format5
	// OwnedProgress ties a note of progress to its caller.
	OwnedProgress Feature = Format5
	// PendingValueLists lets a stalled shard's replicas list their pending values, in parts.
	PendingValueLists Feature = Format5
	// PlainNames lets an index take a name with a dot for a name, and not a path.
	PlainNames Feature = Format5
	// PresentMembers has a replica of the catalog say that its node was not absent.
	PresentMembers Feature = Format5
	// RefusalTokens gives a token to a put that is refused because its record exists.
	RefusalTokens Feature = Format5
	// RequestDigests stores a digest of each request beside its result.
	RequestDigests Feature = Format5
	// RetiringGivenUpNodes drains a node for good once it is given up, away and empty.
	RetiringGivenUpNodes Feature = Format5
	// SeveralClaims has a claim say that its write makes others.
	SeveralClaims Feature = Format5
	// ShortStreamPasts lets a DynamoDB stream's sequence numbers show a loss of history.
	ShortStreamPasts Feature = Format5
	// SpareFingerprints keeps a spare of each fingerprint.
	SpareFingerprints Feature = Format5
	// StampedRetries tells a transaction's shards that a stamped call is a retry.
	StampedRetries Feature = Format5
	// StoredPlannedStops stores which partners are stopped on purpose.
	StoredPlannedStops Feature = Format5
	// StrictUpdates refuses an update that sets one path twice, or makes a map look like a set.
	StrictUpdates Feature = Format5
	// TimeFromPeers lets a node that has started ask its peers for the time while the catalog is silent.
	TimeFromPeers Feature = Format5
	// TransactionTrails has shards remember their transactions, so that those left in part can be listed.
	TransactionTrails Feature = Format5
)

// The features of format 6.
const (
	// Attestations lets a client confirm an index's leader with a follower, while that leader answers its query.
	Attestations Feature = Format6
	// CountedEntrants has a change say whether its record enters a value, so that a total can be counted amid writes.
	CountedEntrants Feature = Format6
	// EngineReports has a heartbeat say that the storage engine is behind.
	EngineReports Feature = Format6
	// ErasInBackups tells a backup how many eras each shard has had.
	ErasInBackups Feature = Format6
	// ExactWalks records the rows that move, so that following a cursor misses none.
	ExactWalks Feature = Format6
	// FiveCatalogReplicas gives the catalog five replicas by default.
	FiveCatalogReplicas Feature = Format6
	// FollowerClocks times source leases by the followers' clocks, and ends the promises of leader leases.
	FollowerClocks Feature = Format6
	// IndexSamples holds a new index against a sample of the records, which its maker can then ask to skip.
	IndexSamples Feature = Format6
	// LaneRooms has heartbeats say how much each lane can lead.
	LaneRooms Feature = Format6
	// LeaseExtensions lets pages go on beside a stalled base shard.
	LeaseExtensions Feature = Format6
	// LongStreamPasts is ShortStreamPasts with more digits.
	LongStreamPasts Feature = Format6
	// MissedPeers has a node tell others that it misses a peer.
	MissedPeers Feature = Format6
	// OnePathSyntax reads a short comparison's field as any other path.
	OnePathSyntax Feature = Format6
	// QuietBuckets has a source tell a spread value's first bucket which others a token concerns.
	QuietBuckets Feature = Format6
	// RetiringLongGoneNodes drains an empty node for good after an hour away.
	RetiringLongGoneNodes Feature = Format6
	// SilenceAcrossTerms logs how long a node has been silent, so that a new leader of the catalog goes on counting.
	SilenceAcrossTerms Feature = Format6
	// Standbys lets a cluster follow a backup, and puts the API keys into backups.
	Standbys Feature = Format6
	// StoredStamps stores how far each peer was heard to have got.
	StoredStamps Feature = Format6
	// TableLoads sends loads and pulls as sorted tables.
	TableLoads Feature = Format6
	// TimeCeiling bounds the time by which things are deleted.
	TimeCeiling Feature = Format6
	// TwoEndSlots has the log note its end in two places, and needs no watermark in a segment.
	TwoEndSlots Feature = Format6
)

// The features of format 7.
const (
	// FilledJoiners lets a give-up go on from a last copy that had yet to be promoted.
	FilledJoiners Feature = Format7
	// LastingCursors keeps cursors good through the rise from format 5, beside dropped indexes, and between moves in a spread value.
	LastingCursors Feature = Format7
	// ClockSteps has the catalog keep the last jumps of the cluster's time, for backups that have not seen them.
	ClockSteps Feature = Format7
	// OwnCursors ties a query's cursor to the rows of its index, and not only to their order.
	OwnCursors Feature = Format7
	// RankedIncarnations orders a node's incarnations, so that a snapshot from before a reboot is noticed.
	RankedIncarnations Feature = Format7
	// ServedAncestors has a shard take no loads if one that it came from has served.
	ServedAncestors Feature = Format7
	// SpentEscrows has a node that goes on without its escrow tell the witnesses so.
	SpentEscrows Feature = Format7
	// SpareExtents has each slot of the log's end file say twice where the log ends.
	SpareExtents Feature = Format7
	// AssumedIndexes lets the scans of a census name the index that they count for.
	AssumedIndexes Feature = Format7
	// CacheAudits has `index verify` name the values whose cached rows are not the stored ones.
	CacheAudits Feature = Format7
	// EarlierCalls tells a backup which stamped writes came before it, so that a promoted standby refuses only their repeats.
	EarlierCalls Feature = Format7
	// FeedStarts lets a feed's reader begin at the oldest changes of each of a merged shard's parents.
	FeedStarts Feature = Format7
	// ScannedValues lets a stalled replica read its pending values from its records.
	ScannedValues Feature = Format7
	// HeldReads lets a base shard say that a page's read waits for a record, and so is no load.
	HeldReads Feature = Format7
	// LastDeletes tells an import that is resumed late since when a record has not been deleted.
	LastDeletes Feature = Format7
	// OfflineSamples lets an import look at the records of an offline table.
	OfflineSamples Feature = Format7
	// CheckedStandbys has a standby's shards wait for a check after a possible loss, and the role keep what a switch needs.
	CheckedStandbys Feature = Format7
	// FormerShards has a table list the shards that have been split or merged, to tell their tokens from those of lost shards.
	FormerShards Feature = Format7
	// MistypedRecords has a build fail over the records that its types forbid, or else count and list them.
	MistypedRecords Feature = Format7
	// ReusedTokens lets another call use a ClientRequestToken of DynamoDB after ten minutes.
	ReusedTokens Feature = Format7
	// HelplessLanes has a lane tell its peers that it cannot catch up by refusing its own writes.
	HelplessLanes Feature = Format7
	// RenewedAuditCopies has nodes offer each other their newest entries of the audit log again when one of them goes.
	RenewedAuditCopies Feature = Format7
	// RowsAcrossEras keeps the catalog's notes of progress, retired names and a standby's tokens when an era begins.
	RowsAcrossEras Feature = Format7
)
