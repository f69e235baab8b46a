// Package grpcutil is how Ledgerline uses gRPC: a codec without reflection, and errors
// that keep their code.
package grpcutil

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/internal/sys/bufpool"
)

// Raw receives a message undecoded, in memory that is never used again.
type Raw []byte

// Lent is a serialized message in a buffer of package bufpool. gRPC keeps it until the other end has room for it.
type Lent struct {
	Buffer *[]byte
	// Returned is called when gRPC frees the buffer. It does not for all streams that break.
	Returned func()
}

// minLentBytes is a capacity from which gRPC gives a buffer back.
const minLentBytes = 2 << 10

// Marshal serializes a message into a buffer that can be lent.
func Marshal(v any) (*[]byte, error) {
	sized, ok := v.(interface {
		SizeVT() int
		MarshalToSizedBufferVT([]byte) (int, error)
	})
	if !ok {
		data, err := proto.Marshal(v.(proto.Message))
		buffer := bufpool.Pool.Get(max(len(data), minLentBytes))
		*buffer = append((*buffer)[:0], data...)
		return buffer, err
	}
	size := sized.SizeVT()
	buffer := bufpool.Pool.Get(max(size, minLentBytes))
	*buffer = (*buffer)[:size]
	_, err := sized.MarshalToSizedBufferVT(*buffer)
	return buffer, err
}

// lender is the pool to which gRPC gives a Lent's buffer.
type lender struct {
	mem.BufferPool
	returned func()
}

func (l lender) Put(buffer *[]byte) {
	l.BufferPool.Put(buffer)
	l.returned()
}

// Codec is plain protobuf on the wire. Besides messages, it sends a Lent
// as it is and receives into a *Raw.
type Codec struct{}

// Name is that of the standard codec, which this one can talk to.
func (Codec) Name() string { return "proto" }

// Marshal implements encoding.CodecV2.
func (Codec) Marshal(v any) (mem.BufferSlice, error) {
	var data []byte
	var err error
	switch v := v.(type) {
	case Lent:
		return mem.BufferSlice{mem.NewBuffer(v.Buffer, lender{bufpool.Pool, v.Returned})}, nil
	case interface{ MarshalVT() ([]byte, error) }:
		data, err = v.MarshalVT()
	case proto.Message:
		data, err = proto.Marshal(v)
	default:
		err = fmt.Errorf("cannot send a %T", v)
	}
	return mem.BufferSlice{mem.SliceBuffer(data)}, err
}

// Unmarshal implements encoding.CodecV2.
func (Codec) Unmarshal(data mem.BufferSlice, v any) error { return Decode(data.Materialize(), v) }

// Decode fills v from data. The result points into data, which must not change.
func Decode(data Raw, v any) error {
	switch v := v.(type) {
	case *Raw:
		*v = data
		return nil
	case interface{ UnmarshalVTUnsafe([]byte) error }:
		return v.UnmarshalVTUnsafe(data)
	case proto.Message:
		return proto.Unmarshal(data, v)
	}
	return fmt.Errorf("cannot receive a %T", v)
}
