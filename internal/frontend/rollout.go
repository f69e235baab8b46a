package frontend

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// /readyz says whether a node serves. Two stricter probes keep a rolling restart from stopping a shard:
//
//   - /readyz/stop says whether this node may be stopped now. It is for whoever asks before each stop.
//   - /readyz/rollout is for an orchestrator that only waits for the node which it has just started. It fails until any
//     node may be stopped. From then on it is /readyz, or one death would take every node out of its load balancer.
//
// Neither needs credentials, so all probes share one question to the catalog, and none names a node or a shard.

const neededLasts = 250 * time.Millisecond

type rollout struct {
	// passed says that /readyz/rollout has once succeeded.
	passed atomic.Bool

	mu sync.Mutex
	// needed or else err is the catalog's last answer, which counts until a time.
	needed []api.NodeID
	err    error
	until  time.Time
}

// mayStop says why a stop of this node could cost service, or returns nil.
func (s *Server) mayStop() error {
	needed, err := s.neededNodes()
	if err == nil && slices.Contains(needed, s.Transport.Identity().Node.Id) {
		return api.Errorf(api.Error_UNAVAILABLE, "some shard would have no majority without this node; see `ledgerline status`")
	}
	return err
}

// mayRollOn says why a rolling restart must not go on to the next node, or returns nil.
func (s *Server) mayRollOn() error {
	if s.rollout.passed.Load() {
		return s.ready()
	}
	needed, err := s.neededNodes()
	if err != nil {
		return err
	}
	if len(needed) > 0 {
		return api.Errorf(api.Error_UNAVAILABLE, "some shard cannot spare another node; see `ledgerline status`")
	}
	s.rollout.passed.Store(true)
	return nil
}

// neededNodes returns the nodes that some shard cannot spare. It fails if this node is not ready, or cannot tell.
func (s *Server) neededNodes() ([]api.NodeID, error) {
	if err := s.ready(); err != nil {
		return nil, err
	}
	b, r := s.backend.Load(), &s.rollout
	if b.JustLostPeer != nil && b.JustLostPeer() {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "another node has only just gone down")
	}
	if version.Behind(b.Host.View().Format) {
		return nil, nil // The catalog's leader may not know the question, and the upgrade must get on.
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Now().After(r.until) {
		question := &wire.CatalogRequest{Op: &wire.CatalogRequest_NeededNodes{NeededNodes: true}}
		reply, err := s.askCatalog(context.Background(), probeTimeout, question)
		r.needed, r.err, r.until = reply.GetNeeded(), err, time.Now().Add(neededLasts)
	}
	if r.err != nil {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "the catalog does not say which nodes can be spared")
	}
	return r.needed, nil
}
