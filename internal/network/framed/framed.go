// Package framed is a connection that carries whole messages, each after its
// length in four bytes. Nodes speak it to each other, and the Go client to nodes.
//
// It can be read by a poller and written from a lane, for neither ever has to
// wait. That is what it has over a gRPC stream, which costs each message two
// goroutines' wake-ups at each end (journal/speed/wake-ups.md).
//
// It shares the gRPC port, and differs in its first byte. TLS, if any, begins
// after that byte. Then come a handshake message each way, and the messages.
package framed

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/outbox"
	"github.com/ledgerline/ledgerline/internal/network/poller"
)

// The first byte says who is calling.
const (
	FromNode   = 'L'
	FromClient = 'D'
)

const (
	lengthBytes       = 4
	maxHandshakeBytes = 64 << 10
	// A node may have thousands of these.
	readBufferBytes = 16 << 10
	// maxEagerBytes bounds what TryDrain writes.
	maxEagerBytes = 64 << 10
	// screenBytes is how much of a message Screen sees.
	screenBytes = 32
)

// ErrSkipped says that Screen has refused a message. The next Receive reads past it.
var ErrSkipped = errors.New("a message was skipped")

// Conn is one end of a connection. It has one reader, and any number of writers.
type Conn struct {
	// Writing, unless nil, is called before each batch from an outbox.
	Writing func()
	// Written, unless nil, is told how many more of an outbox's bytes are with the kernel.
	Written func(bytes int)
	// Screen, unless nil, is asked before memory is taken for a message that is larger than the connection's buffer.
	Screen func(size int, start []byte) bool
	// Allocate, unless nil, supplies the memory of each message.
	Allocate func(size int) []byte
	// CountRevoked, unless nil, is asked for each message. Once it has risen, the other end's certificate is checked before that is returned.
	CountRevoked func() int

	socket *socket
	conn   net.Conn // the socket, or TLS over it
	config *tls.Config
	reader *bufio.Reader
	// The message that is coming in, and how much of it has.
	message []byte
	read    int
	// skip is what is left of a message that Screen has refused.
	skip int
	// checkedAt is what CountRevoked last said.
	checkedAt int
	// Batches leave an outbox and are written under this lock, which keeps them in order.
	draining sync.Mutex
	// taken is what has left the outbox since Written was last told.
	taken int
}

func wrap(ctx context.Context, raw net.Conn) *Conn {
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	s := &socket{Conn: poller.Wrap(raw)}
	return &Conn{socket: s, conn: s, reader: bufio.NewReaderSize(s, readBufferBytes)}
}

// Open begins a connection that was dialled. It is closed when the context ends.
func Open(ctx context.Context, raw net.Conn, from byte, address string, config *tls.Config) *Conn {
	c := wrap(ctx, raw)
	_, _ = c.socket.Write([]byte{from}) // An error shows in the handshake.
	if config != nil {
		if config.ServerName == "" {
			config = config.Clone()
			config.ServerName, _, _ = net.SplitHostPort(address)
		}
		c.secure(tls.Client(c.socket, config), config)
	}
	return c
}

// Accept begins a connection whose first byte has been read. It is closed when
// the context ends. Without TLS, the state is nil.
func Accept(ctx context.Context, raw net.Conn, config *tls.Config) (*Conn, *tls.ConnectionState, error) {
	c := wrap(ctx, raw)
	if config == nil {
		return c, nil, nil
	}
	secured := tls.Server(c.socket, config)
	c.secure(secured, config)
	err := secured.Handshake()
	return c, new(secured.ConnectionState()), err
}

func (c *Conn) secure(conn *tls.Conn, config *tls.Config) {
	c.conn, c.config = conn, config
	c.reader.Reset(conn)
}

// EndWhenRevoked calls end if the other end's certificate stops counting before the context ends. It follows the handshake.
func (c *Conn) EndWhenRevoked(ctx context.Context, end context.CancelCauseFunc) {
	if secured, ok := c.conn.(*tls.Conn); ok {
		context.AfterFunc(ctx, certs.Recheck(c.config, secured.ConnectionState(), end))
	}
}

// RemoteAddr returns the other end's address.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }

// Socket is for a poller to serve, once the handshake is over.
func (c *Conn) Socket() *poller.Conn { return c.socket.Conn }

