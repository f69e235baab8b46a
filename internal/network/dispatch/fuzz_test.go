package dispatch

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/ledgerline/ledgerline/api"
)

// FuzzReply holds that to make room for a reply's parts beforehand does not change what is decoded.
func FuzzReply(f *testing.F) {
	for _, reply := range []*api.NativeReply{
		{Write: &api.WriteReply{Token: "token"}},
		{Query: &api.QueryReply{Records: [][]byte{{1}, make([]byte, uncountedBytes)}}},
	} {
		message, _ := reply.MarshalVT()
		f.Add(message)
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		want := &api.NativeReply{}
		sound := want.UnmarshalVTUnsafe(message) == nil
		for _, got := range []*api.NativeReply{emptyReply(message), (&loan{message: message}).emptyReply()} {
			if err := got.UnmarshalVTUnsafe(message); (err == nil) != sound || sound && !got.EqualVT(want) {
				t.Fatalf("got %v and %v, want %v", got, err, want)
			}
		}
	})
}

// FuzzScanCursor holds that a cursor is refused, or else is just what a scan would have returned.
func FuzzScanCursor(f *testing.F) {
	f.Add((&scanCursor{table: 1, start: 2, after: []byte("key")}).encode(&api.ScanRequest{}), false)
	f.Add((&scanCursor{table: 1, start: 2, rows: 3, namesRows: true}).encode(&api.ScanRequest{}), false)
	f.Fuzz(func(t *testing.T, cursor []byte, addChecksum bool) {
		req := &api.ScanRequest{Cursor: bytes.Clone(cursor)}
		if addChecksum {
			req.Cursor = binary.BigEndian.AppendUint32(req.Cursor, scanChecksum(req, cursor))
		}
		var at scanCursor
		if at.parse(req) == nil && len(req.Cursor) > 0 && !bytes.Equal(at.encode(req), req.Cursor) {
			t.Fatalf("%x is read as %+v", req.Cursor, at)
		}
	})
}
