package transport

import (
	"sync"

	"github.com/ledgerline/ledgerline/internal/rpc"
)

// maxEagerBytes bounds what a caller of Send writes itself.
const maxEagerBytes = 64 << 10

// writer moves a peer's outbox to its connection.
//
// Every frame goes through the outbox, and batches leave it and are written
// under one lock, which keeps them in order. The caller of Send does that itself
// if it can without waiting, and so spares the frame a goroutine's wake-up.
// Otherwise it wakes the peer's sender, which alone may wait for the socket.
type writer struct {
	link   *link
	socket *socket
	outbox *rpc.Outbox
	watch  *watchdog

	mu   sync.Mutex
	used bool // since the last call of idle
}

// tryWrite never blocks. It reports whether all that was queued is with the kernel.
func (w *writer) tryWrite() bool {
	if w.outbox.Bytes() > maxEagerBytes || !w.mu.TryLock() {
		return false
	}
	defer w.mu.Unlock()
	return !w.socket.behind() && w.writeBatch() == nil && !w.socket.behind() && w.outbox.Bytes() == 0
}

func (w *writer) writeAll() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for {
		if err := w.socket.flush(); err != nil || w.outbox.Bytes() == 0 {
			return err
		}
		if err := w.writeBatch(); err != nil {
			return err
		}
	}
}

func (w *writer) writeBatch() error {
	batch, ok := w.outbox.Take()
	if !ok {
		return nil
	}
	defer batch.Free()
	w.used = true
	w.watch.sending()
	_, err := w.link.conn.Write(batch.Bytes())
	return err
}

// idle reports whether nothing has been written since it was last asked.
func (w *writer) idle() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	used := w.used
	w.used = false
	return !used
}
