package client

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
)

// listField is the one field of api.DirectRequests and of api.DirectReplies.
const listField = 1

// batch is a serialized api.DirectRequests. A request is serialized as it is
// queued, so the client holds nothing of its caller's after the call.
type batch struct {
	data []byte
	// last is the highest request id in it.
	last uint64
}

func (b *batch) add(req *api.DirectRequest, size int) {
	b.data = slices.Grow(b.data, protowire.SizeTag(listField)+protowire.SizeBytes(size))
	b.data = protowire.AppendVarint(protowire.AppendTag(b.data, listField, protowire.BytesType), uint64(size))
	at := len(b.data)
	b.data = b.data[:at+size]
	_, _ = req.MarshalToSizedBufferVT(b.data[at:]) // It cannot fail: the message has no foreign types.
	b.last = req.Id
}

// directCodec sends a *batch and receives an *api.DirectReplies.
type directCodec struct{}

func (directCodec) Name() string { return "proto" }

func (directCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.(*batch).data)}, nil
}

// Unmarshal gives each reply one copy of its own bytes, for its records to point
// into. A caller who keeps a reply thus keeps nobody else's alive.
func (directCodec) Unmarshal(parts mem.BufferSlice, v any) error {
	buffer := parts.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	into := v.(*api.DirectReplies)
	for data := buffer.ReadOnlyData(); len(data) > 0; {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			return errors.New("malformed replies")
		}
		if number == listField && kind == protowire.BytesType {
			body, _ := protowire.ConsumeBytes(data[protowire.SizeTag(number):size])
			reply := &api.DirectReply{}
			if err := reply.UnmarshalVTUnsafe(bytes.Clone(body)); err != nil {
				return err
			}
			clipRecords(reply)
			into.Replies = append(into.Replies, reply)
		}
		data = data[size:]
	}
	return nil
}

// clipRecords keeps an append to one record from running into what follows it.
func clipRecords(reply *api.DirectReply) {
	switch {
	case reply.Write != nil:
		reply.Write.Record = slices.Clip(reply.Write.Record)
	case reply.Get != nil:
		reply.Get.Record = slices.Clip(reply.Get.Record)
	}
	for _, records := range [...][][]byte{reply.Query.GetRecords(), reply.Scan.GetRecords()} {
		for i := range records {
			records[i] = slices.Clip(records[i])
		}
	}
}
