// Package aggregate carries the refreshes between many index shards and many base shards in few calls.
//
// Every index shard refreshes every source twice a second, and a call for each pair would be most of an idle
// cluster's work. So the leader of the first shard in a span of the table is also that span's aggregator. It gathers
// one call from each index shard, makes one to each source, and deals the answers out again.
//
// It keeps nothing between rounds and reads neither the fetches nor their answers. Each still reaches its
// source after it was sent, so to the rules of freshness and leases the aggregator is only a slow stretch of network.
// It also collects the summaries of the sources (base/summary.go), and gives each index shard the changes listed for it.
package aggregate

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/shortcut"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A round does not wait longer for a source. The index shards then ask that one themselves.
const sourceTimeout = 2 * shard.TickInterval

// Index shards that want summaries are too many to do that, so their round waits until the next is nearly due.
const summaryTimeout = 6 * shard.TickInterval

// Aggregator is one leader's part in that. The zero value is ready.
type Aggregator struct {
	round *round // nil unless refreshes are being gathered
}

// round is one gathering of refreshes. Open requests bound it.
type round struct {
	callers []caller
	sources []*source // in order of first mention
	byShard map[api.ShardID]*source
	// spans has each list of sources whose summaries some caller wants. There is more than one only around a cutover.
	spans []*summarizedSpan
}

// summarizedSpan is the summaries of some sources. Their words are the same for all callers.
type summarizedSpan struct {
	sources []api.ShardID
	words   []uint64
	changes map[api.ShardID]*wire.Summaries // by the index shards that have called
}

type caller struct {
	req   *shard.Request
	reply *wire.RefreshesReply
}

// source is a round's call to one base shard. Each of its answers has a place among some caller's feeds.
type source struct {
	shard     api.ShardID
	refreshes wire.Refreshes
	places    []*[]byte
}

// Add adds an index shard's refreshes to the next round.
func (a *Aggregator) Add(term shard.Term, req *shard.Request, all *wire.Refreshes) {
	if a.round == nil {
		a.round = &round{byShard: map[api.ShardID]*source{}}
		term.After(wire.GatherTime, func() { a.sendRound(term) })
	}
	r, feeds := a.round, make([][]byte, len(all.Fetches))
	reply := &wire.RefreshesReply{Feeds: feeds}
	r.callers = append(r.callers, caller{req, reply})
	if len(all.Summarized) > 0 {
		reply.Summaries = r.summariesFor(req.From.Shard, all.Summarized)
	}
	for i, fetch := range all.Fetches {
		s := r.source(all.Shards[i])
		s.refreshes.Shards = append(s.refreshes.Shards, req.From.Shard)
		s.refreshes.Nodes = append(s.refreshes.Nodes, req.From.Node)
		s.refreshes.Fetches = append(s.refreshes.Fetches, fetch)
		s.places = append(s.places, &feeds[i])
	}
}

func (r *round) source(id api.ShardID) *source {
	s := r.byShard[id]
	if s == nil {
		s = &source{shard: id}
		r.sources, r.byShard[id] = append(r.sources, s), s
	}
	return s
}

// summariesFor returns an index shard's part of some sources' summaries, which is filled in as they answer.
func (r *round) summariesFor(index api.ShardID, sources []api.ShardID) *wire.Summaries {
	at := slices.IndexFunc(r.spans, func(sp *summarizedSpan) bool { return slices.Equal(sp.sources, sources) })
	if at < 0 {
		words := make([]uint64, wire.SummaryWords*len(sources))
		at, r.spans = len(r.spans), append(r.spans, &summarizedSpan{sources, words, map[api.ShardID]*wire.Summaries{}})
		for i, id := range sources {
			r.source(id).refreshes.Summarized = sources[i : i+1]
		}
	}
	sp := r.spans[at]
	if sp.changes[index] == nil {
		sp.changes[index] = &wire.Summaries{Words: sp.words}
	}
	return sp.changes[index]
}

// take deals out one source's summary, which is nil if that has not answered.
func (sp *summarizedSpan) take(source api.ShardID, summary *wire.Summaries) {
	at := slices.Index(sp.sources, source)
	if at < 0 || summary == nil {
		return
	}
	copy(sp.words[at*wire.SummaryWords:], summary.Words)
	for i, index := range summary.ChangedShards {
		if theirs := sp.changes[index]; theirs != nil {
			theirs.AddChange(source, summary.ChangedLsns[i])
		}
	}
}

func (a *Aggregator) sendRound(term shard.Term) {
	shortcut.Took(shortcut.Aggregator)
	r := a.round
	a.round = nil
	left, timeout := len(r.sources), sourceTimeout
	if len(r.spans) > 0 {
		timeout = summaryTimeout
	}
	for _, s := range r.sources {
		call := &wire.Request{Op: &wire.Request_Refreshes{Refreshes: &s.refreshes}}
		term.Call(s.shard, call, timeout, func(reply *wire.Reply) {
			for _, sp := range r.spans {
				sp.take(s.shard, reply.GetRefreshes().GetSummaries())
			}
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
		c.req.Reply(&wire.Reply{Result: &wire.Reply_Refreshes{Refreshes: c.reply}})
	}
}
