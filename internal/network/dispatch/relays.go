package dispatch

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// relays remembers how many relays the much-read values have, as their last
// pages said. It is only a hint: any shard of an index gives the right answer.
// A slot holds the high bits of a value's id, and the number in its low bits.
type relays [256]atomic.Uint64

const maxRelays = 1<<16 - 1

// draw returns the bucket whose shard is to be asked. The relays are the first buckets that another node leads than
// the value's own, so that none takes time from its lane. In a cluster without such buckets any will do.
func (r *relays) draw(id uint64, view *topology.View, ranges []*api.Range, value []byte) int {
	n := int(r.of(id))
	if n == 0 {
		return 0
	}
	first := topology.Locate(ranges, schema.Hash(value))
	leaderOf := func(bucket int) api.NodeID {
		return view.Shard(ranges[(first+bucket)%len(ranges)].Shard).GetPreferredLeader()
	}
	drawn, own, found := rand.IntN(n), leaderOf(0), 0
	for bucket := 1; bucket < len(ranges); bucket++ {
		if leaderOf(bucket) == own {
			continue
		}
		if found++; found > drawn {
			return bucket
		}
	}
	return 1 + drawn
}

func (r *relays) of(id uint64) uint32 {
	if slot := r[uint8(id)].Load(); slot^id <= maxRelays {
		return uint32(slot & maxRelays)
	}
	return 0
}

// note takes what a page said. A query that failed says 0, in case its relay was the cause.
func (r *relays) note(id uint64, n uint32) {
	n = min(n, maxRelays)
	if n != r.of(id) {
		r[uint8(id)].Store(id&^maxRelays | uint64(n))
	}
}

// followerOf returns the pick for the replica after a shard's preferred leader. All clients agree on it, so that it has many queries to merge.
func followerOf(s *api.Shard) uint16 {
	leader := slices.IndexFunc(s.GetMembers(), func(m *api.Member) bool { return m.Node == s.PreferredLeader })
	return uint16(leader + 1)
}
