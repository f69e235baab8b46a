package httpconn

import (
	"io"
	"net"

	"github.com/ledgerline/ledgerline/internal/network/poller"
)

// socket reads and writes without telling the runtime of its system calls, none of which blocks. A write takes long
// enough for the runtime to give the processor to another thread otherwise. Deadlines hold as on the connection.
type socket struct{ *poller.Conn }

func (s socket) Write(data []byte) (int, error) {
	n, err := s.TryWrite(data)
	if err != nil || n == len(data) {
		return n, err
	}
	rest, err := s.Conn.Write(data[n:])
	return n + rest, err
}

// shortestWay returns the connection's socket, unless TLS or the limits on strangers must see what passes.
func (c *conn) shortestWay() io.ReadWriter {
	if c.Conn != net.Conn(c.ingress) || c.ingress.Stranger() {
		return c.Conn
	}
	return socket{poller.Wrap(c.ingress.Conn)}
}
