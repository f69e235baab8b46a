package frontend

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/beat"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A node is ready if its replicas have started and caught up, and a read through it
// succeeds at some shard. The read is a real one, of no keys, so a leader without a majority fails it.
// One shard is enough: a dead shard is dead from every node, and must not take them all
// out of a load balancer. The reads are made in the background, so that /readyz, which
// needs no credentials, causes no work.

const (
	// probeTimeout outlasts a failover.
	probeTimeout = time.Second
	// probeWidth is how many shards are tried at once, when the last good one has failed.
	probeWidth = 8
	// After a power cut every node searches for many seconds. So in a large cluster only one search in so many is that wide.
	narrowProbes            = 4
	readyPause, notYetPause = time.Second, 20 * time.Millisecond
)

// WatchReadiness keeps /readyz and gRPC's health service current until the context ends. It must follow Attach.
func (s *Server) WatchReadiness(ctx context.Context) {
	b := s.backend.Load()
	host := b.Host
	var good api.ShardID
	for {
		if host.Started() && host.CaughtUp() && !s.keysUnconfirmed(b) {
			good = s.findServingShard(host, good)
		}
		s.serving.Store(good != 0)
		pause, health := readyPause, grpc_health_v1.HealthCheckResponse_SERVING
		if good == 0 {
			pause, health = notYetPause, grpc_health_v1.HealthCheckResponse_NOT_SERVING
		}
		s.health.SetServingStatus("", health)
		select {
		case <-ctx.Done():
			return
		case <-beat.Next(pause):
		}
	}
}

// ready says why this node should get no requests, or returns nil.
func (s *Server) ready() error {
	b, err := s.attached()
	switch {
	case s.stopping.Load():
		return api.Errorf(api.Error_UNAVAILABLE, "this node is stopping")
	case err != nil:
		return err
	case !b.Host.Started():
		return api.Errorf(api.Error_UNAVAILABLE, "this node is asking its peers what it has missed")
	case s.keysUnconfirmed(b):
		return s.errKeysUnconfirmed()
	case !b.Host.CaughtUp():
		return api.Errorf(api.Error_UNAVAILABLE, "this node is fetching the writes that it has missed")
	case !s.serving.Load():
		return api.Errorf(api.Error_UNAVAILABLE, "this node finds no shard that answers; see `ledgerline status`")
	}
	return nil
}

// findServingShard returns a shard that has just answered a read, or 0.
func (s *Server) findServingShard(host Host, last api.ShardID) api.ShardID {
	view := host.View()
	if inService(view, view.Shard(last)) && probe(host, last) != 0 {
		s.misses = 0
		return last
	}
	shards := sampleShards(view, s.Transport.Identity().Node.Id)
	if len(shards) == 0 {
		return probe(host, api.CatalogShard) // With no table, to serve is to be able to create one.
	}
	if s.misses++; s.misses%narrowProbes != 1 && view.Size() > probeWidth {
		shards = []api.ShardID{shards[rand.IntN(len(shards))]}
	}
	return probe(host, shards...)
}

func inService(view *topology.View, s *api.Shard) bool {
	return s.GetKind() == api.Shard_BASE && !view.Table(s.Table).GetDropping()
}

// sampleShards draws base shards. Half are this node's own, if it has so many, since a partition may leave it only those.
func sampleShards(view *topology.View, self api.NodeID) []api.ShardID {
	shards := slices.DeleteFunc(view.Shards(), func(s *api.Shard) bool { return !inService(view, s) })
	rand.Shuffle(len(shards), func(i, j int) { shards[i], shards[j] = shards[j], shards[i] })
	var own, others []api.ShardID
	for _, s := range shards {
		if len(own) < probeWidth/2 && slices.ContainsFunc(s.Members, func(m *api.Member) bool { return m.Node == self }) {
			own = append(own, s.Id)
		} else {
			others = append(others, s.Id)
		}
	}
	return append(own, others[:min(len(others), probeWidth-len(own))]...)
}

// probe returns the first of some shards to answer a read, or 0.
func probe(host Host, shards ...api.ShardID) api.ShardID {
	answered := make(chan api.ShardID, len(shards))
	for _, id := range shards {
		req := &wire.Request{Op: &wire.Request_Read{Read: &wire.Read{}}}
		if id == api.CatalogShard {
			read := &wire.CatalogRequest_Read{Read: host.View().Read()}
			req.Op = &wire.Request_Catalog{Catalog: &wire.CatalogRequest{Op: read}}
		}
		host.Call(id, req, probeTimeout, func(reply *wire.Reply) {
			if reply.Error == nil {
				answered <- id
			} else {
				answered <- 0
			}
		})
	}
	stuck := time.After(2 * probeTimeout) // A lane that does not run cannot time a call out.
	for range shards {
		select {
		case id := <-answered:
			if id != 0 {
				return id
			}
		case <-stuck:
			return 0
		}
	}
	return 0
}
