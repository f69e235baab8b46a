package ingest

import (
	"fmt"
	"testing"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestTheQueuesOfANodesIndexShardsFitItsMemory(t *testing.T) {
	const memoryBytes = 256 << 20
	changes, held := []*wire.Mutation{{Key: make([]byte, 1<<20)}}, 0
	for range 16 {
		var q queue
		for !q.full() {
			q.push(q.newBatch(nil, &wire.Feed{Mutations: changes}, nil))
		}
		held += q.bytes
	}
	var broken error
	if held > memoryBytes {
		broken = fmt.Errorf("sixteen take %d MiB", held>>20)
	}
	xfail.Known(t, "the queues of index shards have no common bound", broken)
}
