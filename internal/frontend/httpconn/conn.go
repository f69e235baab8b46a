package httpconn

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/sys/task"
)

const (
	// A usual request fits in maxBytes, with its headers.
	maxBytes, maxBodyBytes = 8 << 10, 6 << 10
	// It may come in pieces, but all within this time.
	patience = 100 * time.Millisecond
	// The deadlines of a connection in use are moved only this often.
	deadlineGap = time.Second
)

var endOfHeaders = []byte("\r\n\r\n")

// conn is a connection, whether net/http serves it or it has been taken over. When net/http has it back, that first reads what is unread here.
type conn struct {
	net.Conn
	server  *Server
	ingress *ingress.Conn
	intake  intake
	// hungUp ends when the caller hangs up or the connection is closed, or if that cannot be watched. What is left is then for net/http.
	hungUp    context.Context
	stopWatch func()

	// unread is a part of buffer, and begins with a request.
	buffer, unread []byte
	// first is the request at which the connection was taken over.
	first *http.Request
	// These are those of the request being served, which is the first `size` unread bytes.
	// A handler keeps none of them after its call has ended.
	head     *http.Request
	size     int
	request  http.Request
	body     body
	response response
	// completeReply is response.complete, made once.
	completeReply func()
	// movedAt is when the deadlines were last moved.
	movedAt time.Time
	// loan is nil unless the connection is lent to a loop, and recalledAt is when it last came back.
	loan       *loan
	recalledAt time.Time
}

// body is that of the request being served. It reads from the connection's buffer, until the handler returns.
type body struct{ bytes.Reader }

func (*body) Close() error { return nil }

// adopt takes a connection from net/http, with the reader that holds what has been read ahead.
func (c *conn) adopt(ahead *bufio.Reader) {
	if c.buffer == nil {
		c.buffer, c.completeReply = make([]byte, maxBytes), c.response.complete
		var hangUp context.CancelFunc
		c.hungUp, hangUp = context.WithCancel(c.ingress.Life)
		var err error
		if c.stopWatch, err = c.server.hangUps.Load().Watch(c.ingress.Socket().(syscall.Conn), hangUp); err != nil {
			c.stopWatch = nil
			hangUp()
		}
	}
	read, _ := ahead.Peek(ahead.Buffered())
	c.unread = slices.Concat(read, c.unread)
	c.movedAt = time.Time{}
}

// secured is how net/http learns that a connection has TLS.
type secured struct{ *conn }

// ConnectionState is the first that net/http asks of a connection. If the handshake fails, so does the first read.
func (s secured) ConnectionState() tls.ConnectionState {
	conn := s.Conn.(*tls.Conn)
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](conn.Handshake()); ok && notTLS.Conn != nil {
		_, _ = io.WriteString(notTLS.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
	}
	return conn.ConnectionState()
}

func (s secured) CloseWrite() error { return s.Conn.(*tls.Conn).CloseWrite() }

func (c *conn) forHTTP() net.Conn {
	// Our patience may have run out, and net/http replaces that deadline only if it has a timeout for headers.
	_ = c.SetReadDeadline(time.Time{})
	c.intake.end()
	if _, ok := c.Conn.(*tls.Conn); ok {
		return secured{c}
	}
	return c
}

// Read is for net/http.
func (c *conn) Read(into []byte) (n int, err error) {
	if len(into) <= fillBytes {
		into = into[:min(len(into), readAheadBytes)]
	}
	if len(c.unread) == 0 {
		n, err = c.Conn.Read(into)
	} else {
		n = copy(into, c.unread)
		c.unread = c.unread[n:]
	}
	if !c.intake.read(into[:n]) {
		_ = c.ingress.Close()
		return 0, net.ErrClosed
	}
	return n, err
}

// closed is called once, by whoever served the connection last.
func (c *conn) closed() {
	if c.stopWatch != nil {
		c.stopWatch()
	}
	c.server.tell(c.Conn, http.StateClosed)
}

