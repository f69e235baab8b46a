package framed

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"testing"
)

var errNothingYet = errors.New("nothing more has arrived")

// halting gives its input in pieces, with an error after each, as a socket does that is read by a poller.
type halting struct {
	io.Reader
	piece  int
	halted bool
}

func (h *halting) Read(into []byte) (int, error) {
	if h.halted = !h.halted; h.halted {
		return 0, errNothingYet
	}
	return h.Reader.Read(into[:min(len(into), h.piece)])
}

// FuzzStream holds that a stream gives just its whole messages, in whatever pieces it arrives.
func FuzzStream(f *testing.F) {
	const maxBytes = 1 << 10
	f.Add([]byte("\x00\x00\x00\x03one\x00\x00\x00\x00\x00\x00\x00\x05tw"), uint8(2))
	f.Fuzz(func(t *testing.T, stream []byte, piece uint8) {
		c := &Conn{reader: bufio.NewReader(&halting{Reader: bytes.NewReader(stream), piece: 1 + int(piece)})}
		for rest := stream; ; {
			message, err := c.Receive(maxBytes)
			if errors.Is(err, errNothingYet) {
				continue
			}
			whole := len(rest) >= lengthBytes && int(binary.BigEndian.Uint32(rest)) <= min(len(rest)-lengthBytes, maxBytes)
			if whole != (err == nil) {
				t.Fatalf("%x gives %x and %v", rest, message, err)
			} else if !whole {
				return
			}
			end := Size(int(binary.BigEndian.Uint32(rest)))
			if !bytes.Equal(message, rest[lengthBytes:end]) {
				t.Fatalf("%x gives %x", rest, message)
			}
			rest = rest[end:]
		}
	})
}
