package wire

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/cause"
)

// Priority says how soon a request must be served.
type Priority int

const (
	// Normal requests are served in order of arrival.
	Normal Priority = iota
	// Urgent ones are the steps of a lookup. They overtake the others, and so do their replies.
	Urgent
	// Routine ones have nobody waiting for them. They may wait to share a frame with others.
	Routine
)

// Priority follows from the operation, instead of being a field, so that no caller can forget it or claim more.
func (r *Request) Priority() Priority {
	switch op := r.GetOp().(type) {
	case *Request_Query, *Request_Get, *Request_Read, *Request_Bucket, *Request_Relay:
		return Urgent
	case *Request_Feed:
		if !op.Feed.Prompt {
			return Routine
		}
	}
	return Normal
}

// ForClient reports whether a request is a client's, or a step of a lookup.
func (r *Request) ForClient() bool {
	return r.Priority() == Urgent || r.GetScan() != nil || r.Writes() || r.GetTransactGet() != nil
}

// Writes reports whether a request is a client's write or transaction.
func (r *Request) Writes() bool {
	return r.GetWrite() != nil || r.GetTransact() != nil || r.GetBulkWrite() != nil
}

// Parts returns how many records a client's transaction or transactional get has, and 0 for any other request.
func (r *Request) Parts() int {
	return len(r.GetTransact().GetWrites()) + len(r.GetTransactGet().GetGets())
}

// Bulk reports whether a client's request is one that nobody waits for as they do for a lookup or a write. It is among the
// first to be refused. Once taken it does not count as open, since it may wait for a change or for the lane's spare time.
func (r *Request) Bulk() bool {
	return r.GetChanges() != nil || r.GetLoad() != nil || r.GetBulkWrite() != nil || r.GetScan().GetBulk()
}

// MakesCut reports whether a request is a backup's, for the changes since its last cut. Those are no more than the writes
// that were taken, so to refuse it saves no work, and only puts a standby behind.
func (r *Request) MakesCut() bool {
	ask := r.GetChanges()
	return ask.GetBackup() && ask.From.GetTimeUs() != 0 && ask.From.Snapshot == nil
}

// OnlyReads reports whether a request has no effect, and its one barrier comes first.
// Its caller may then make the ReadIndex round itself, while the request is on its way.
func (r *Request) OnlyReads() bool { return r.GetRead() != nil }

// ServesLookups reports whether a request is a query, a part of one, or a warning that queries depend on.
func (r *Request) ServesLookups() bool {
	switch op := r.GetOp().(type) {
	case *Request_Query, *Request_Bucket, *Request_Relay:
		return true
	case *Request_Intent:
		return op.Intent.Mark
	case *Request_Feed:
		return op.Feed.Invalidates
	}
	return false
}

// GatherTime is how long an aggregator collects refreshes. Index shards send theirs at their first tick after a common time.
const GatherTime = 75 * time.Millisecond

// PullWait is how long a parent holds the pull of a child that has caught up, in case it is sealed meanwhile.
const PullWait = 100 * time.Millisecond

// MaxChangesWait is how long a base shard holds the request of a reader that has all its changes, at most.
const MaxChangesWait = 10 * time.Second

// heartbeatDwell keeps a busy catalog from being taken for a lost one. Every node would then ask
// its other replicas, and look for a detour to it, and together they would never let it recover.
const heartbeatDwell = 500 * time.Millisecond

// Dwell returns how long a shard may hold a request without that being a sign of trouble.
func (r *Request) Dwell() time.Duration {
	switch {
	case r.GetCatalog().GetHeartbeat() != nil:
		return heartbeatDwell
	case r.GetAggregate() != nil:
		return GatherTime
	case r.GetPull().GetWait():
		return PullWait
	case r.GetChanges() != nil:
		return min(time.Duration(r.GetChanges().WaitMs)*time.Millisecond, MaxChangesWait)
	}
	return 0
}

// Class returns the class of work that a request is counted in.
func (r *Request) Class() cause.Class {
	switch {
	case r.GetChanges() != nil, r.GetScan().GetBulk():
		return cause.Export
	case r.Bulk(), r.GetChunk() != nil:
		return cause.Bulk
	case r.Writes():
		return cause.Write
	case r.ForClient():
		return cause.Lookup
	}
	switch r.GetOp().(type) {
	case *Request_Intent, *Request_TxnStep, *Request_TxnResolution, *Request_TxnInquiry:
		return cause.Write
	case *Request_Feed, *Request_Fetch, *Request_Aggregate, *Request_Refreshes, *Request_Invalidated, *Request_Wake:
		return cause.Replication
	case *Request_Pull:
		return cause.Copy
	}
	return cause.Maintenance
}

// Rows returns what a step of a lookup counts for at its caller's gate: the rows that it reads, or one for a bucket's part of a page.
func (r *Request) Rows() int {
	if r.GetBucket() != nil {
		return 1
	}
	if r.GetRead().GetWaits() {
		return 0
	}
	return len(r.GetRead().GetKeys())
}
