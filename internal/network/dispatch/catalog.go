package dispatch

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// refreshTimeout outlasts a failover of the catalog.
	refreshTimeout = 1500 * time.Millisecond
	// RefreshGap bounds what one client can ask of the catalog.
	RefreshGap = 10 * time.Millisecond
	// backgroundGap does the same for refreshes that nobody waits for.
	backgroundGap = 100 * time.Millisecond
)

// catalog is the dispatcher's copy. It is never polled: a copy that is behind shows
// itself when a node refuses a request, or when the copy would.
type catalog struct {
	view atomic.Pointer[topology.View]

	mu sync.Mutex
	// next has not begun, so whoever joins it learns of all that happened before.
	next         *refresh
	running      bool
	backgroundAt time.Time
}

// refresh is one request to the catalog's leader, shared by all who need it.
type refresh struct {
	done chan struct{}
	err  error
}

// Refresh returns nil once the copy has every change made before the call.
func (d *Dispatcher) Refresh(ctx context.Context) error {
	return d.awaitRefresh(ctx, d.Deadline(ctx, time.Now()))
}

// View returns the copy.
func (d *Dispatcher) View() *topology.View {
	view := d.catalog.view.Load()
	if d.config.Local != nil {
		if given := d.config.Local.View(); given.Version > view.Version {
			d.Adopt(given)
			return given
		}
	}
	return view
}

// Adopt moves the copy forward to a view, if that is newer, and forgets what has gone from it.
func (d *Dispatcher) Adopt(view *topology.View) { d.adopt(view, false) }

// adopt leaves one history for another, as it must after a restore, only if the catalog's leader has confirmed that.
func (d *Dispatcher) adopt(view *topology.View, confirmed bool) {
	for {
		old := d.catalog.view.Load()
		if next, had := view.History(), old.History(); next.Compare(had) != topology.Ahead && (!confirmed || !next.Diverged(had)) {
			return
		}
		if d.catalog.view.CompareAndSwap(old, view) {
			break
		}
	}
	builds := map[api.BuildID]bool{}
	for _, table := range view.Tables() {
		for _, index := range table.Indexes {
			builds[index.Build] = true
		}
	}
	d.indexes.retain(func(build api.BuildID) bool { return builds[build] })
	d.unfinished.retain(func(build api.BuildID) bool { return builds[build] })
	d.links.retain(func(node api.NodeID) bool { return view.Node(node) != nil })
	d.wakeAll()
}

// awaitRefresh returns nil once the copy has every change made before the call.
func (d *Dispatcher) awaitRefresh(ctx context.Context, deadline time.Time) error {
	d.catalog.mu.Lock()
	r := d.joinRefresh()
	d.catalog.mu.Unlock()
	if r == nil {
		return Closed()
	}
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
	case <-time.After(time.Until(deadline)):
	}
	return api.Errorf(api.Error_UNAVAILABLE, "the catalog did not answer in time")
}

// refreshSoon refreshes the copy in the background, since it may be behind.
func (d *Dispatcher) refreshSoon() {
	now := time.Now()
	d.catalog.mu.Lock()
	defer d.catalog.mu.Unlock()
	if now.Sub(d.catalog.backgroundAt) >= backgroundGap {
		d.catalog.backgroundAt = now
		d.joinRefresh()
	}
}

// joinRefresh needs catalog.mu. It returns nil if the client is closed.
func (d *Dispatcher) joinRefresh() *refresh {
	if !d.catalog.running {
		d.catalog.running = d.crew.Go(d.runRefreshes)
		if !d.catalog.running {
			return nil
		}
	}
	if d.catalog.next == nil {
		d.catalog.next = &refresh{done: make(chan struct{})}
	}
	return d.catalog.next
}

func (d *Dispatcher) runRefreshes() {
	for {
		d.catalog.mu.Lock()
		r := d.catalog.next
		d.catalog.next, d.catalog.running = nil, r != nil
		d.catalog.mu.Unlock()
		if r == nil {
			return
		}
		ctx, cancel := context.WithTimeout(d.crew.Life, refreshTimeout)
		view, err := d.config.ReadCatalog(ctx, d.View())
		cancel()
		if err == nil {
			d.adopt(view, true)
		}
		r.err = err
		close(r.done)
		time.Sleep(RefreshGap)
	}
}

