// Package poller lets one goroutine read many sockets, when it chooses to.
//
// The Go runtime wakes a thread or two for every packet that arrives. On a
// virtual machine that costs far more than handling the packet, and a node gets
// thousands a second. So a node's links are taken out of the runtime's care,
// and its loop polls them all once in each cycle.
//
// That is done on Linux. Elsewhere each socket has a goroutine, as usual.
package poller

import "net"

// ErrDrained is what reading a served Conn gives when nothing more has come. It
// is temporary, so TLS and buffered readers on top can be read again later.
var ErrDrained net.Error = drained{}

type drained struct{}

func (drained) Error() string   { return "nothing more to read for now" }
func (drained) Timeout() bool   { return true }
func (drained) Temporary() bool { return true }
