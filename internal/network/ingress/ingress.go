// Package ingress owns the connections that others make to a node, and decides which may stay.
//
// A connection begins as a stranger's. It may then send little, and for a short time. A listener
// never stops accepting: when its strangers weigh too much, the oldest from the heaviest address
// is closed. So strangers cannot keep out a caller with credentials, who is one of
// them for only a few round trips.
//
// Once its caller has authenticated, a connection is admitted. It then counts against that caller's
// account, by the rule of package quota, and lasts only as long as the caller's credentials do.
package ingress

import (
	"container/list"
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

const (
	// StrangerTimeout is how long a connection has to be admitted.
	StrangerTimeout = 10 * time.Second
	// StrangerBytes is how much a stranger may send, or spend otherwise. It holds the largest handshake and headers.
	StrangerBytes = 256 << 10
	// ConnBytes is about what an idle connection takes, with its buffers and goroutines.
	ConnBytes = 32 << 10
)

// Limits bound a node's connections.
type Limits struct {
	// Admitted is for all listeners together. Other nodes' connections do not count.
	Admitted int
	// Strangers is for each listener. One counts as more by what it has sent.
	Strangers int
}

// Registry is all of a node's incoming connections.
type Registry struct {
	limits Limits
	places *quota.Pool

	// mu also guards each Listener's strangers, and each Conn's standing.
	mu sync.Mutex
	// valid has the admitted connections, each with the test of its credentials.
	valid map[*Conn]func() bool
}

// NewRegistry returns a registry with no connections.
func NewRegistry(limits Limits) *Registry {
	return &Registry{limits: limits, places: quota.NewPool(limits.Admitted), valid: map[*Conn]func() bool{}}
}

// Admitted returns how many connections count against accounts.
func (r *Registry) Admitted() int { return r.places.Used() }

// CloseInvalid closes the connections whose credentials no longer count.
func (r *Registry) CloseInvalid() {
	r.mu.Lock()
	all := maps.Clone(r.valid)
	r.mu.Unlock()
	for c, valid := range all {
		if !valid() {
			_ = c.Close()
		}
	}
}

// Listener accepts strangers.
type Listener struct {
	net.Listener
	registry *Registry

	strangers list.List // of *Conn, oldest first
	weight    int
	weights   map[quota.Account]int // by address; has no zeros
}

// Listen takes over a TCP listener.
func (r *Registry) Listen(l net.Listener) *Listener {
	return &Listener{Listener: l, registry: r, weights: map[quota.Account]int{}}
}

// Accept returns a *Conn.
func (l *Listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: raw, listener: l, known: make(chan struct{})}
	from, _ := netip.ParseAddrPort(raw.RemoteAddr().String()) // Callers without an IP address are all one.
	c.Address = quota.OfAddress(from.Addr())
	c.Life, c.end = context.WithCancel(context.Background())
	l.registry.mu.Lock()
	c.stranger = l.strangers.PushBack(c)
	c.timeout = time.AfterFunc(StrangerTimeout, func() { _ = c.Close() })
	l.registry.mu.Unlock()
	c.weigh(ConnBytes)
	return c, nil
}

func (l *Listener) addWeight(c *Conn, bytes int) {
	c.weight += bytes
	l.weight += bytes
	l.weights[c.Address] += bytes
	if l.weights[c.Address] == 0 {
		delete(l.weights, c.Address)
	}
}

// evict takes strangers out until the rest fit, and returns them to be closed.
func (l *Listener) evict() (evicted []*Conn) {
	for l.weight > l.registry.limits.Strangers*ConnBytes {
		heaviest := slices.Max(slices.Collect(maps.Values(l.weights)))
		oldest := l.strangers.Front()
		for l.weights[oldest.Value.(*Conn).Address] != heaviest {
			oldest = oldest.Next()
		}
		c := oldest.Value.(*Conn)
		c.leaveStrangers()
		c.closed = true
		evicted = append(evicted, c)
	}
	return evicted
}
