package replica

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// FullDisk leaves out nodes that are down: they are sent nothing, so stopping one lets writes go on without it.
// Learners count, for they append every entry too.
func (t *term) FullDisk() (worst *wire.FullDisk) {
	for _, m := range t.View().Shard(t.r.shard).GetMembers() {
		if peer := t.r.set.Peer(m.Node); !peer.Down && peer.Disk > worst.GetState() {
			worst = &wire.FullDisk{Node: m.Node, State: peer.Disk}
		}
	}
	return worst
}

// roomForSnapshot reports whether this node may take another chunk of one.
func (s *Set) roomForSnapshot() bool { return s.Peer(s.Self).Disk == api.Disk_OK }
