package scenarios

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/index"
	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// No leader is known to log such a command, so one is made up. Each replica would meet it, and again at each start.
func TestALoggedCommandThatFailsAnAssertionStopsNoNode(t *testing.T) {
	m := index.Open(3, memkv.New().Space(1), nil, index.Options{})
	build := &api.Index{Build: 1, Definition: &api.IndexDefinition{Partition: []string{"email"}, Unique: true}, Ranges: []*api.Range{{Shard: 3}}}
	table := &api.Table{Id: 1, Key: []string{"id"}, Ranges: []*api.Range{{Shard: 2}}, Indexes: []*api.Index{build}}
	m.Apply(wire.Encode(&wire.IndexCommand{Define: table}))
	defer func() {
		var stopped error
		if cause := recover(); cause != nil {
			if stopped = fmt.Errorf("%v", cause); !strings.Contains(stopped.Error(), "a unique value is never spread") {
				t.Fatal(stopped)
			}
		}
		xfail.Known(t, "a failed assertion in Apply stops every replica's node", stopped)
	}()
	m.Apply(wire.Encode(&wire.IndexCommand{Spread: &api.Spread{Value: []byte("ann"), Width: 2}}))
}