// resolve calls find with the copy. A refusal might only show that the copy is
// behind, so it counts when find repeats it after a refresh, or when a shard
// confirms it (unfinished.go). If the catalog is down the copy still decides,
// except that it cannot prove something absent, an index not ready, or the data format old. Such a
// call waits for the catalog as it would for any shard, until its deadline.
func (d *Dispatcher) resolve(ctx context.Context, deadline time.Time, find func(*topology.View) error) *api.Error {
	err := find(d.View())
	if err == nil {
		return nil
	}
	if u, ok := errors.AsType[*unfinished](err); ok && d.confirm(ctx, deadline, u) {
		return asError(err)
	}
	for {
		stale := d.awaitRefresh(ctx, deadline)
		view := d.View()
		err = find(view)
		if err == nil {
			return nil
		}
		refusal := asError(err)
		if stale == nil {
			return view.WithLag(refusal, d.TimeForIDs())
		}
		cause := asError(stale)
		code := refusal.Code
		if code == api.Error_NOT_FOUND || code == api.Error_INDEX_NOT_READY || code == api.Error_CURSOR_EXPIRED ||
			refusal.Reason == api.Error_NEEDS_UPGRADE {
			code = cause.Code
			if code == api.Error_UNAVAILABLE && ctx.Err() == nil && d.crew.Life.Err() == nil && time.Now().Before(deadline) {
				continue
			}
		}
		return api.Errorf(code, "%s, as far as is known without the catalog: %s", refusal.Message, cause.Message)
	}
}

func tableNamed(view *topology.View, name string) (*api.Table, error) {
	table, refusal := view.ServingTable(name)
	if refusal != nil {
		return nil, refusal
	}
	return table, nil
}

// errAtBase says that a name is that of a local index, or is empty and so means the table itself.
var errAtBase = errors.New("the base shards hold this index")

// readyIndex returns an index that answers queries, and its compiled definition.
func (d *Dispatcher) readyIndex(view *topology.View, tableName, name string) (*api.Index, *schema.Index, error) {
	table, err := tableNamed(view, tableName)
	if err != nil {
		return nil, nil, err
	}
	if name == "" || topology.LocalIndexNamed(table, name) != nil {
		return nil, nil, errAtBase
	}
	switch index, refusal := view.ServingIndex(table, name); {
	case refusal != nil:
		return nil, nil, refusal
	case index.State == api.Index_FAILED:
		return nil, nil, BuildFailed(index)
	case index.State != api.Index_READY && topology.AwaitsMending(index):
		return nil, nil, api.Errorf(api.Error_INDEX_NOT_READY, "index %q is being rebuilt, and waits for the records that its status lists to be mended", name)
	case index.State != api.Index_READY:
		return nil, nil, api.Errorf(api.Error_INDEX_NOT_READY, "index %q is still being built; query it once it is ready", name)
	default:
		return index, d.compiled(table, index), nil
	}
}

func (d *Dispatcher) compiled(table *api.Table, index *api.Index) *schema.Index {
	return d.indexes.get(index.Build, func() *schema.Index { return schema.NewIndex(table, index.Definition) })
}

// ExpectReady brings the copy up to an index that is known to be ready, or it would call that unready if the catalog went down.
func (d *Dispatcher) ExpectReady(ctx context.Context, name *api.IndexName) {
	_ = d.resolve(ctx, d.Deadline(ctx, time.Now()), func(view *topology.View) error {
		if _, _, err := d.readyIndex(view, name.Table, name.Index); !errors.Is(err, errAtBase) {
			return err
		}
		return nil
	})
}

// BuildFailed returns the error for a query of an index whose build has failed.
func BuildFailed(index *api.Index) error {
	var example string
	switch {
	case len(index.Unindexable) > 0:
		first := index.Unindexable[0]
		example = fmt.Sprintf(" (the index's status lists them; the first is %v: %s)", record.Doc(first.Key), first.Reason)
	case index.DuplicateCount > uint64(len(index.Duplicates)):
		const text = " (%d values are shared; the index's status lists %d, and `ledgerline index duplicates` all)"
		example = fmt.Sprintf(text, index.DuplicateCount, len(index.Duplicates))
	case len(index.Duplicates) > 0:
		example = fmt.Sprintf(" (the index's status lists them; the first is %v)", record.Doc(index.Duplicates[0].Match))
	}
	return api.Errorf(api.Error_INDEX_NOT_READY, "the build of index %q failed: %s%s", index.Name, index.Failure, example)
}
