// Package cause names every reason for which a node refuses work, makes it wait, or changes a shard's leader, and
// counts them. It decides nothing. /metrics, the benchmark and the simulation read the counts.
package cause

// Class is a kind of work.
type Class uint8

// The classes.
const (
	// Unknown is work that is turned away before it is read, or that shares a queue with other classes.
	Unknown Class = iota
	// Replication keeps replicas and indexes up to date.
	Replication
	// Lookup is a client's read, or a step of one.
	Lookup
	// Write is a client's write or transaction, or a step of one.
	Write
	// Copy fills the new shards of a split or a merge.
	Copy
	// Bulk is builds, imports and restores.
	Bulk
	// Export is exports, backups and change feeds, which only read.
	Export
	// Maintenance is checks, expiry and the catalog's work.
	Maintenance
	classes
)

var classNames = [classes]string{"unknown", "replication", "lookup", "write", "copy", "bulk", "export", "maintenance"}

func (c Class) String() string { return classNames[c] }

// Resource is what work is short of.
type Resource string

// The resources.
const (
	Lane   Resource = "lane"
	Log    Resource = "log"
	Engine Resource = "engine"
	Disk   Resource = "disk"
	Link   Resource = "link"
	Memory Resource = "memory"
	// Shard is the work's own shard: its leader, its followers, or one of its records.
	Shard Resource = "shard"
	// Index is an index shard that a write or a build must reach.
	Index Resource = "index"
)

// Shortage is why work is refused, or waits.
type Shortage uint8

// The shortages. docs/causes.md explains each.
const (
	LaneBusy Shortage = iota
	LaneQueue
	LaneLate
	FairShare
	Pacing
	CallerRate
	LogBacklog
	LogSync
	LargeWrites
	EngineBehind
	DiskReads
	DiskFull
	DiskStuck
	LinkFull
	LinkTransactions
	CallerMemory
	CallerConnections
	CallerRequests
	NoLeader
	TimedOut
	ShardRequests
	ShardTransactions
	RecordBusy
	FollowersBehind
	SnapshotBehind
	SplitBehind
	IndexBehind
	IndexIntents
	shortages
)

var shortageTable = [shortages]struct {
	name     string
	resource Resource
}{
	LaneBusy:          {"lane_busy", Lane},
	LaneQueue:         {"lane_queue", Lane},
	LaneLate:          {"lane_late", Lane},
	FairShare:         {"fair_share", Lane},
	Pacing:            {"pacing", Lane},
	CallerRate:        {"caller_rate", Lane},
	LogBacklog:        {"log_backlog", Log},
	LogSync:           {"log_sync", Log},
	LargeWrites:       {"large_writes", Log},
	EngineBehind:      {"engine_behind", Engine},
	DiskReads:         {"disk_reads", Disk},
	DiskFull:          {"disk_full", Disk},
	DiskStuck:         {"disk_stuck", Disk},
	LinkFull:          {"link_full", Link},
	LinkTransactions:  {"link_transactions", Link},
	CallerMemory:      {"caller_memory", Memory},
	CallerConnections: {"caller_connections", Memory},
	CallerRequests:    {"caller_requests", Memory},
	NoLeader:          {"no_leader", Shard},
	TimedOut:          {"timed_out", Shard},
	ShardRequests:     {"shard_requests", Shard},
	ShardTransactions: {"shard_transactions", Shard},
	RecordBusy:        {"record_busy", Shard},
	FollowersBehind:   {"followers_behind", Shard},
	SnapshotBehind:    {"snapshot_behind", Shard},
	SplitBehind:       {"split_behind", Shard},
	IndexBehind:       {"index_behind", Index},
	IndexIntents:      {"index_intents", Index},
}

func (s Shortage) String() string { return shortageTable[s].name }

// Resource returns what is short.
func (s Shortage) Resource() Resource { return shortageTable[s].resource }

// Event is a step in a change of leader.
type Event string

// The events.
const (
	// HandOver is a leader's try to pass its shard on. If it succeeds, the successor counts an Election.
	HandOver Event = "hand_over"
	StepDown Event = "step_down"
	// Election is a term that a replica has won. Every change of leader ends in exactly one.
	Election Event = "election"
	// Sickness is a node's finding that it is far slower than its peers.
	Sickness Event = "sickness"
)

// LeaderChange is an event with its reason.
type LeaderChange uint8

// The changes. docs/causes.md explains each.
const (
	// ElectedAtStart comes first, since it is also the reason of a replica that has never known a leader.
	ElectedAtStart LeaderChange = iota
	ElectedByHandOver
	ElectedLeaderDown
	ElectedLeaderSilent
	ElectedLeaderLeft
	ElectedLeaderSick
	HandOverStopping
	HandOverSick
	HandOverDiskFull
	HandOverLaneBusy
	HandOverPreferred
	HandOverRemoved
	HandOverCheck
	StepDownNoMajority
	StepDownUnconfirmed
	SickRoundTrip
	SickSync
	SickWakeUp
	SickRetransmissions
	SickStolenTime
	SickReads
	SickLanes
	leaderChanges
)

var leaderChangeTable = [leaderChanges]struct {
	name  string
	event Event
}{
	ElectedAtStart:      {"start", Election},
	ElectedByHandOver:   {"hand_over", Election},
	ElectedLeaderDown:   {"leader_down", Election},
	ElectedLeaderSilent: {"leader_silent", Election},
	ElectedLeaderLeft:   {"leader_left", Election},
	ElectedLeaderSick:   {"leader_sick", Election},
	HandOverStopping:    {"stopping", HandOver},
	HandOverSick:        {"sick", HandOver},
	HandOverDiskFull:    {"disk_full", HandOver},
	HandOverLaneBusy:    {"lane_busy", HandOver},
	HandOverPreferred:   {"preferred", HandOver},
	HandOverRemoved:     {"removed", HandOver},
	HandOverCheck:       {"consistency_check", HandOver},
	StepDownNoMajority:  {"no_majority", StepDown},
	StepDownUnconfirmed: {"unconfirmed", StepDown},
	SickRoundTrip:       {"round_trip", Sickness},
	SickSync:            {"sync", Sickness},
	SickWakeUp:          {"wake_up", Sickness},
	SickRetransmissions: {"retransmissions", Sickness},
	SickStolenTime:      {"stolen_time", Sickness},
	SickReads:           {"reads", Sickness},
	SickLanes:           {"lanes", Sickness},
}

func (c LeaderChange) String() string { return leaderChangeTable[c].name }

// Event returns what has happened.
func (c LeaderChange) Event() Event { return leaderChangeTable[c].event }
