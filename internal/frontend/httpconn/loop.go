package httpconn

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/internal/network/poller"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/internal/sys/task"
)

// A goroutine must be woken for each request and again for its answer, and while the node collects or compacts it may
// wait milliseconds for a processor each time. So a connection that carries quick calls is lent to one of the node's
// loops. That reads each request and runs its handler as a task, and whichever loop gets the answer writes the reply.
//
// The connection's goroutine stays, and does whatever has to wait: the other calls, and the steps of a task that block.
// If the connection itself is unusual in any way, being slow, closed or ahead of its replies, the goroutine recalls it.

const (
	// A caller may have its reply, and send the next request, a moment before the task that wrote it has ended.
	// Whatever comes sooner than that is a hang-up, or a request that did not wait for the reply.
	endingTime = 100 * time.Microsecond
	// To change hands takes some twenty system calls, so a connection that was recalled is not lent again so soon.
	lendingGap = 10 * time.Millisecond
	// After so many calls a connection asks whether another loop would be better.
	callsPerStay = 32
	// A longer reply is unlikely to fit into the socket, and a lent connection would have to copy the rest.
	maxLentReplyBytes = 256 << 10
)

var (
	errRecalled = errors.New("the connection goes back to its goroutine")
	epoch       = time.Now()
)

// loan is a connection's state while it is lent. It is the task.Owner of the calls that begin on the loop.
type loan struct {
	*conn
	// plain is the context of the calls that the goroutine serves, and stepped that of tasks.
	plain, stepped context.Context
	task           task.Task
	// handle is conn.runHandler, made once.
	handle func()

	// busy passes the connection on. The loop's reader has it until that sets busy, and the call until it clears it.
	busy atomic.Bool
	// closing says that the connection cannot carry another request.
	closing bool
	// usedAt is when the last call ended.
	usedAt atomic.Int64

	// These are the reader's. earlyAt is when it found more to read during the present call, if it has.
	earlyAt time.Duration
	partial bool
	// loop has read so many calls since the connection last asked for a better one.
	loop  *poller.Poller
	calls int
	// impatient runs while a request has partly come.
	impatient *time.Timer

	// work is for the goroutine. It has room, since there is one call at a time and that waits for one thing.
	work     chan func()
	recalled atomic.Bool
	// bell has the goroutine look at recalled and busy.
	bell chan struct{}
	// stopReading is the goroutine's, and is nil once the connection has been reclaimed.
	stopReading func()
}

// lend has a loop serve the connection, if there is one, until the connection is recalled.
// It reports whether that can carry another request. Nothing must be unread.
func (c *conn) lend(ctx context.Context) (open bool) {
	if time.Since(c.recalledAt) < lendingGap {
		return true
	}
	loop := c.server.Loop(nil)
	if loop == nil {
		return true
	}
	l := &loan{conn: c, plain: ctx, handle: c.runHandler, work: make(chan func(), 1), bell: make(chan struct{}, 1)}
	l.task.Owner, l.stepped = l, task.NewContext(ctx, &l.task)
	l.loop, l.impatient = loop, time.AfterFunc(time.Hour, l.recall)
	l.impatient.Stop()
	defer l.impatient.Stop()
	l.usedAt.Store(int64(time.Since(epoch)))
	c.loan = l
	defer func() { c.loan, c.recalledAt = nil, time.Now() }()
	var err error
	if l.stopReading, err = c.ingress.Lend(loop, l.read); err != nil {
		return true // If that has cost the socket, the next read says so.
	}
	idle := l.attend()
	return l.reclaim() && !idle
}

// attend is the goroutine's part. It returns once the connection has been recalled, and neither
// the loop nor a call has it. It reports whether the reason is that the caller has been idle for too long.
func (l *loan) attend() (idle bool) {
	timeout := l.server.IdleTimeout
	idleTimer := time.NewTimer(timeout)
	defer idleTimer.Stop()
	ended, stopped, stopReading := l.plain.Done(), l.server.stopped, l.stopReading
	for {
		if l.recalled.Load() {
			if stopReading(); !l.busy.Load() {
				return idle
			}
		}
		select {
		case work := <-l.work:
			work()
		case <-l.bell:
		case <-stopped:
			stopped = nil
			l.recall()
		case <-ended:
			ended = nil
			l.recall()
			stopReading() // Any call that the loop has begun can be interrupted from now on.
			l.task.Interrupt()
		case <-idleTimer.C:
			left := timeout
			if !l.busy.Load() {
				left -= time.Since(epoch) - time.Duration(l.usedAt.Load())
			}
			if idle = left <= 0; idle {
				l.recall()
			} else {
				idleTimer.Reset(left)
			}
		}
	}
}

