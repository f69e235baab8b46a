package bench

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/bench/traffic"
)

const (
	// connectionsPerNode bounds a pool. Without a bound, a moment's delay has the generator dial thousands of
	// connections, and that work makes the delay longer.
	connectionsPerNode = 512
	// A connection that has been idle for longer is not used again, since the node may be closing it.
	maxIdle = time.Minute
)

// httpPools has a pool for each node that goroutines share, and may have another for the tasks of one loop.
type httpPools struct {
	shared, ofLoop []*httpPool
	balancer       *balancer
}

// httpPool holds the connections to one node. The caller's own goroutine writes a request and reads its reply.
// net/http's client passes each through two more goroutines, which made the generator dearer than the nodes.
type httpPool struct {
	address string
	tls     *tls.Config
	// headers are the lines that every request has.
	headers string
	timeout time.Duration
	// busy has an element for each call that has a connection.
	busy chan struct{}
	// loop is nil unless the pool is for the tasks of one loop. Those that wait for a place in busy are then queued.
	loop   *loopSockets
	queued []*traffic.Task

	mu   sync.Mutex
	idle []*httpConn
}

type httpConn struct {
	net.Conn
	// socket is nil unless the connection is a loop's.
	socket  *loopSocket
	replies *bufio.Reader
	// buffer holds a request, and then the body of its reply.
	buffer []byte
	usedAt time.Time
}

// newHTTPPools returns a pool for each node, which is for goroutines if the loop is nil.
func (c *Cluster) newHTTPPools(secure *tls.Config, loop *loopSockets) (pools []*httpPool) {
	size := connectionsPerNode
	if loop != nil {
		size = (size + len(c.loops) - 1) / len(c.loops)
	}
	for _, url := range c.urls {
		scheme, address, _ := strings.Cut(url, "://")
		p := &httpPool{address: address, timeout: c.Timeout, busy: make(chan struct{}, size), loop: loop}
		if p.headers = "Host: " + address + "\r\n"; c.apiKey != "" {
			p.headers += "Authorization: Bearer " + c.apiKey + "\r\n"
		}
		if scheme == "https" {
			p.tls = secure.Clone()
			host, _, _ := net.SplitHostPort(address)
			p.tls.ServerName = cmp.Or(p.tls.ServerName, host)
		}
		pools = append(pools, p)
	}
	c.pools = append(c.pools, pools...)
	return pools
}

// post sends a request to a node that the balancer draws. The headers are whole lines. The reply's body is valid only in read.
func (pools httpPools) post(
	ctx context.Context, path, headers string, body []byte, read func(_ *http.Response, body []byte) error,
) error {
	task, byNode := traffic.TaskOf(ctx), pools.shared
	if task != nil {
		byNode = pools.ofLoop
	}
	p := byNode[pools.balancer.draw(len(byNode))]
	deadline := time.Now().Add(p.timeout)
	p.enter(task)
	defer p.leave()
	c, err := p.take(ctx, deadline)
	if err != nil {
		return api.Errorf(api.Error_UNAVAILABLE, "no connection to %s: %v", p.address, err)
	}
	if c.buffer = c.buffer[:0]; task != nil {
		c.socket.task = task
	}
	for _, part := range [...]string{
		"POST ", path, " HTTP/1.1\r\n", p.headers, headers, "Content-Length: ", strconv.Itoa(len(body)), "\r\n\r\n",
	} {
		c.buffer = append(c.buffer, part...)
	}
	c.buffer = append(c.buffer, body...)
	// The timeout begins anew. Otherwise each call of a long queue would be sent too late, and cost its connection.
	reusable, err := c.exchange(time.Now().Add(p.timeout), read)
	if !reusable {
		_ = c.Close()
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, c)
	return err
}

// enter waits for a place. Calls wait in order, and each that is ahead of this one has a timeout.
func (p *httpPool) enter(task *traffic.Task) {
	if task == nil || len(p.busy) < cap(p.busy) {
		p.busy <- struct{}{}
		return
	}
	p.queued = append(p.queued, task)
	task.Suspend()
}

func (p *httpPool) leave() {
	if len(p.queued) == 0 {
		<-p.busy
		return
	}
	p.loop.resumeSoon(p.queued[0])
	p.queued = p.queued[1:]
}

// take returns the connection that was used last, or else a new one.
func (p *httpPool) take(ctx context.Context, deadline time.Time) (*httpConn, error) {
	now := time.Now()
	if err := ctx.Err(); err != nil {
		return nil, err
	} else if now.After(deadline) {
		return nil, context.DeadlineExceeded
	}
	for c := p.pop(); c != nil; c = p.pop() {
		if now.Sub(c.usedAt) < maxIdle && (c.socket == nil || !c.socket.stray) {
			c.usedAt = now
			return c, nil
		}
		_ = c.Close()
	}
	return p.dial(ctx, deadline)
}

// dial leaves the handshake of TLS to the first request.
func (p *httpPool) dial(ctx context.Context, deadline time.Time) (_ *httpConn, err error) {
	c := &httpConn{usedAt: time.Now()}
	dial := func() (net.Conn, error) { return (&net.Dialer{Deadline: deadline}).DialContext(ctx, "tcp", p.address) }
	if p.loop == nil {
		c.Conn, err = dial()
	} else {
		c.socket, err = p.loop.dial(traffic.TaskOf(ctx), dial)
		c.Conn = c.socket
	}
	if err != nil {
		return nil, err
	}
	if p.tls != nil {
		c.Conn = tls.Client(c.Conn, p.tls)
	}
	c.replies = bufio.NewReaderSize(c.Conn, 16<<10)
	return c, nil
}

func (p *httpPool) pop() (c *httpConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		c, p.idle = p.idle[last], p.idle[:last]
	}
	return c
}

// close must follow the last call.
func (p *httpPool) close() {
	for c := p.pop(); c != nil; c = p.pop() {
		_ = c.Close()
	}
}

// exchange sends the request that is in the buffer.
func (c *httpConn) exchange(deadline time.Time, read func(*http.Response, []byte) error) (reusable bool, _ error) {
	_ = c.SetDeadline(deadline) // An error shows in the write.
	if _, err := c.Write(c.buffer); err != nil {
		return false, err
	}
	reply, err := http.ReadResponse(c.replies, nil)
	if err != nil {
		return false, err
	}
	defer reply.Body.Close()
	size := int(max(reply.ContentLength, 0)) // A node always gives the length.
	c.buffer = slices.Grow(c.buffer[:0], size)[:size]
	if _, err := io.ReadFull(reply.Body, c.buffer); err != nil {
		return false, err
	}
	return !reply.Close, read(reply, c.buffer)
}
