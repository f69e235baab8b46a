package topology

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// AllowsTieBreaks reports whether a shard that demotes one of its voters is to let the catalog choose between the
// other two (replication/rejoin/tiebreak.go). The price is that a reboot of either then needs the catalog. That buys
// nothing if the catalog is on the same three nodes, since it stops whenever the shard does.
func (v *View) AllowsTieBreaks(shard api.ShardID, voters []*api.Member) bool {
	if shard == api.CatalogShard || len(voters) != 3 || version.Behind(v.Format) {
		return false
	}
	return slices.ContainsFunc(v.Shard(api.CatalogShard).GetMembers(), func(m *api.Member) bool {
		return !slices.ContainsFunc(voters, func(voter *api.Member) bool { return voter.Node == m.Node })
	})
}