// serve answers the usual requests after the first. It returns true at an unusual one, and false if the connection is to be closed.
func (c *conn) serve(first *http.Request) bool {
	// The first request's context has the connection's values. It lasts, since its handler has not returned.
	ctx, cancel := context.WithCancel(first.Context())
	defer cancel()
	defer context.AfterFunc(c.hungUp, cancel)()
	c.first = first
	defer func() { c.first = nil }()
	for {
		if !c.awaitBytes() {
			return false
		}
		// Old clients end a body with a blank line, whose two bytes may come apart.
		for _, b := range []string{"\r", "\n"} {
			if c.unread = bytes.TrimPrefix(c.unread, []byte(b)); !c.awaitBytes() {
				return false
			}
		}
		head, size := c.awaitRequest()
		if head == nil || c.hungUp.Err() != nil {
			return true
		}
		c.head, c.size = head, size
		c.beginCall(ctx, nil)
		if c.runHandler(); !c.endCall() {
			return false
		}
		if len(c.unread) == 0 && c.server.Loop != nil && c.server.IsQuick(head) && !c.lend(ctx) {
			return false
		}
	}
}

// beginCall makes the request and the response that the handler gets. The task is nil unless the context has one.
func (c *conn) beginCall(ctx context.Context, t *task.Task) {
	c.body.Reset(c.unread[c.size-int(c.head.ContentLength) : c.size])
	c.request = *c.head.WithContext(ctx)
	c.request.RemoteAddr, c.request.TLS, c.request.Body = c.first.RemoteAddr, c.first.TLS, &c.body
	c.response.begin(c, t)
}

func (c *conn) runHandler() {
	c.server.handler.ServeHTTP(&c.response, &c.request)
	c.response.task.Then(c.completeReply)
}

// endCall reports whether the connection can carry another request.
func (c *conn) endCall() (open bool) {
	c.head, c.request = nil, http.Request{} // An idle connection must not keep the headers alive.
	c.unread = c.unread[c.size:]
	return !c.response.last && c.response.left == 0
}

// awaitBytes reports false if none will come, or the server is stopping. It moves the deadlines first, or it might undo Shutdown's.
func (c *conn) awaitBytes() bool {
	c.moveDeadlines()
	return !c.server.stopping.Load() && (len(c.unread) > 0 || c.fill() == nil)
}

// moveDeadlines keeps both at least their timeouts away.
func (c *conn) moveDeadlines() {
	if now := time.Now(); now.Sub(c.movedAt) >= deadlineGap {
		c.movedAt = now
		_ = c.SetReadDeadline(now.Add(c.server.IdleTimeout + deadlineGap)) // An error shows in the next read.
		_ = c.SetWriteDeadline(now.Add(c.server.WriteTimeout + deadlineGap))
	}
}

// fill reads once. The buffer must have room.
func (c *conn) fill() error {
	kept := copy(c.buffer, c.unread)
	n, err := c.Conn.Read(c.buffer[kept:])
	c.unread = c.buffer[:kept+n]
	if n > 0 {
		return nil // The next read meets the error again.
	}
	return err
}

// awaitRequest returns the request that has begun, and how many of the unread bytes it is. It returns none if that is unusual.
func (c *conn) awaitRequest() (_ *http.Request, size int) {
	for waited := false; ; waited = true {
		r, size := c.parse()
		if r != nil || size == 0 || size > maxBytes {
			return r, size
		}
		if !waited {
			c.movedAt = time.Time{}
			_ = c.SetReadDeadline(time.Now().Add(patience))
		}
		for len(c.unread) < size {
			if c.fill() != nil {
				return nil, 0 // If the caller has hung up, net/http may still have something to tell it.
			}
		}
	}
}

// parse returns the first unread request if that is usual and whole. If it may yet become so, it returns only the least size that it can have.
func (c *conn) parse() (_ *http.Request, size int) {
	headers := bytes.Index(c.unread, endOfHeaders) + len(endOfHeaders)
	if headers < len(endOfHeaders) {
		return nil, len(c.unread) + 1
	}
	r := c.server.heads.get(c.unread[:headers], c.parseHead)
	if r == nil {
		return nil, 0
	}
	if size = headers + int(r.ContentLength); size > len(c.unread) {
		return nil, size
	}
	return r, size
}

// parseHead returns a request without its body, or nil if that is unusual.
func (c *conn) parseHead(text []byte) *http.Request {
	if headerCost(text) > limits.FreeIntake {
		return nil
	}
	if r := parsePost(string(text)); r != nil && c.server.usual(r) {
		return r
	}
	return nil
}

// usual reports whether a request is a short call, after which the connection stays open.
func (s *Server) usual(r *http.Request) bool {
	return r.Method == http.MethodPost && r.ProtoMajor == 1 && r.ProtoMinor == 1 && !r.Close &&
		r.ContentLength >= 0 && r.ContentLength <= maxBodyBytes && len(r.Header["Expect"]) == 0 &&
		r.URL.Host == "" && s.isCall(r)
}
