package bench

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

const (
	// connectionsPerNode bounds a pool. Without a bound, a moment's delay has the generator dial thousands of
	// connections, and that work makes the delay longer.
	connectionsPerNode = 512
	// A connection that has been idle for longer is not used again, since the node may be closing it.
	maxIdle = time.Minute
)

// httpPools has a pool for each node.
type httpPools []*httpPool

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

	mu   sync.Mutex
	idle []*httpConn
}

type httpConn struct {
	net.Conn
	replies *bufio.Reader
	// buffer holds a request, and then the body of its reply.
	buffer []byte
	usedAt time.Time
}

func newHTTPPools(urls []string, secure *tls.Config, apiKey string, timeout time.Duration) (pools httpPools) {
	for _, url := range urls {
		scheme, address, _ := strings.Cut(url, "://")
		p := &httpPool{address: address, timeout: timeout, busy: make(chan struct{}, connectionsPerNode)}
		if p.headers = "Host: " + address + "\r\n"; apiKey != "" {
			p.headers += "Authorization: Bearer " + apiKey + "\r\n"
		}
		if scheme == "https" {
			p.tls = secure
		}
		pools = append(pools, p)
	}
	return pools
}

// post sends a request to a node drawn at random. The headers are whole lines. The reply's body is valid only in read.
func (pools httpPools) post(
	ctx context.Context, path, headers string, body []byte, read func(_ *http.Response, body []byte) error,
) error {
	p := pools[rand.IntN(len(pools))]
	deadline := time.Now().Add(p.timeout)
	p.busy <- struct{}{} // Calls wait in order, and each that is ahead of this one has a timeout.
	defer func() { <-p.busy }()
	c, err := p.take(ctx, deadline)
	if err != nil {
		return api.Errorf(api.Error_UNAVAILABLE, "no connection to %s: %v", p.address, err)
	}
	c.buffer = c.buffer[:0]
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

// take returns the connection that was used last, or else a new one.
func (p *httpPool) take(ctx context.Context, deadline time.Time) (*httpConn, error) {
	now := time.Now()
	if err := ctx.Err(); err != nil {
		return nil, err
	} else if now.After(deadline) {
		return nil, context.DeadlineExceeded
	}
	for c := p.pop(); c != nil; c = p.pop() {
		if now.Sub(c.usedAt) < maxIdle {
			c.usedAt = now
			return c, nil
		}
		_ = c.Close()
	}
	plain := &net.Dialer{Deadline: deadline}
	dial := plain.DialContext
	if p.tls != nil {
		dial = (&tls.Dialer{NetDialer: plain, Config: p.tls}).DialContext
	}
	conn, err := dial(ctx, "tcp", p.address)
	if err != nil {
		return nil, err
	}
	return &httpConn{Conn: conn, replies: bufio.NewReaderSize(conn, 16<<10), usedAt: now}, nil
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
func (pools httpPools) close() {
	for _, p := range pools {
		for c := p.pop(); c != nil; c = p.pop() {
			_ = c.Close()
		}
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
