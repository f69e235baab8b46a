// Package shortcut names the quicker ways that a node takes only under some load or in some state, and counts their uses.
//
// A fault test that never meets a shortcut passes whatever is wrong with it. So the tests read these counts, and fail if
// one stays at zero (internal/lab/reach). Name every new shortcut here. Nothing is counted unless invariant.On is set,
// so a release pays one branch for each use.
package shortcut

import (
	"sync/atomic"

	"github.com/ledgerline/ledgerline/internal/sys/invariant"
)

// Name is that of a shortcut.
type Name uint8

// The shortcuts.
const (
	// CachedPage is a reading of an index that begins in the top-N cache, and EvictedPages the loss of that cache's older half.
	CachedPage Name = iota
	EvictedPages
	// UnappliedRows is a reading of an index that merges in changes which are visible but not yet applied.
	UnappliedRows
	// SharedPage is one page for several queries. With SharedTokens, those have tokens.
	SharedPage
	SharedTokens
	// Relay is a query that goes through another shard of its index.
	Relay
	// LoweredTokens are those that a bucket of a spread value gets.
	LoweredTokens
	// Proviso is an answer that a follower's attestation must bear out.
	Proviso
	// VacantValue is a unique value that the filter shows to have no entry.
	VacantValue
	// StandingMark is a write's handing on of its leave marks, and Pipelining its being worked out on one that is only proposed.
	StandingMark
	Pipelining
	// TrimmedRecent is a leader's forgetting of the oldest request ids that spare it a read.
	TrimmedRecent
	// GatheredPush is a change that waits to be sent with later ones.
	GatheredPush
	// Aggregator is a round of refreshes through one, and Summary a source that its summary renews.
	Aggregator
	Summary
	// Rest is an index shard's ceasing to renew its leases.
	Rest
	// ExtendedLease is one that the catalog prolongs.
	ExtendedLease
	// HeldEntry is one that a thrifty leader keeps from its third voter, and SparedRound a barrier's round that it keeps from that.
	HeldEntry
	SparedRound
	// GroupCommit is a group of commands that has waited for the lane's fixed time.
	GroupCommit
	// Prefetch is a request whose reads are tried before it is served.
	Prefetch
	// Detour is a frame that has come through other nodes.
	Detour
	// SideLink is a frame that goes by one.
	SideLink
	// SpacedSync is a sync of the Raft log that is put off.
	SpacedSync
	// SharedFlush is a trim of the Raft log that is brought forward to meet a flush of the engine.
	SharedFlush
	// ResidentGet is a get that the resident tables answer, and Hole a run of deleted keys that a scan seeks past.
	ResidentGet
	Hole
	total
)

var names = [total]string{
	CachedPage: "cached_page", EvictedPages: "evicted_pages", UnappliedRows: "unapplied_rows", SharedPage: "shared_page", SharedTokens: "shared_tokens",
	Relay: "relay", LoweredTokens: "lowered_tokens", Proviso: "proviso", VacantValue: "vacant_value",
	StandingMark: "standing_mark", Pipelining: "pipelining", TrimmedRecent: "trimmed_recent", GatheredPush: "gathered_push",
	Aggregator: "aggregator", Summary: "summary", Rest: "rest", ExtendedLease: "extended_lease", HeldEntry: "held_entry", SparedRound: "spared_round",
	GroupCommit: "group_commit", Prefetch: "prefetch", Detour: "detour", SideLink: "side_link", SpacedSync: "spaced_sync", SharedFlush: "shared_flush",
	ResidentGet: "resident_get", Hole: "hole",
}

func (n Name) String() string { return names[n] }

// Counts has the uses of each shortcut, by its Name.
type Counts [total]uint64

var uses [total]atomic.Uint64

// Took counts a use.
func Took(n Name) {
	if invariant.On {
		uses[n].Add(1)
	}
}

// TookIf counts a use if there was one.
func TookIf(used bool, n Name) {
	if invariant.On && used {
		uses[n].Add(1)
	}
}

// Uses returns those of the whole process so far.
func Uses() (counts Counts) {
	for i := range counts {
		counts[i] = uses[i].Load()
	}
	return counts
}
