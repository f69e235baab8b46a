package dispatch

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// relays remembers how many relays the much-read values have, as their last
// pages said. It is only a hint: any shard of an index gives the right answer.
type relays struct {
	// A slot holds the high bits of a value's id, and the number in its low bits.
	slots [256]atomic.Uint64
	// outUntil has, by the low bits of their ids, until when shards are left out of the draw.
	outUntil [256]atomic.Int64
}

const (
	maxRelays, relaysAfterRefusal = 1<<16 - 1, 8
	// A relay that was out is tried again after this long.
	relayOutFor = 2 * time.Second
)

// draw returns the bucket whose shard is to be asked. The relays are the first buckets that another node leads than
// the value's own, so that none takes time from its lane. In a cluster without such buckets any will do.
func (r *relays) draw(id uint64, view *topology.View, ranges []*api.Range, value []byte, now func() time.Duration) int {
	n := int(r.of(id))
	if n == 0 {
		return 0
	}
	first := topology.Locate(ranges, schema.Hash(value))
	shardOf := func(bucket int) api.ShardID { return ranges[(first+bucket)%len(ranges)].Shard }
	leaderOf := func(bucket int) api.NodeID { return view.Shard(shardOf(bucket)).GetPreferredLeader() }
	isOut := func(bucket int) bool {
		until := time.Duration(r.outUntil[uint8(shardOf(bucket))].Load())
		return until != 0 && now() < until
	}
	drawn, own, found := rand.IntN(n), leaderOf(0), 0
	for bucket := 1; bucket < len(ranges); bucket++ {
		if leaderOf(bucket) == own || isOut(bucket) {
			continue
		}
		if found++; found > drawn {
			return bucket
		}
	}
	if bucket := (1 + drawn) % len(ranges); !isOut(bucket) {
		return bucket
	}
	return 0
}

// passRelay takes a call whose relay is out to the value's own shard. A relay that is only slow
// keeps its calls, since it is most likely waiting for that very shard.
func (k *call) passRelay(ctx context.Context) (done bool) {
	k.owner.relays.outUntil[uint8(k.target.shard)].Store(int64(k.owner.timer.now() + relayOutFor))
	return k.start(ctx, target{shard: k.target.relays}, false)
}

func (r *relays) of(id uint64) uint32 {
	if slot := r.slots[uint8(id)].Load(); slot^id <= maxRelays {
		return uint32(slot & maxRelays)
	}
	return 0
}

// learn takes a query's outcome. A shard that a crowd has overloaded sends few pages, and so cannot tell
// everybody of its relays. A refusal therefore stands for some, until the next page says otherwise.
func (r *relays) learn(id uint64, mayRelay bool, page *api.QueryReply, err error) {
	switch {
	case !mayRelay:
	case err == nil:
		r.note(id, page.GetRelays())
	case asError(err).Code == api.Error_OVERLOADED:
		r.note(id, max(r.of(id), relaysAfterRefusal))
	case asError(err).Code == api.Error_UNAVAILABLE: // Its relay may have been the cause.
		r.note(id, 0)
	}
}

func (r *relays) note(id uint64, n uint32) {
	n = min(n, maxRelays)
	if n != r.of(id) {
		r.slots[uint8(id)].Store(id&^maxRelays | uint64(n))
	}
}

// followerOf returns the pick for the replica after a shard's preferred leader. All clients agree on it, so that it has many queries to merge.
func followerOf(s *api.Shard) uint16 {
	leader := slices.IndexFunc(s.GetMembers(), func(m *api.Member) bool { return m.Node == s.PreferredLeader })
	return uint16(leader + 1)
}
