package trail

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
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
		compared, err := Compare(t.Context(), func(_ context.Context, req *api.TrailRequest) (*api.TrailReply, error) {
			commit(0)
			return Rows('y').Read(spaces[req.Shard], req.From), nil
		}, shards)
		for _, p := range compared.Partial {
			found = append(found, p.Sequence)
		}
		if err != nil || !slices.Equal(found, lost) {
			t.Errorf("with keys of %d bytes it finds %v and %v, and not %v", keyBytes, found, err, lost)
		}
	}
}

// Shard 1 loses the first transaction, and both shards then commit more than their trails keep.
func TestALostTransactionIsNamedHoweverManyFollowIt(t *testing.T) {
	shards, ends := []api.ShardID{1, 2}, map[api.ShardID]uint64{}
	spaces := map[api.ShardID]kv.Space{1: memkv.New().Space(1), 2: memkv.New().Space(1)}
	var sequence uint64
	commit := func(at ...api.ShardID) {
		sequence++
		key := bytes.Repeat([]byte{1}, 2000)
		whole := &api.TrailEntry{Sequence: sequence, TimeMs: int64(sequence) * 1000, Writes: []*api.TrailWrite{{Shard: 1, Key: key}, {Shard: 2, Key: key}}}
		for _, shard := range at {
			ends[shard] = Rows('y').Append(spaces[shard], ends[shard], EntryFor(shard, whole))
		}
	}
	named := func() bool {
		found, err := Compare(t.Context(), func(_ context.Context, req *api.TrailRequest) (*api.TrailReply, error) {
			return Rows('y').Read(spaces[req.Shard], req.From), nil
		}, shards)
		if err != nil {
			t.Fatal(err)
		}
		listed := slices.ContainsFunc(slices.Concat(found.Partial, found.Untold), func(p *Partial) bool { return p.Sequence == 1 })
		if admits := found.CompleteSinceMs > 1000; admits == listed {
			t.Errorf("the list is said to be complete since %d, and has the transaction: %t", found.CompleteSinceMs, listed)
		}
		return listed
	}
	if commit(2); !named() {
		t.Fatal("the transaction is not named even at once")
	}
	for ends[2] <= keptBytes+trimBytes {
		commit(shards...)
	}
	var unnamed error
	if !named() {
		unnamed = errors.New("it is listed neither as in part nor as unknown")
	}
	xfail.Known(t, "a partial transaction that is older than the trails goes unnamed", unnamed)
}

func TestAComparisonBeginsAgainWhileItsShardsAreReplaced(t *testing.T) {
	const final = 3 * maxRelistings
	read := func(_ context.Context, req *api.TrailRequest) (*api.TrailReply, error) {
		if req.Shard < final {
			return nil, api.Errorf([]api.Error_Code{api.Error_SHARD_GONE, api.Error_NOT_FOUND}[req.Shard%2], "split")
		}
		return &api.TrailReply{}, nil
	}
	for step := range api.ShardID(2) {
		var listed api.ShardID
		_, err := CompareListed(t.Context(), read, func() ([]api.ShardID, error) {
			listed += step
			return []api.ShardID{listed}, nil
		})
		if changes := step > 0; changes != (err == nil) {
			t.Errorf("got %v (the list changes: %v)", err, changes)
		}
	}
}
