package index

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A page is a right answer to every identical query that came before work on it
// began, and to none that came later. So a dear query is begun at most once in
// each gap, for all who have asked meanwhile. Nothing is cached, and the cost of a
// value no longer grows with its readers. One who asks alone does not wait.
//
// Queries with tokens are not shared: they are seldom alike.

const (
	// Any query is shared once so many pages wait for their round. Otherwise a shard that
	// is slow loses its leases, checks every row of every page, and gets slower still.
	crowd = 32
	// A value's gap is this long for each of its buckets.
	bucketGap = 150 * time.Microsecond
	// A relay's gap is as long as so many queries take at the hot rate.
	relayGapQueries = 16
	maxGap          = 10 * time.Millisecond
)

// sharing holds, by query, those that wait for its gap to end. It must not outlive the timers of its Env.
type sharing map[string][]*shard.Request

// share calls serve with a joint request, which stands for this one and n-1
// others. The host does not know of it, so serve must end it by its deadline.
func (s sharing) share(env shard.Env, req *shard.Request, q *api.QueryRequest, gap time.Duration, serve func(joint *shard.Request, n int)) {
	key := string(wire.Encode(q))
	waiting, inGap := s[key]
	if s[key] = append(waiting, req); !inGap {
		s.begin(env, key, min(gap, maxGap), serve)
	}
}

// begin serves those who wait, and calls itself again once the gap has ended.
func (s sharing) begin(env shard.Env, key string, gap time.Duration, serve func(*shard.Request, int)) {
	all, ended := s[key], false
	if len(all) == 0 {
		delete(s, key)
		return
	}
	s[key] = nil
	endGap := func() {
		if !ended {
			ended = true
			s.begin(env, key, gap, serve)
		}
	}
	env.After(gap, endGap)
	joint := shard.NewRequest(all[0].Request, shard.Address{}, 0, func(reply *wire.Reply) {
		for _, req := range all {
			req.Reply(reply)
		}
		if len(all) == 1 && len(s[key]) == 0 {
			endGap() // Nobody else is asking, so a caller who asks again need not wait.
		}
	})
	for _, req := range all {
		joint.Deadline = max(joint.Deadline, req.Deadline)
		if req.Account != joint.Account && joint.Account != 0 {
			// No account's lack of room may fail another's query.
			joint.Request = &wire.Request{CatalogVersion: joint.CatalogVersion, Op: joint.Op}
		}
	}
	joint.Memory = all[0].Memory
	serve(joint, len(all))
}

// relayable reports whether a query is for another shard's value, and may be passed on.
func (m *machine) relayable(p plan) bool {
	return !m.unique() && len(p.positions) == 0 && !m.isFirstBucket(p.Value)
}

// relay passes a query on. Clients send it those of a much-read value, whose first
// bucket then hears of them only once in each gap. A relay keeps nothing and
// vouches for nothing, so any replica can be one, even if its shard has no leader.
func (m *machine) relay(env shard.Env, among sharing, req *shard.Request, p plan) {
	q, gap := req.GetQuery(), relayGapQueries*time.Second/time.Duration(m.options.HotReads)
	among.share(env, req, q, gap, func(joint *shard.Request, n int) {
		ask := &wire.Request{CatalogVersion: joint.CatalogVersion, Account: joint.Account, Op: &wire.Request_Relay{Relay: &wire.Relay{Query: q, Queries: uint32(n)}}}
		env.Call(schema.BucketShard(m.index.Ranges, p.Value, 0), ask, joint.Deadline-env.Now(), joint.Reply)
	})
}
