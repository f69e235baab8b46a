package trail

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
)

// Shard 1 loses some transactions. The shards trim at different rates, and go on committing while they are compared.
func TestExactlyTheLostTransactionsAreFound(t *testing.T) {
	for seed, keyBytes := range []int{10, 1500, 8000} {
		random, shards := rand.New(rand.NewPCG(uint64(seed), 0)), []api.ShardID{1, 2, 3}
		spaces, ends := map[api.ShardID]kv.Space{}, map[api.ShardID]uint64{}
		for _, shard := range shards {
			spaces[shard] = memkv.New().Space(1)
		}
		var sequence uint64
		commit := func(lostAt api.ShardID) {
			sequence++
			whole := &api.TrailEntry{Sequence: sequence, TimeMs: int64(sequence) * 1000}
			for _, shard := range []api.ShardID{1, shards[1+random.IntN(2)]} {
				whole.Writes = append(whole.Writes, &api.TrailWrite{Shard: shard, Key: bytes.Repeat([]byte{1}, keyBytes)})
			}
			for _, w := range whole.Writes {
				if w.Shard != lostAt {
					ends[w.Shard] = Rows('y').Append(spaces[w.Shard], ends[w.Shard], EntryFor(w.Shard, whole))
				}
			}
		}
		var lost, found []uint64
		for i := range 4000 {
			if i > 3800 && random.IntN(10) == 0 {
				commit(1)
				lost = append(lost, sequence)
			} else {
				commit(0)
			}
		}
		if first := Rows('y').Read(spaces[1], 0); ends[1]-first.Next > keptBytes+trimBytes {
			t.Errorf("a trail has over %d bytes", ends[1]-first.Next)
		}
		partial, _, err := Compare(t.Context(), func(_ context.Context, req *api.TrailRequest) (*api.TrailReply, error) {
			commit(0)
			return Rows('y').Read(spaces[req.Shard], req.From), nil
		}, shards)
		for _, p := range partial {
			found = append(found, p.Sequence)
		}
		if err != nil || !slices.Equal(found, lost) {
			t.Errorf("with keys of %d bytes it finds %v and %v, and not %v", keyBytes, found, err, lost)
		}
	}
}
