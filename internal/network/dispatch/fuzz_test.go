package dispatch

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
)

// FuzzReply holds that a reply is decoded as the generated code would, with a loan or without.
func FuzzReply(f *testing.F) {
	follower := &api.Proviso_Follower{Replica: 1, Run: 2, Earliest: 3, Latest: 4}
	for _, reply := range []*api.NativeReply{
		{Write: &api.WriteReply{Token: "token"}},
		{Query: &api.QueryReply{Records: [][]byte{{1}, {}, make([]byte, 512)}, Versions: []api.LSN{1, 2, 300}, Cursor: "more"}},
		{Query: &api.QueryReply{Records: [][]byte{{1}}, Versions: []api.LSN{300}, LagMs: new(uint32(0))}, Proviso: &api.Proviso{}},
		{Id: 5, Proviso: &api.Proviso{Term: 6, VectorHash: 7, Followers: []*api.Proviso_Follower{follower, {}, follower}}},
		{Attestation: &api.Attestation{Replica: 1}},
	} {
		message, _ := reply.MarshalVT()
		f.Add(message)
		f.Add(message[:len(message)-1])
		f.Add(slices.Concat(message, message))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		want := &api.NativeReply{}
		sound := want.UnmarshalVTUnsafe(message) == nil
		if !sound && proto.Unmarshal(message, &api.NativeReply{}) == nil || sound && proto.Unmarshal(message, &api.NativeReply{}) != nil {
			return // The libraries differ on such as a field's number that is out of range.
		}
		hasProviso, hasAttestation := want.Proviso != nil, want.Attestation != nil
		want.Proviso, want.Attestation = nil, nil
		for _, lent := range []*loan{nil, {}} {
			got, err := decodeReply(message, lent)
			if !sound && err == nil && got.proviso == nil && got.attestation == nil || sound && (err != nil || !got.reply.EqualVT(want)) {
				t.Fatalf("got %v and %v, want %v", got.reply, err, want)
			}
			if sound && (hasProviso != (got.proviso != nil) || hasAttestation != (got.attestation != nil)) {
				t.Fatalf("got the proviso %x and the attestation %x", got.proviso, got.attestation)
			}
			var p proviso
			whole := &api.Proviso{}
			if p.decode(got.proviso); whole.UnmarshalVTUnsafe(got.proviso) != nil {
				if len(p.Followers) > 0 {
					t.Fatalf("the malformed proviso %x has followers", got.proviso)
				}
			} else if sound && !p.EqualVT(whole) {
				t.Fatalf("got the proviso %v, want %v", &p.Proviso, whole)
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
