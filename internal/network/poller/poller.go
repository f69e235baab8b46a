// Package poller lets one goroutine read many sockets, when it chooses to.
//
// The Go runtime wakes a thread or two for every packet that arrives. On a
// virtual machine that costs far more than handling the packet, and a node gets
// thousands a second. So a node's sockets are taken out of the runtime's care,
// and each of its loops polls its own once in each cycle.
//
// That is done on Linux. Elsewhere each socket has a goroutine, as usual.
package poller

import (
	"errors"
	"net"
	"syscall"
	"time"
)

// ErrDrained is what reading a served Conn gives when nothing more has come. It
// is temporary, so TLS and buffered readers on top can be read again later.
var ErrDrained net.Error = drained{}

// Pause is an error by which a served Conn's reader gives way to the others. It is called again after
// that long, also if nothing more has come: it may have left something in a buffer of its own.
type Pause time.Duration

func (Pause) Error() string { return "the reader has paused" }

// Move is ErrDrained for the reader of a borrowed Conn that wants another poller to call it from now on.
type Move struct{ To *Poller }

func (Move) Error() string { return "the reader moves to another poller" }

// tryWrite calls write once, on a socket that the runtime watches.
func tryWrite(conn net.Conn, data []byte, write func(fd uintptr, data []byte) (int, error)) (n int, err error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return 0, err
	}
	if closed := raw.Control(func(fd uintptr) { n, err = write(fd, data) }); closed != nil {
		return 0, errors.Join(net.ErrClosed, closed)
	}
	return n, err
}

type drained struct{}

func (drained) Error() string   { return "nothing more to read for now" }
func (drained) Timeout() bool   { return true }
func (drained) Temporary() bool { return true }

// Beside a round trip of this length, nobody notices a hand-over between two cores.
const distantAfter = 500 * time.Microsecond

// Segments counts those with data that TCP has sent, and of them those that were repeats. Both wrap around.
type Segments struct{ Sent, Resent uint32 }
