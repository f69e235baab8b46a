package client

import (
	"bytes"
	"errors"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/rpc"
)

// listField is the one field of api.DirectRequests and of api.DirectReplies.
const listField = 1

// putRequest queues a request as a piece of an api.DirectRequests. It is serialized
// at once, so the client holds nothing of its caller's after the call.
func putRequest(queue *rpc.Outbox, req *api.DirectRequest) {
	size := req.SizeVT()
	queue.Put(protowire.SizeTag(listField)+protowire.SizeBytes(size), func(piece []byte) {
		head := protowire.AppendVarint(protowire.AppendTag(piece[:0], listField, protowire.BytesType), uint64(size))
		_, _ = req.MarshalToSizedBufferVT(piece[len(head):]) // It cannot fail: the message has no foreign types.
	})
}

// directCodec sends an rpc.Batch and receives an *api.DirectReplies.
type directCodec struct{ rpc.Codec }

// Unmarshal gives each reply one copy of its own bytes, for its records to point
// into. A caller who keeps a reply thus keeps nobody else's alive.
func (directCodec) Unmarshal(parts mem.BufferSlice, v any) error {
	buffer := parts.MaterializeToBuffer(rpc.Buffers)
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
