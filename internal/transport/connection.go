package transport

import (
	"context"
	"errors"
	"sync"

	"github.com/ledgerline/ledgerline/internal/rpc"
)

// maxEagerBytes bounds what a caller of Flush writes itself.
const maxEagerBytes = 64 << 10

var errSuperseded = errors.New("a newer connection has taken over")

// connection is a link whose greetings are over. Its two ends are alike: both
// are read, and either may be the one that its node sends by.
//
// Every frame goes through the peer's outbox, and batches leave it and are written
// under one lock, which keeps them in order. The caller of Flush does that itself
// if it can without waiting, and so spares the frame a goroutine's wake-up.
// Otherwise it wakes the peer's sender, which alone may wait for the socket.
type connection struct {
	*link
	life   context.Context
	hangUp context.CancelCauseFunc
	watch  *watchdog
	// number is given before the other end may send a frame.
	number uint64
	// spoken is closed when it has sent one.
	spoken  chan struct{}
	writing sync.Mutex
}

func (t *Transport) newConnection(life context.Context, hangUp context.CancelCauseFunc, l *link) *connection {
	return &connection{
		link: l, life: life, hangUp: hangUp, watch: newWatchdog(func() { hangUp(errSilent) }),
		number: t.numbers.Add(1), spoken: make(chan struct{}),
	}
}

// receiver returns a function that delivers frames until reading fails. It can then be called again.
func (p *peer) receiver(c *connection) func() error {
	spoke := sync.OnceFunc(func() { close(c.spoken) })
	return func() error {
		for {
			frame, err := c.receive(maxFrameBytes)
			if err != nil {
				return err
			}
			if c.watch.heard(len(frame) > 0) {
				_ = c.send(nil) // If the socket is broken, reading says so.
			}
			if len(frame) > 0 {
				spoke()
				if err := p.deliver(c.number, frame); err != nil {
					return err
				}
			}
		}
	}
}

func (p *peer) deliver(connection uint64, frame []byte) error {
	p.incoming.Lock()
	defer p.incoming.Unlock()
	if connection < p.incoming.newest {
		return errSuperseded
	}
	p.incoming.newest = connection
	return p.t.host.Receive(p.id, frame)
}

// tryWrite never blocks. It reports whether all that was queued is with the kernel.
func (c *connection) tryWrite(outbox *rpc.Outbox) bool {
	if outbox.Bytes() > maxEagerBytes || !c.writing.TryLock() {
		return false
	}
	defer c.writing.Unlock()
	return !c.socket.behind() && c.writeBatch(outbox) == nil && !c.socket.behind() && outbox.Bytes() == 0
}

func (c *connection) writeAll(outbox *rpc.Outbox) error {
	c.writing.Lock()
	defer c.writing.Unlock()
	for {
		if err := c.socket.flush(); err != nil || outbox.Bytes() == 0 {
			return err
		}
		if err := c.writeBatch(outbox); err != nil {
			return err
		}
	}
}

func (c *connection) writeBatch(outbox *rpc.Outbox) error {
	batch, ok := outbox.Take()
	if !ok {
		return nil
	}
	defer batch.Free()
	c.watch.sending()
	_, err := c.conn.Write(batch.Bytes())
	return err
}
