package base

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Every index shard refreshes every source twice a second, and a call for each pair would be most of an idle
// cluster's work. So the leader of the first shard in a span of the table is also that span's aggregator. It gathers
// one call from each index shard, makes one to each source, and deals the answers out again.
//
// It keeps nothing between rounds and reads neither the fetches nor their answers. Each still reaches its
// source after it was sent, so to the rules of freshness and leases the aggregator is only a slow stretch of network.

// A round does not wait longer for a source. The index shards then ask that one themselves.
const sourceTimeout = 2 * shard.TickInterval

// round is one gathering of refreshes. Open requests bound it.
type round struct {
	callers []caller
	sources []*source // in order of first mention
	byShard map[api.ShardID]*source
}

type caller struct {
	req   *shard.Request
	feeds [][]byte
}

// source is a round's call to one base shard. Each of its answers has a place among some caller's feeds.
type source struct {
	shard     api.ShardID
	refreshes wire.Refreshes
	places    []*[]byte
}

// aggregate adds an index shard's refreshes to the next round.
func (l *leader) aggregate(req *shard.Request, all *wire.Refreshes) {
	if l.round == nil {
		l.round = &round{byShard: map[api.ShardID]*source{}}
		l.term.After(wire.GatherTime, l.sendRound)
	}
	r, feeds := l.round, make([][]byte, len(all.Fetches))
	r.callers = append(r.callers, caller{req, feeds})
	for i, fetch := range all.Fetches {
		s := r.byShard[all.Shards[i]]
		if s == nil {
			s = &source{shard: all.Shards[i]}
			r.sources, r.byShard[s.shard] = append(r.sources, s), s
		}
		s.refreshes.Shards = append(s.refreshes.Shards, req.From.Shard)
		s.refreshes.Nodes = append(s.refreshes.Nodes, req.From.Node)
		s.refreshes.Fetches = append(s.refreshes.Fetches, fetch)
		s.places = append(s.places, &feeds[i])
	}
}

func (l *leader) sendRound() {
	r := l.round
	l.round = nil
	left := len(r.sources)
	for _, s := range r.sources {
		l.term.Call(s.shard, &wire.Request{Op: &wire.Request_Refreshes{Refreshes: &s.refreshes}}, sourceTimeout, func(reply *wire.Reply) {
			for i, feed := range reply.GetRefreshes().GetFeeds() {
				*s.places[i] = feed
			}
			if left--; left == 0 {
				r.answer()
			}
		})
	}
}

func (r *round) answer() {
	for _, c := range r.callers {
		c.req.Reply(&wire.Reply{Result: &wire.Reply_Refreshes{Refreshes: &wire.RefreshesReply{Feeds: c.feeds}}})
	}
}
