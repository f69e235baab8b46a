package dispatch

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
)

// The rows of a shorter reply than this are not counted before it is decoded.
const uncountedBytes = 512

var (
	queryField   = new(api.NativeReply).ProtoReflect().Descriptor().Fields().ByName("query").Number()
	recordsField = new(api.QueryReply).ProtoReflect().Descriptor().Fields().ByName("records").Number()
)

// decodeReply returns a reply that points into its message.
func decodeReply(message []byte) (*api.NativeReply, error) {
	reply := &api.NativeReply{}
	// A list of rows that grew one at a time would leave nearly as much garbage as the page has bytes.
	if len(message) > uncountedBytes {
		page, _ := findField(message, queryField)
		if _, rows := findField(page, recordsField); rows > 0 {
			reply.Query = &api.QueryReply{Records: make([][]byte, 0, rows)}
		}
	}
	if err := reply.UnmarshalVTUnsafe(message); err != nil {
		return nil, err
	}
	clipRecords(reply)
	return reply, nil
}

// findField returns the last value of a field of bytes in a serialized message, and how many values it has.
// It stops at anything malformed, which the decoder then reports.
func findField(message []byte, wanted protowire.Number) (last []byte, count int) {
	for len(message) > 0 {
		number, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			break
		}
		if number == wanted && kind == protowire.BytesType {
			last, count = message[protowire.SizeTag(wanted):size], count+1
		}
		message = message[size:]
	}
	last, _ = protowire.ConsumeBytes(last)
	return last, count
}

// clipRecords keeps an append to one record from running into what follows it.
func clipRecords(reply *api.NativeReply) {
	switch {
	case reply.Write != nil:
		reply.Write.Record = slices.Clip(reply.Write.Record)
	case reply.Get != nil:
		reply.Get.Record = slices.Clip(reply.Get.Record)
	}
	for _, result := range reply.Transact.GetResults() {
		result.Record, result.Old = slices.Clip(result.Record), slices.Clip(result.Old)
	}
	for _, result := range reply.TransactGet.GetResults() {
		if result.Reply != nil {
			result.Reply.Record = slices.Clip(result.Reply.Record)
		}
	}
	for _, records := range [...][][]byte{reply.Query.GetRecords(), reply.Scan.GetRecords()} {
		for i := range records {
			records[i] = slices.Clip(records[i])
		}
	}
}
