// Package dispatch takes reads and writes of records to their shards.
// It is the data path of the Go client, and of the gateway through which HTTP and gRPC calls enter.
//
// It owns a copy of the catalog, by which it finds a request's shard, and a connection in the native
// protocol to each node. Where and when to send is left to package router, which it drives.
//
//	records.go, scan.go  the calls, and the shard of each
//	changes.go           reading a change feed from all of a table's shards
//	consumers.go         telling the catalog how far its readers are
//	load.go              filling a table that is being restored
//	paced.go             fitting many writes to the link
//	catalog.go           the copy of the catalog
//	unfinished.go        queries to an index that is being built
//	call.go              one call, on its caller's goroutine
//	async.go             calls that no goroutine waits for
//	loop.go              an event loop that reads the connections, for such calls
//	stripe.go            a router, with its lock
//	timer.go             the one timer, for the routers and the links
//	link.go              the connection to a node, and whether that is alive
//	owed.go              who waits for its replies
//	reply.go, fields.go  decoding those
//	lanes.go             further connections, to a node's other lanes
//	throttle.go          sending fewer lookups to a lane that refuses most
//	local.go             the way to the process's own node
//	attest.go            asking a follower beside a query, to spare its leader a round
//	relays.go            which shard to ask for a value that is much read
package dispatch

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/router"
	"github.com/ledgerline/ledgerline/internal/sys/stopper"
	"github.com/ledgerline/ledgerline/internal/sys/window"
)

const (
	// DefaultTimeout bounds a call whose context has no deadline.
	DefaultTimeout = 5 * time.Second
	defaultSilence = 30 * time.Millisecond
	// MaxReplyBytes bounds what a node may send in one message.
	MaxReplyBytes = 1 << 30
)

// Config says how to reach a cluster. The first four fields are as in the Go client's.
type Config struct {
	Timeout, Silence time.Duration
	TLS              *tls.Config
	APIKey           string
	// Dial makes every connection. It must return a *net.TCPConn.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// Loop, unless nil, reads the connections and runs the callbacks.
	Loop *Loop
	// LendReplies uses a reply's memory again once the callback that got it has returned.
	LendReplies bool
	// ReadCatalog returns a view that has every change made before it was called. It is given the one to build on.
	ReadCatalog func(ctx context.Context, have *topology.View) (*topology.View, error)
	// Replaced, unless nil, reports whether the last reading of the catalog found only another cluster's nodes.
	Replaced func() bool
	// NoteProgress tells the catalog how far a consumer of a change feed is.
	NoteProgress func(context.Context, *api.Progress) error
	// Local, unless nil, is the node that this process runs. The dispatcher is then a gateway, whose calls are on others' accounts.
	Local Local
	// LaneOf, unless nil, returns the lane of that node which has a shard. The lanes then read the connections.
	LaneOf func(api.ShardID) Lane
	// Hold, unless nil, charges a call for so many more bytes that it keeps while it waits, or refuses it.
	// A negative number gives some back.
	Hold func(ctx context.Context, bytes int) error
}

// Dispatcher is safe for concurrent use.
type Dispatcher struct {
	// linksFullUntil is a time of the timer: see busySilence.
	linksFullUntil atomic.Int64

	config  Config
	crew    *stopper.Crew
	timer   timer
	catalog catalog
	stripes []stripe
	// patience is how long a link waits before it pings, and again before it suspects its node.
	patience *router.Patience
	// started counts the asynchronous calls whose callbacks have yet to run.
	started atomic.Int64

	links   registry[api.NodeID, *link]
	indexes registry[api.BuildID, *schema.Index]
	// unfinished has when each build's queries last read the catalog.
	unfinished registry[api.BuildID, *atomic.Int64]
	consumers  consumers
	relays     relays
	busy       busyKeys
	// salt has clients ask different followers for attestations.
	salt uint32
	// clockError is how many nanoseconds the wall clock was ahead of the cluster's, when a node last named that.
	clockError atomic.Int64
	// loads paces the batches of a restore, and uploads the writes that are made many at once.
	loads   *window.Window
	uploads *window.Upload[api.ShardID]
}

// New returns a dispatcher with an empty copy of the catalog. It contacts nobody.
func New(config Config) *Dispatcher {
	config.Timeout = cmp.Or(config.Timeout, DefaultTimeout)
	config.Silence = cmp.Or(config.Silence, defaultSilence)
	d := &Dispatcher{loads: window.New(), config: config, crew: stopper.New(), salt: rand.Uint32()}
	d.uploads = window.NewUpload(config.Timeout, d.isOut)
	if config.Loop == nil {
		d.stripes = make([]stripe, sharedStripes)
	} else {
		d.stripes = make([]stripe, 1) // One goroutine makes nearly all the calls, and more routers would only miss its cache.
	}
	d.patience = &router.Patience{Least: config.Silence / 2, PerAlarm: patiencePerAlarm, MaxExtra: maxExtraPatience}
	d.timer.init(d)
	d.catalog.view.Store(&topology.View{})
	for i := range d.stripes {
		d.stripes[i].init(d)
	}
	return d
}

// Close ends the calls in progress and closes all connections.
func (d *Dispatcher) Close() {
	for i := range d.stripes {
		d.stripes[i].close()
	}
	d.crew.Stop()
	d.timer.stop()
}

// Deadline returns when a call that begins now must end.
func (d *Dispatcher) Deadline(ctx context.Context, now time.Time) time.Time {
	if deadline, ok := ctx.Deadline(); ok {
		return deadline
	}
	return now.Add(d.config.Timeout)
}

// Closed returns the error of a call that comes after Close.
func Closed() *api.Error { return api.Errorf(api.Error_UNAVAILABLE, "the client is closed") }

// WithCause lets errors.Is tell a call that its caller cancelled.
func WithCause(ctx context.Context, err *api.Error) error {
	if errors.Is(ctx.Err(), context.Canceled) {
		return fmt.Errorf("%w (%w)", err, context.Canceled)
	}
	return err
}

// asError returns the *api.Error that err is, or makes it an UNAVAILABLE one.
func asError(err error) *api.Error {
	if e, ok := errors.AsType[*api.Error](err); ok {
		return e
	}
	return api.Errorf(api.Error_UNAVAILABLE, "%v", err)
}

// registry holds what is kept for each of the catalog's objects of one kind. Every call
// reads it and it seldom changes, so readers take no lock, and a change makes a copy.
type registry[ID comparable, T any] struct {
	mu    sync.Mutex
	items atomic.Pointer[map[ID]T]
}

func (r *registry[ID, T]) all() map[ID]T {
	if items := r.items.Load(); items != nil {
		return *items
	}
	return nil
}

func (r *registry[ID, T]) get(id ID, create func() T) T {
	item, ok := r.all()[id]
	if ok {
		return item
	}
	r.change(func(items map[ID]T) {
		item, ok = items[id]
		if !ok {
			item = create()
			items[id] = item
		}
	})
	return item
}

func (r *registry[ID, T]) retain(keep func(id ID) bool) {
	r.change(func(items map[ID]T) { maps.DeleteFunc(items, func(id ID, _ T) bool { return !keep(id) }) })
}

func (r *registry[ID, T]) change(edit func(map[ID]T)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	items := map[ID]T{}
	maps.Copy(items, r.all())
	edit(items)
	r.items.Store(&items)
}
