package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"

	"github.com/ledgerline/ledgerline/internal/poller"
)

// A connection for frames shares the gRPC port, and differs in its first byte.
// TLS, if any, begins after that byte. Then come messages, each after its length
// in four bytes: a Hello one way and a Welcome the other, and from then on frames
// and empty acknowledgements, both ways.
const (
	linkMagic   = 'L'
	lengthBytes = 4

	maxGreetingBytes = 64 << 10
	maxFrameBytes    = 256 << 20
	// A node may have hundreds of these.
	readBufferBytes = 16 << 10
)

// link is one end of such a connection.
type link struct {
	socket *socket
	conn   net.Conn // the socket, or TLS over it
	reader *bufio.Reader
	// The message that is coming in, and how much of it has.
	message []byte
	read    int
}

// newLink takes a connection, which is closed when the context ends.
func newLink(ctx context.Context, conn net.Conn) *link {
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	s := &socket{Conn: poller.Wrap(conn)}
	return &link{socket: s, conn: s, reader: bufio.NewReaderSize(s, readBufferBytes)}
}

// secure must precede the greetings.
func (l *link) secure(conn *tls.Conn) {
	l.conn = conn
	l.reader.Reset(conn)
}

// putMessage fills a piece that is lengthBytes longer than the message.
func putMessage(piece, message []byte) {
	binary.BigEndian.PutUint32(piece, uint32(len(message)))
	copy(piece[lengthBytes:], message)
}

func (l *link) send(message []byte) error {
	piece := make([]byte, lengthBytes+len(message))
	putMessage(piece, message)
	_, err := l.conn.Write(piece)
	return err
}

// receive returns a message in memory of its own. After an error it goes on where it was.
func (l *link) receive(maxBytes uint32) ([]byte, error) {
	if l.message == nil {
		header, err := l.reader.Peek(lengthBytes)
		if err != nil {
			return nil, err
		}
		size := binary.BigEndian.Uint32(header)
		if size > maxBytes {
			return nil, fmt.Errorf("a message of %d bytes is too long", size)
		}
		_, _ = l.reader.Discard(lengthBytes) // They are in the buffer.
		l.message, l.read = make([]byte, size), 0
	}
	n, err := io.ReadFull(l.reader, l.message[l.read:])
	if l.read += n; err != nil {
		return nil, err
	}
	message := l.message
	l.message = nil
	return message, nil
}

// greeting is a Hello or a Welcome.
type greeting interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func (l *link) sendGreeting(g greeting) error {
	message, err := g.MarshalVT()
	if err != nil {
		return err
	}
	return l.send(message)
}

func (l *link) receiveGreeting(g greeting) error {
	message, err := l.receive(maxGreetingBytes)
	if err != nil {
		return err
	}
	return g.UnmarshalVT(message)
}
