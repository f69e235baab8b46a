package ingest

import (
	"testing"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/sys/memory"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestTheQueuesOfANodesIndexShardsFitItsMemory(t *testing.T) {
	const memoryBytes = 256 << 20
	changes, held := []*wire.Mutation{{Key: make([]byte, 1<<20)}}, 0
	pool := quota.NewPool(memory.IndexQueues(memoryBytes))
	for id := range quota.Account(16) {
		q := queue{memory: share{pool: pool, account: id, adopt: func(*shard.Request) {}}}
		for !q.full() {
			q.push(q.newBatch(nil, &wire.Feed{Mutations: changes}, nil))
		}
		if held += q.bytes; q.bytes == 0 {
			t.Errorf("queue %d takes nothing", id)
		}
	}
	if held > memoryBytes/4 {
		t.Errorf("sixteen take %d MiB", held>>20)
	}
}
