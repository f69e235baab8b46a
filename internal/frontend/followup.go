package frontend

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A node that was away may take itself for a member of the catalog, although its replica has been rebuilt on a node
// that is now down. Its give-up then reaches nobody who can act on it. So until the catalog is up, the node goes on
// watching, and gives the order once more if such a member turns up. The watch has no break: if a lost node is heard,
// or this one stalls, writes may have been taken of which the operator knew nothing, and the order lapses.

const (
	followUpFor      = time.Hour
	followUpInterval = 500 * time.Millisecond
)

var errCatalogIsUp = errors.New("the catalog is up")

// followUps owns the goroutine that follows the latest give-up.
type followUps struct {
	mu      sync.Mutex
	cancel  context.CancelFunc
	stopped bool
	running sync.WaitGroup
}

// start runs f in place of any earlier one, and returns what ends it.
func (u *followUps) start(account quota.Account, f func(context.Context)) context.CancelFunc {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.cancel != nil {
		u.cancel()
	}
	ctx, cancel := context.WithTimeout(quota.NewContext(context.Background(), account), followUpFor)
	if u.cancel = cancel; !u.stopped {
		u.running.Go(func() { f(ctx) })
	}
	return u.cancel
}

func (u *followUps) stop() {
	u.mu.Lock()
	if u.stopped = true; u.cancel != nil {
		u.cancel()
	}
	u.mu.Unlock()
	u.running.Wait()
}

// followUp passes on an order that was given by a view.
func (a admin) followUp(ctx context.Context, b *Backend, given *topology.View, order *wire.Lost, ifNoLoss bool) {
	lost := order.CloneVT()
	if lost.Replicas = nil; len(lost.Nodes) == 0 { // A damaged replica may have been mended since.
		return
	}
	var view *topology.View
	err := a.watchSilence(ctx, b.Host, lost, func(watched context.Context) (err error) {
		view, err = a.awaitNewMember(watched, b.Host, given, lost, ifNoLoss)
		return err
	})
	if refusal := a.checkUnheard(b, lost); err == nil && refusal != nil {
		err = refusal
	}
	if err == nil {
		_, _, err = a.order(ctx, view, lost)
	}
	if err != nil && !errors.Is(err, errCatalogIsUp) && !errors.Is(ctx.Err(), context.Canceled) {
		a.Log.Warn("a give-up that the catalog has not recorded is no longer passed on; see `ledgerline status`", "reason", err)
	}
}

// awaitNewMember returns a view by which the catalog can go on, with a running member that an earlier view lacked.
func (a admin) awaitNewMember(ctx context.Context, host Host, earlier *topology.View, lost *wire.Lost, ifNoLoss bool,
) (*topology.View, error) {
	isNew := func(m *api.Member) bool {
		same := func(known *api.Member) bool { return known.Replica == m.Replica }
		return !lost.Includes(m) && !slices.ContainsFunc(earlier.Shard(api.CatalogShard).GetMembers(), same)
	}
	for {
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(followUpInterval):
		}
		read := &wire.CatalogRequest{Op: &wire.CatalogRequest_Read{Read: host.View().Read()}}
		if _, err := a.askCatalog(ctx, surveyTimeout, read); err == nil {
			return nil, errCatalogIsUp
		}
		view := host.View()
		members := view.Shard(api.CatalogShard).GetMembers()
		if !slices.ContainsFunc(members, isNew) {
			continue
		}
		heard, _, err := a.checkSurvivors(ctx, host, view, lost, ifNoLoss)
		answers := func(m *api.Member) bool { _, alive := heard[m.Node]; return alive && isNew(m) }
		if err == nil && slices.ContainsFunc(members, answers) {
			return view, nil
		}
	}
}
