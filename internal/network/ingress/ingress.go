// Package ingress owns the connections that others make to a node, and decides which may stay.
//
// A connection begins as a stranger's. It may then send little, and for a short time. A listener
// never stops accepting: when its strangers weigh too much, an old one from the heaviest address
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

	"github.com/ledgerline/ledgerline/internal/network/poller"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

const (
	// StrangerTimeout is how long a connection has to be admitted.
	StrangerTimeout = 10 * time.Second
	// StrangerBytes is how much a stranger may send, or spend otherwise. It holds the largest handshake and headers.
	StrangerBytes = 256 << 10
	// ConnBytes is about what an idle connection takes, with its buffers and goroutines.
	ConnBytes = 32 << 10
	// So many times fewer connections again may be admitted for accounts that have very few.
	spareDivisor = 8
	// maxTurn is longer than a handshake takes to compute.
	maxTurn = 2 * time.Millisecond
)

// Limits bound a node's connections.
type Limits struct {
	// Admitted is for all listeners together. Other nodes' connections do not count.
	Admitted int
	// Strangers is for each listener. One counts as more by what it has sent.
	Strangers int
	// Handshakes says that strangers cost a TLS handshake, for which those from one address then take turns.
	Handshakes bool
}

// Most returns how many connections there can be, with so many listeners.
func (l Limits) Most(listeners int) int {
	return l.Admitted + l.Admitted/spareDivisor + listeners*l.Strangers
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
	return &Registry{limits: limits, places: quota.NewPool(limits.Admitted).WithSpare(limits.Admitted / spareDivisor), valid: map[*Conn]func() bool{}}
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

// CloseOf closes the connections on which some accounts have made calls.
func (r *Registry) CloseOf(accounts []quota.Account) {
	if len(accounts) == 0 {
		return
	}
	r.mu.Lock()
	all := slices.Collect(maps.Keys(r.valid))
	r.mu.Unlock()
	for _, c := range all {
		if slices.ContainsFunc(accounts, c.mayCarry) {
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
	origins   map[quota.Account]*origin // by address
}

// origin is the strangers from one address.
type origin struct {
	weight int
	// turn is held by the one who is being worked for.
	turn chan struct{}
}

// Listen takes over a TCP listener.
func (r *Registry) Listen(l net.Listener) *Listener {
	return &Listener{Listener: l, registry: r, origins: map[quota.Account]*origin{}}
}

// Accept returns a *Conn.
func (l *Listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &Conn{Conn: raw, listener: l, known: make(chan struct{})}
	c.quiet.Store(poller.Wrap(raw))
	from, _ := netip.ParseAddrPort(raw.RemoteAddr().String()) // Callers without an IP address are all one.
	c.Address = quota.OfAddress(from.Addr())
	c.Life, c.end = context.WithCancel(context.Background())
	l.registry.mu.Lock()
	if l.origins[c.Address] == nil {
		l.origins[c.Address] = &origin{turn: make(chan struct{}, 1)}
	}
	c.stranger, c.origin = l.strangers.PushBack(c), l.origins[c.Address]
	l.addWeight(c, ConnBytes)
	c.timeout = time.AfterFunc(StrangerTimeout, func() { _ = c.Close() })
	l.registry.mu.Unlock()
	c.weigh(0)
	return c, nil
}

func (l *Listener) addWeight(c *Conn, bytes int) {
	c.weight += bytes
	l.weight += bytes
	c.origin.weight += bytes
	if c.origin.weight == 0 {
		delete(l.origins, c.Address)
	}
}

// evict takes strangers out until the rest fit, and returns them to be closed.
func (l *Listener) evict() (evicted []*Conn) {
	for l.weight > l.registry.limits.Strangers*ConnBytes {
		heaviest := 0
		for _, o := range l.origins {
			heaviest = max(heaviest, o.weight)
		}
		c := l.weakest(heaviest)
		c.leaveStrangers()
		c.closed = true
		evicted = append(evicted, c)
	}
	return evicted
}

// weakest returns the oldest stranger from an address of some weight, unless the older half from there has one that has sent
// nothing. So idle connections do not end a handshake from their own address. The newer half may just have had no time to speak.
func (l *Listener) weakest(weight int) (oldest *Conn) {
	for at, passed := l.strangers.Front(), 0; 2*passed < weight; at = at.Next() {
		c := at.Value.(*Conn)
		if oldest == nil && c.origin.weight == weight {
			oldest = c
		}
		if oldest != nil && c.origin == oldest.origin {
			if c.weight == ConnBytes {
				return c
			}
			passed += c.weight
		}
	}
	return oldest
}
