package state

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Validated reports whether the shard's own part of the build is complete: it covers
// every source and, if the index is unique, has looked for values with two holders. Only a rebuild may have any.
func (s *State) Validated() bool { return s.saved.Validated }

// Shared lists some of those values, until all are mended. The shard serves every other value meanwhile.
func (s *State) Shared() []*api.Duplicate { return s.saved.Shared }

// Settled reports whether the shard is validated, and no value is left to be mended.
func (s *State) Settled() bool { return s.Validated() && len(s.Shared()) == 0 }

// Lost reports whether the shard can no longer follow a source, which has trimmed changes that it never got, or
// disagrees with it about the past. The index must then be rebuilt.
func (s *State) Lost() bool { return s.saved.Lost }

// Incomplete reports whether the build must be replaced, because of this shard or, as the catalog says, of another.
func (s *State) Incomplete(catalog *topology.View) bool {
	return s.Lost() || s.Listed(catalog).GetIncomplete()
}

// LoggedVector returns the latest crash vector under which a unique index's shard was known to have forgotten nothing.
func (s *State) LoggedVector() []*wire.Incarnation { return s.saved.LoggedVector }

// Unconfirmed reports whether a unique index's shard may lack a holder, since its disks may be old copies (unique/witness.go).
func (s *State) Unconfirmed(replica shard.Replica) bool {
	return replica.MayHaveForgotten(s.LoggedVector())
}

// Retired reports whether the shard has logged that it will answer no more queries.
func (s *State) Retired() bool { return s.saved.Retired }

// Listed returns the build as a copy of the catalog has it, or nil.
func (s *State) Listed(catalog *topology.View) *api.Index {
	table := catalog.Table(s.Table.Id)
	if table.GetDropping() {
		return nil
	}
	return topology.Build(table, s.Index.Build)
}

// Leaving reports whether the catalog is taking the build away.
// A copy that is too old to know of the shard says nothing about that.
func (s *State) Leaving(catalog *topology.View) bool {
	x := s.Listed(catalog)
	return catalog.Shard(s.ID) != nil && (x == nil || x.State != api.Index_BUILDING && x.State != api.Index_READY)
}

// Redundant reports whether another build of the index enforces all that this one does, whatever becomes of this one.
func (s *State) Redundant(catalog *topology.View) bool {
	x := s.Listed(catalog)
	return x.GetReplaces() != 0 || x.GetSuperseded()
}

// RetiredAsRedundant reports whether the build was redundant by the copy of the catalog that retired it. That is logged,
// since a later leader's copy may be older, and show as a shadow a build that has since been the only one to enforce the rule.
func (s *State) RetiredAsRedundant() bool { return s.saved.Redundant }

// HoldsUpBuild reports whether the index cannot be ready because of this shard. After a barrier that is so whatever
// the age of the copy: the catalog waits until the shard has logged that it is validated or, for a later build, retired.
func (s *State) HoldsUpBuild(catalog *topology.View) bool {
	return !s.Validated() && !s.Retired() && !s.Lost() && s.Listed(catalog).GetState() == api.Index_BUILDING
}

// Refusal says why the shard answers no queries, or is nil (P6).
// It needs the catalog, which alone knows whether the build's other shards are complete too.
func (s *State) Refusal(catalog *topology.View) *api.Error {
	switch {
	case s.Retired() || s.Leaving(catalog):
		return api.Errorf(api.Error_SHARD_GONE, "index %q has been dropped or replaced", s.Index.Name)
	case s.Incomplete(catalog):
		return api.Errorf(api.Error_INDEX_NOT_READY, "index %q fell too far behind its table, or no longer agrees with it, and is being rebuilt", s.Index.Name)
	case !s.Validated() || s.Listed(catalog).GetState() != api.Index_READY:
		return api.Errorf(api.Error_INDEX_NOT_READY, "index %q is still being built", s.Index.Name)
	}
	return nil
}
