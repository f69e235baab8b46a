// Package wire holds the messages that nodes send to each other and store on
// disk. Clients never see them; their contract is package api.
//
//	envelope.proto    a frame between nodes, and the requests and replies of shards
//	replica.proto     Raft's messages, and what a replica stores about itself
//	index.proto       what passes between base and index shards
//	basestate.proto, indexstate.proto, catalog.proto   each kind of shard's commands and state
//	needs.go          what each request needs of the host: its priority, and its kind of barrier
package wire

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
)

// SourceLeaseTime is how long the lease in a Feed lasts, from when its Fetch was sent.
const SourceLeaseTime = 2 * time.Second

// SourceLeaseWait is how long others wait for one to run out. It leaves the index shard's clock a quarter of slack.
const SourceLeaseWait = SourceLeaseTime * 5 / 4

// SubscriptionBytes is how much a source pushes to an index shard after each of its fetches.
const SubscriptionBytes = 256 << 10

// Message is any generated message.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Encode serializes a message.
func Encode(m Message) []byte { return Append(nil, m) }

// Append serializes a message onto dst. The generated code cannot fail at that.
func Append(dst []byte, m Message) []byte {
	size := m.SizeVT()
	dst = slices.Grow(dst, size)[:len(dst)+size]
	if _, err := m.MarshalToSizedBufferVT(dst); err != nil {
		panic(err)
	}
	return dst
}

// Emptied returns a scratch buffer for its next use, or nil if it has grown so large that each of a node's shards could not keep one.
func Emptied(scratch []byte) []byte {
	if cap(scratch) > 16<<10 {
		return nil
	}
	return scratch[:0]
}

// MustDecode reads a message that this program wrote and a checksum has since
// guarded, so failure is a bug. It panics with ErrUnknown if a newer program has
// put more into it. The message points into data.
func MustDecode(m Decodable, data []byte) {
	MustReread(m, data)
	mustBeKnown(m, data)
}

func mustBeKnown(m proto.Message, data []byte) {
	if err := layoutOf(m).check(data); err != nil {
		panic(fmt.Errorf("stopping, since %w; upgrade this node", err))
	}
}

// Decodable is any generated message.
type Decodable interface {
	proto.Message
	UnmarshalVTUnsafe([]byte) error
}

// MustReread is MustDecode without the look for what is unknown. It is for the
// rows that every request reads, which were put there by commands that had that look.
func MustReread(m Decodable, data []byte) {
	if err := m.UnmarshalVTUnsafe(data); err != nil {
		panic(fmt.Sprintf("stored %T does not decode: %v", m, err))
	}
}

// Before reports whether a is the earlier attempt. Nil is before all others.
func (a *Attempt) Before(b *Attempt) bool {
	return a.GetTerm() < b.GetTerm() || a.GetTerm() == b.GetTerm() && a.GetSequence() < b.GetSequence()
}

// Pieces is a list of serialized messages that share a few buffers.
type Pieces struct {
	All    [][]byte
	buffer []byte
}

// Add appends a message. A nil one is empty.
func (p *Pieces) Add(m Message) {
	const bufferBytes = 2 << 10
	if size := m.SizeVT(); cap(p.buffer) < size {
		p.buffer = make([]byte, 0, max(size, bufferBytes))
	}
	piece := Append(p.buffer, m)
	p.All, p.buffer = append(p.All, piece), piece[len(piece):]
}
