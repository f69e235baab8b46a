package transport

import (
	"net"
	"sync"
	"syscall"

	"github.com/ledgerline/ledgerline/internal/poller"
)

// socket is a connection whose Write never blocks, so that a lane may call it,
// also through TLS. What the kernel has no room for is kept until flush.
type socket struct {
	net.Conn
	raw syscall.RawConn
	// tryWrite is made once, for a closure would be allocated on each Write.
	tryWrite func(fd uintptr) bool

	mu     sync.Mutex
	unsent []byte // in Write, what is left of its argument
	kept   []byte
}

func newSocket(conn net.Conn) (*socket, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	s := &socket{Conn: conn, raw: raw}
	s.tryWrite = func(fd uintptr) bool {
		// After any error all is kept, and flush meets that error again.
		s.unsent = s.unsent[poller.WriteSome(fd, s.unsent):]
		return true
	}
	return s, err
}

func (s *socket) Write(data []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.unsent = data
	if len(s.kept) == 0 {
		_ = s.raw.Write(s.tryWrite)
	}
	s.kept, s.unsent = append(s.kept, s.unsent...), nil
	return len(data), nil
}

// behind reports whether flush has anything to do.
func (s *socket) behind() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.kept) > 0
}

func (s *socket) flush() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.kept) > 0 {
		_, err = s.Conn.Write(s.kept)
		s.kept = nil
	}
	return err
}
