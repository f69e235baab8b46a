package httpconn

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"sync"

	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
)

// net/http keeps a request's headers from their first byte until its reply is written, and a short line takes thirty
// times its size. So they are charged as they are read: to a stranger's allowance, or to the connection's account.
// A connection without room is closed. It is told nothing, since nobody has seen whether it retries a write.

const (
	// Headers are held so many times over while they are parsed, and each line takes so much besides.
	headerCopies, lineBytes = 2, 128
	// net/http fills a buffer of fillBytes. It is given less at a time, for what it reads ahead is parsed uncounted.
	fillBytes, readAheadBytes = 4 << 10, 1 << 10
)

func headerCost(text []byte) int {
	return headerCopies*len(text) + lineBytes*bytes.Count(text, []byte("\n"))
}

// intake is what one connection's request holds. net/http may read while a handler runs, hence the lock.
type intake struct {
	ingress *ingress.Conn
	pool    *quota.Pool

	mu sync.Mutex
	// inHandler is false while what is read is headers.
	inHandler bool
	// firstLine is the request's. net/http keeps that until the next has come.
	headers, firstLine int
	// memory is nil until the account is first charged, and holds `charged`.
	memory  *quota.Reservation
	charged int
}

// read takes what net/http is about to get, and reports whether there is room for it.
func (in *intake) read(text []byte) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.inHandler {
		return true
	}
	paid := max(in.headers, limits.FreeIntake)
	in.headers += headerCost(text)
	if in.ingress.Stranger() && in.headers > paid {
		in.ingress.Spend(in.headers - paid)
	}
	return in.settle(0)
}

// settle charges the account for the headers and so much more, and gives back the rest.
func (in *intake) settle(more int) bool {
	due := max(in.headers+more-limits.FreeIntake, 0) - in.charged
	if due == 0 || in.ingress.Stranger() {
		return true
	}
	if in.memory == nil {
		in.memory = new(in.pool.For(in.ingress.Account()))
		context.AfterFunc(in.ingress.Life, in.memory.Release)
	}
	if due < 0 {
		in.memory.Shrink(-due)
	} else if !in.memory.Grow(due) {
		return false
	}
	in.charged += due
	return true
}

// begin ends a request's headers, and reports whether they are few enough to be kept for nothing.
func (in *intake) begin(r *http.Request) (slight bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.inHandler, in.firstLine = true, len(r.Method)+len(r.RequestURI)
	return in.headers <= limits.FreeIntake
}

// end says that what comes next is the headers of another request.
func (in *intake) end() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.inHandler, in.headers = false, min(in.firstLine, in.headers)
	in.settle(0) // It takes no more than before.
}

type connKey struct{}

func connOf(c net.Conn) *conn {
	if s, ok := c.(secured); ok {
		return s.conn
	}
	own, _ := c.(*conn)
	return own
}

// Charge reports whether a request's connection has room for its headers, and for so many bytes more until it is
// answered. A handler that has admitted a connection must call it, since what a stranger sends is charged to no account.
func Charge(r *http.Request, more int) bool {
	c, _ := r.Context().Value(connKey{}).(*conn)
	if c == nil {
		return true
	}
	c.intake.mu.Lock()
	defer c.intake.mu.Unlock()
	return c.intake.settle(more)
}
