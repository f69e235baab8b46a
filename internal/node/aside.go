package node

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/host"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/sys/beat"
)

// watchSetAside notices when an operator has taken a store away. The agent cannot look for itself, since it must not wait for the disk.
func (n *node) watchSetAside(ctx context.Context) {
	for sleep(ctx, beat.Until(time.Second)) {
		n.findSetAside()
	}
}

func (n *node) findSetAside() {
	paths := n.dataDir.SetAside()
	n.setAside.Store(&paths)
}

// otherHistories is nil if the node has nothing to do with any.
func (n *node) otherHistories(h *host.Host) *api.OtherHistories {
	other := &api.OtherHistories{SetAside: *n.setAside.Load(), Shelved: h.Shelved(), Copied: h.Origin() != fingerprint.Own}
	for _, id := range h.Rivals() {
		other.Rivals = append(other.Rivals, cmp.Or(n.transport.Locate(id).GetName(), fmt.Sprint("number ", id)))
	}
	if other.SizeVT() == 0 {
		return nil
	}
	return other
}