// Receive returns a message in memory of its own. After an error it goes on where it was.
func (c *Conn) Receive(maxBytes uint32) ([]byte, error) {
	if c.skip > 0 {
		n, err := c.reader.Discard(c.skip)
		c.skip -= n
		if err != nil {
			return nil, err
		}
	}
	if c.message == nil {
		header, err := c.reader.Peek(lengthBytes)
		if err != nil {
			return nil, err
		}
		size := binary.BigEndian.Uint32(header)
		if size > maxBytes {
			return nil, fmt.Errorf("a message of %d bytes is too long", size)
		}
		if size > readBufferBytes && c.Screen != nil {
			start, err := c.reader.Peek(lengthBytes + screenBytes)
			if err != nil {
				return nil, err
			}
			if !c.Screen(int(size), start[lengthBytes:]) {
				c.skip = lengthBytes + int(size)
				return nil, ErrSkipped
			}
		}
		_, _ = c.reader.Discard(lengthBytes) // They are in the buffer.
		c.message, c.read = c.allocate(int(size)), 0
	}
	n, err := io.ReadFull(c.reader, c.message[c.read:])
	if c.read += n; err != nil {
		return nil, err
	}
	message := c.message
	c.message = nil
	if err := c.checkRevoked(); err != nil {
		return nil, err
	}
	return message, nil
}

// Unfinished returns the size of the message in which the last Receive has stopped, or 0.
func (c *Conn) Unfinished() int { return len(c.message) }

func (c *Conn) allocate(size int) []byte {
	if c.Allocate != nil {
		return c.Allocate(size)
	}
	return make([]byte, size)
}

// checkRevoked spares a revocation the second that EndWhenRevoked may take, in which a node's certificate could forge any write.
func (c *Conn) checkRevoked() error {
	if c.CountRevoked == nil {
		return nil
	}
	count := c.CountRevoked()
	if secured, ok := c.conn.(*tls.Conn); ok && count != c.checkedAt {
		if err := c.config.VerifyConnection(secured.ConnectionState()); err != nil {
			return err
		}
		c.checkedAt = count
	}
	return nil
}

// Send writes a short message, ahead of any outbox.
func (c *Conn) Send(message []byte) error {
	_, err := c.conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(message))), message...))
	return err
}

// SendHandshake sends a connection's first message, which fits any new socket.
func (c *Conn) SendHandshake(hello interface{ MarshalVT() ([]byte, error) }) error {
	message, err := hello.MarshalVT()
	if err != nil {
		return err
	}
	return c.Send(message)
}

// ReceiveHandshake waits for the other end's.
func (c *Conn) ReceiveHandshake(hello interface{ UnmarshalVTUnsafe([]byte) error }) error {
	message, err := c.Receive(maxHandshakeBytes)
	if err != nil {
		return err
	}
	return hello.UnmarshalVTUnsafe(message)
}

// Size returns what a message of some size takes in an outbox.
func Size(message int) int { return lengthBytes + message }

// Put queues a message, all of which fill must write. It wakes nobody.
func Put(queue *outbox.Queue, size int, fill func(message []byte)) {
	queue.PutQuietly(Size(size), func(piece []byte) {
		binary.BigEndian.PutUint32(piece, uint32(size))
		fill(piece[lengthBytes:])
	})
}

// TryDrain never blocks. It reports whether all that was queued is with the
// kernel. If not, the caller wakes the outbox, and Pump does the rest.
func (c *Conn) TryDrain(queue *outbox.Queue) bool {
	if queue.Bytes() > maxEagerBytes || !c.draining.TryLock() {
		return false
	}
	defer c.draining.Unlock()
	if c.socket.behind() || c.writeBatch(queue) != nil || c.socket.behind() {
		return false
	}
	c.tellWritten(queue)
	return queue.Bytes() == 0
}

func (c *Conn) tellWritten(queue *outbox.Queue) {
	queue.Sent(c.taken)
	if c.Written != nil && c.taken > 0 {
		c.Written(c.taken)
	}
	c.taken = 0
}

// Drain returns once all that was queued is with the kernel.
func (c *Conn) Drain(queue *outbox.Queue) error {
	c.draining.Lock()
	defer c.draining.Unlock()
	for {
		if err := c.socket.flush(); err != nil {
			return err
		}
		c.tellWritten(queue)
		if queue.Bytes() == 0 {
			return nil
		}
		if err := c.writeBatch(queue); err != nil {
			return err
		}
	}
}

// Pump drains an outbox whenever it is woken, until that fails or the context ends.
func (c *Conn) Pump(ctx context.Context, queue *outbox.Queue) error {
	for {
		if err := c.Drain(queue); err != nil {
			return err
		}
		select {
		case <-queue.Ready():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (c *Conn) writeBatch(queue *outbox.Queue) error {
	batch, ok := queue.Take()
	if !ok {
		return nil
	}
	defer batch.Free()
	c.taken += len(batch.Bytes())
	if c.Writing != nil {
		c.Writing()
	}
	_, err := c.conn.Write(batch.Bytes())
	return err
}
