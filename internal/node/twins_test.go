package node

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/transport"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Both have opened their ports, and neither serves yet. They get there together if each has stood by for the other,
// and the copy was adopted, since each then starts again at its first look. An error here ends the process.
func TestOneOfANodeAndItsAdoptedCopyRunsIfTheyStartTogether(t *testing.T) {
	t.Parallel()
	log, dialer := slog.New(slog.DiscardHandler), &transport.Dialer{}
	identity := func(run uint64) *wire.Identity { return &wire.Identity{Run: run, Node: &api.Node{Id: 1, Store: 7}} }
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	refused := 0
	for run, other := range map[uint64]uint64{1: 2, 2: 1} {
		links, err := transport.New(identity(run), 1, dialer, log)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { links.Close() })
		n := &node{dataDir: &datadir.Dir{}, transport: links, dialer: dialer}
		listed := &api.Node{Id: 1, Address: servePeer(t, discoverable{identity: identity(other)})}
		view := new(topology.View).Apply(&api.Delta{Version: 1, Nodes: []*api.Node{listed}})
		for ctx.Err() == nil { // On a busy machine a look can time out, and so find nobody.
			began := time.Now()
			if n.refuseCopy(ctx, 1, view) != nil {
				refused++
				break
			} else if time.Since(began) < originalLook {
				break
			}
		}
	}
	var broken error
	switch refused {
	case 0:
		t.Fatal("both go on")
	case 2:
		broken = errors.New("each takes itself for the copy, and exits")
	}
	xfail.Known(t, "a node and its adopted copy that start together can both exit", broken)
}

// An original that wakes beside its running copy is refused too, and cannot tell which of the two it is.
func TestARefusedTwinDoesNotClaimToBeTheCopy(t *testing.T) {
	said := (&node{dataDir: &datadir.Dir{}}).copyOf("n2:7000").Error()
	if !strings.Contains(said, "or its original") || !strings.Contains(said, "if this is the one to keep") {
		t.Errorf("it says: %s", said)
	}
}
