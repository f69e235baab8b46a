// Package network puts an HTTP CONNECT proxy in front of each local node's
// outgoing connections, so that links between nodes can be cut, slowed and reset.
//
// A cut link holds its bytes back, as TCP does, and nobody is told. When it
// heals they all arrive, late. Clients may have a proxy too, but it has rules of
// its own, so a node that is cut off from its peers still gets requests.
package network

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	chunkBytes = 32 << 10
	// maxChunks bounds what one direction of a connection holds back.
	maxChunks = 256
)

// Clients stands for all the clients, where a node's number is wanted.
const Clients = -1

// Rule says what happens to bytes on their way from one node to another.
type Rule func(from, to int) (cut bool, delay time.Duration)

// Network is the proxies of one cluster. Its methods are safe for concurrent use.
type Network struct {
	life    context.Context
	end     context.CancelFunc
	workers sync.WaitGroup

	mu      sync.Mutex
	proxies map[int]string
	nodes   map[string]int // by address
	rules   map[*Rule]bool // true if it is for clients
	changed chan struct{}  // closed when a rule is lifted
	changes int            // counts the rules that were added or lifted
	tunnels map[*tunnel]bool
}

// tunnel is one connection between two nodes.
type tunnel struct {
	from   int
	target string
	life   context.Context
	end    context.CancelFunc
}

// New returns a network that passes everything.
func New() *Network {
	n := &Network{proxies: map[int]string{}, nodes: map[string]int{}, rules: map[*Rule]bool{}, changed: make(chan struct{}), tunnels: map[*tunnel]bool{}}
	n.life, n.end = context.WithCancel(context.Background())
	return n
}

// Close ends every proxy and connection.
func (n *Network) Close() {
	n.end()
	n.workers.Wait()
}

// Proxy returns the address of a node's proxy, and starts it if need be.
func (n *Network) Proxy(node int) (string, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if address, ok := n.proxies[node]; ok {
		return address, nil
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.life, func() { _ = listener.Close() })
	n.workers.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			n.workers.Go(func() { n.serve(node, conn) })
		}
	})
	n.proxies[node] = listener.Addr().String()
	return n.proxies[node], nil
}

// SetAddresses says where each node listens. Rules touch only known nodes.
func (n *Network) SetAddresses(addresses []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for i, address := range addresses {
		n.nodes[address] = i
	}
}

// Apply adds a rule for the links between nodes, until lift is called.
func (n *Network) Apply(rule Rule) (lift func()) { return n.add(rule, false) }

// Changes counts the times that a rule has been added or lifted.
func (n *Network) Changes() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.changes
}

// ApplyToClients is Apply for the links between Clients and nodes.
func (n *Network) ApplyToClients(rule Rule) (lift func()) { return n.add(rule, true) }

func (n *Network) add(rule Rule, toClients bool) (lift func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.rules[&rule] = toClients
	n.changes++
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.rules, &rule)
		n.changes++
		close(n.changed)
		n.changed = make(chan struct{})
	}
}

// Reset breaks a node's connections to other nodes, or all those of Clients, and loses whatever was on its way in them.
func (n *Network) Reset(node int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for t := range n.tunnels {
		if to, ok := n.nodes[t.target]; t.from == node || (ok && to == node && t.from != Clients) {
			t.end()
		}
	}
}

func (n *Network) serve(from int, near net.Conn) {
	t := &tunnel{from: from}
	t.life, t.end = context.WithCancel(n.life)
	defer t.end()
	context.AfterFunc(t.life, func() { _ = near.Close() })
	reader := bufio.NewReader(near)
	req, err := http.ReadRequest(reader)
	if err != nil {
		return
	}
	t.target = req.Host
	n.track(t, true)
	defer n.track(t, false)
	if !n.cross(t, false, time.Now()) || !n.cross(t, true, time.Now()) {
		return
	}
	far, err := net.Dial("tcp", t.target)
	if err != nil {
		_, _ = io.WriteString(near, "HTTP/1.1 502 Bad Gateway\r\nContent-Length: 0\r\n\r\n")
		return
	}
	context.AfterFunc(t.life, func() { _ = far.Close() })
	_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
	n.workers.Go(func() { n.carry(t, true, far, near) })
	n.carry(t, false, reader, far)
}

func (n *Network) track(t *tunnel, open bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.tunnels[t] = true; !open {
		delete(n.tunnels, t)
	}
}

// carry copies one direction of a tunnel. Its end travels like any other byte,
// so a node that dies behind a cut is not noticed.
func (n *Network) carry(t *tunnel, back bool, src io.Reader, dst io.Writer) {
	defer t.end()
	type chunk struct {
		bytes []byte // nil at the end
		sent  time.Time
	}
	chunks := make(chan chunk, maxChunks)
	n.workers.Go(func() {
		buffer := make([]byte, chunkBytes)
		for size := 1; size > 0; {
			size, _ = src.Read(buffer)
			select {
			case chunks <- chunk{append([]byte(nil), buffer[:size]...), time.Now()}:
			case <-t.life.Done():
				return
			}
		}
	})
	for {
		select {
		case c := <-chunks:
			if !n.cross(t, back, c.sent) || c.bytes == nil {
				return
			}
			if _, err := dst.Write(c.bytes); err != nil {
				return
			}
		case <-t.life.Done():
			return
		}
	}
}

// cross waits until something sent at that time may arrive. It returns false if the tunnel ends first.
func (n *Network) cross(t *tunnel, back bool, sent time.Time) bool {
	for {
		cut, delay, changed := n.condition(t, back)
		var due <-chan time.Time
		if wait := delay - time.Since(sent); !cut && wait <= 0 {
			return true
		} else if !cut {
			due = time.After(wait)
		}
		select {
		case <-due:
		case <-changed:
		case <-t.life.Done():
			return false
		}
	}
}

func (n *Network) condition(t *tunnel, back bool) (cut bool, delay time.Duration, changed <-chan struct{}) {
	n.mu.Lock()
	defer n.mu.Unlock()
	from := t.from
	to, known := n.nodes[t.target]
	if back {
		from, to = to, from
	}
	for rule, toClients := range n.rules {
		if known && from != to && toClients == (t.from == Clients) {
			c, d := (*rule)(from, to)
			cut, delay = cut || c, delay+d
		}
	}
	return cut, delay, n.changed
}
