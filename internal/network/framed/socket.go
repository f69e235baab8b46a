package framed

import (
	"sync"
	"sync/atomic"

	"github.com/ledgerline/ledgerline/internal/network/poller"
	"github.com/ledgerline/ledgerline/internal/sys/warm"
)

// socket is a connection whose Write never blocks, so that a lane may call it,
// also through TLS. What the kernel has no room for is kept until flush.
type socket struct {
	*poller.Conn
	mu   sync.Mutex
	kept []byte
	// written counts all that Write was given, and received what Read has returned.
	written  int64
	received atomic.Int64
}

func (s *socket) Read(into []byte) (int, error) {
	n, err := s.Conn.Read(into)
	if n > 0 {
		s.received.Add(int64(n))
	}
	return n, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.written += int64(len(data))
	taken := 0
	if len(s.kept) == 0 {
		taken, _ = s.TryWrite(data) // After an error all is kept, and flush meets that error again.
	}
	s.kept = append(s.kept, data[taken:]...)
	return len(data), nil
}

// behind reports whether flush has anything to do.
func (s *socket) behind() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.kept) > 0
}

// flush waits without the lock, for the loop may have an acknowledgement to write.
func (s *socket) flush() error {
	for {
		if done, err := s.writeKept(); done || err != nil {
			return err
		}
		s.AwaitRoom()
	}
}

func (s *socket) writeKept() (done bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.kept) == 0 {
		return true, nil
	}
	taken, err := s.TryWrite(s.kept)
	s.kept = s.kept[taken:]
	if len(s.kept) == 0 {
		s.kept = nil
	}
	return s.kept == nil, err
}

// ListParts makes a Conn a warm.Lister.
func (c *Conn) ListParts(list *warm.List) {
	warm.Add(list, c)
	warm.Add(list, c.socket)
	warm.Add(list, c.reader)
}

// Segments returns the kernel's counts for the connection.
func (c *Conn) Segments() poller.Segments { return c.socket.Segments() }

// Received returns how many bytes have been read, be they only a part of a message. Any goroutine may call it.
func (c *Conn) Received() int64 { return c.socket.received.Load() }

// Sent returns how many bytes have been written, and how many of those the other machine has acknowledged.
// Where the kernel does not tell, all that it has taken count as that.
func (c *Conn) Sent() (written, delivered int64) {
	s := c.socket
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.written, s.written - int64(len(s.kept)+s.Unacknowledged())
}
