package durability

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// Its syncs still return, so only its reads show that anything is wrong.
func TestANodeWhoseReadsHangCountsAsDown(t *testing.T) {
	t.Parallel()
	r := newRack(t, 3)
	l := newLedger(t, r.addresses, 1000)
	l.write(400)
	r.cutPower(func() {}, 0) // That empties the caches.
	l.awaitStatus(func(status *api.StatusReply) error {
		if !slices.ContainsFunc(status.Shards, func(s *api.ShardStatus) bool { return s.Shard.Kind == api.Shard_BASE && s.Leader == idOf(status, "n1") }) {
			return errors.New("n1 leads no shard of the table")
		}
		return healthy(status)
	})

	func() {
		r.reads.Lock()
		defer r.reads.Unlock()
		ids := l.acknowledged()
		l.awaitStatus(func(status *api.StatusReply) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			for _, id := range ids[:30] { // The oldest have left the log.
				_ = l.find(ctx, id)
			}
			if slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Node.Name == "n1" && n.Up }) {
				return errors.New("n1 counts as up")
			}
			return nil
		})
		l.verify()
		l.write(30)
	}()
	l.awaitStatus(healthy)
	l.verify()
}

func idOf(status *api.StatusReply, name string) api.NodeID {
	return status.Nodes[slices.IndexFunc(status.Nodes, func(n *api.NodeStatus) bool { return n.Node.Name == name })].Node.Id
}
