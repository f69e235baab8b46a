package dispatch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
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
	// Protobuf's other library judges these otherwise: text that is no UTF-8, a field of the wrong kind,
	// a number out of range, and a version that overruns its field.
	record := []byte{0x0a, 1, 7}
	for _, odd := range [][]byte{{0x1a, 1, 0xff}, {0x18, 1}, {0x80, 0x80, 0x80, 0x80, 0x10, 1}, {0x12, 1, 0x81, 1}} {
		f.Add(protowire.AppendBytes(protowire.AppendTag(nil, queryField, protowire.BytesType), slices.Concat(record, odd, record)))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		want := &api.NativeReply{}
		sound := want.UnmarshalVTUnsafe(message) == nil
		hasProviso, hasAttestation := want.Proviso != nil, want.Attestation != nil
		want.Proviso, want.Attestation = nil, nil
		for _, lent := range []*loan{nil, {}} {
			got, err := decodeReply(message, lent)
			// The generated code lets the last of a page's versions run past the end of its field. The other library does not.
			overruns := errors.Is(err, io.ErrUnexpectedEOF) && proto.Unmarshal(message, &api.NativeReply{}) != nil
			if sound && (overruns || err == nil && !splits(message, true)) {
				continue
			}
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

// splits reports whether a reply and its page can be parted into fields. The generated code also takes some that cannot,
// by cutting a number to 32 or 64 bits. No encoder writes those, and decodeReply may misplace what follows such a number.
func splits(message []byte, isReply bool) bool {
	for len(message) > 0 {
		number, kind, size := protowire.ConsumeField(message)
		if size < 0 {
			return false
		}
		if _, _, tag := protowire.ConsumeTag(message); isReply && number == queryField && kind == protowire.BytesType {
			if page, _ := protowire.ConsumeBytes(message[tag:]); !splits(page, false) {
				return false
			}
		}
		message = message[size:]
	}
	return true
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
