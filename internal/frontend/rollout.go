package frontend

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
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
	// A cluster of one or two nodes can never spare one, so its nodes would never be put into service.
	if len(needed) > 0 && len(s.backend.Load().Host.View().Nodes()) >= api.DefaultReplicas {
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
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Now().After(r.until) {
		r.needed, r.err = s.askNeededNodes(b.Host.View().Format)
		r.until = time.Now().Add(neededLasts)
	}
	if r.err != nil {
		return nil, api.Errorf(api.Error_UNAVAILABLE, "the catalog does not say which nodes can be spared")
	}
	return r.needed, nil
}

func (s *Server) askNeededNodes(format uint32) ([]api.NodeID, error) {
	// During an upgrade the catalog's leader may not know the question, or may overlook some nodes. Any release gives its status.
	if version.Lacks(format, version.NeededNodes) {
		question := &wire.CatalogRequest{Op: &wire.CatalogRequest_Status{Status: &api.StatusRequest{}}}
		reply, err := s.askCatalog(context.Background(), probeTimeout, question)
		return catalog.NeededNodes(reply.GetStatus()), err
	}
	question := &wire.CatalogRequest{Op: &wire.CatalogRequest_NeededNodes{NeededNodes: true}}
	reply, err := s.askCatalog(context.Background(), probeTimeout, question)
	return reply.GetNeeded(), err
}