// recall may be called by anybody.
func (l *loan) recall() {
	l.recalled.Store(true)
	select {
	case l.bell <- struct{}{}:
	default:
	}
}

// reclaim is for the goroutine, when no loop can be writing. It returns once all
// that was written is with the kernel, and reports whether the connection can go on.
func (l *loan) reclaim() (open bool) {
	if l.stopReading != nil {
		l.recall()
		l.stopReading()
		l.stopReading, l.movedAt = nil, time.Time{}
		l.closing = l.ingress.Reclaim(time.Now().Add(l.server.WriteTimeout)) != nil || l.closing
	}
	return !l.closing
}

// read runs on the loop, whenever the socket has something.
func (l *loan) read() error {
	if l.recalled.Load() || !l.takeRequest() {
		l.recall()
		return errRecalled
	}
	if l.calls >= callsPerStay {
		present := l.loop
		if l.calls, l.loop = 0, l.server.Loop(present); l.loop != present {
			return poller.Move{To: l.loop}
		}
	}
	return poller.ErrDrained
}

// takeRequest begins a call if its request has come, and reports whether all is as usual.
func (l *loan) takeRequest() (usual bool) {
	defer contain.Panic(func(error) { _ = l.ingress.Close() })
	if l.busy.Load() {
		now := time.Since(epoch)
		if l.earlyAt == 0 {
			l.earlyAt = now
		}
		return now-l.earlyAt < endingTime // What has come stays in the socket, so the next poll finds it again.
	}
	l.earlyAt = 0
	// TLS may keep bytes that no poll would tell of, so this goes on until there are none.
	var err error
	for err == nil && len(l.unread) < maxBytes {
		err = l.fill()
	}
	if !errors.Is(err, poller.ErrDrained) || l.hungUp.Err() != nil {
		return false
	}
	if len(l.unread) == 0 {
		return true
	}
	head, size := l.parse()
	if l.notePartial(head == nil); head == nil {
		return size > 0 && size <= maxBytes
	}
	if size < len(l.unread) {
		return false
	}
	l.calls++
	l.busy.Store(true)
	if l.head, l.size = head, size; l.server.IsQuick(head) {
		l.beginCall(l.stepped, &l.task)
		l.task.Begin(l.handle)
	} else {
		l.Offload(l.serveWaiting)
	}
	return true
}

func (l *loan) notePartial(partial bool) {
	if partial && !l.partial {
		l.impatient.Reset(patience)
	} else if l.partial && !partial {
		l.impatient.Stop()
	}
	l.partial = partial
}

// serveWaiting serves the request on the goroutine.
func (l *loan) serveWaiting() {
	l.beginCall(l.plain, nil)
	if l.Guard(l.handle) {
		l.End(task.Served)
	} else {
		l.End(task.Failed)
	}
}

func (l *loan) Offload(work func()) { l.work <- work }

// Guard treats a panic as net/http would, by hanging up.
func (l *loan) Guard(step func()) (ok bool) {
	defer contain.Panic(func(error) {})
	defer func() {
		if cause := recover(); cause != nil && cause != any(http.ErrAbortHandler) {
			panic(cause)
		}
	}()
	step()
	return true
}

func (l *loan) End(outcome task.Outcome) {
	if outcome == task.Declined {
		l.Offload(l.serveWaiting)
		return
	}
	if l.closing = outcome == task.Failed || !l.endCall() || l.closing; l.closing {
		l.recalled.Store(true)
	}
	l.usedAt.Store(int64(time.Since(epoch)))
	if l.busy.Store(false); l.recalled.Load() {
		l.recall()
	}
}

// write is conn.Write for the reply of a task, or with nil for that of the goroutine. What the
// kernel has no room for is sent before the call's next step, so that its caller stays charged for it.
func (l *loan) write(t *task.Task, data []byte) (int, error) {
	if len(data) > maxLentReplyBytes && !t.OnLoop() {
		l.reclaim() // An error shows in the write.
	}
	n, err := l.Write(data)
	if l.ingress.Behind() {
		t.Block(func() { l.reclaim() })
	}
	return n, err
}
