package wire

import (
	"testing"

	"google.golang.org/protobuf/proto"
)

func usualFrame() []byte {
	frame := &Frame{CatalogEra: 3, Version: 9, Absent: true}
	for i := range 20 {
		m := &RaftMessage{Type: 3, To: 4, From: 5, Index: uint64(i)}
		if i%2 == 0 {
			m.Entries = []*RaftEntry{{Term: 2, Data: []byte("data")}}
		}
		frame.Envelopes = append(frame.Envelopes, &Envelope{ToShard: 7, VectorHash: 1, Body: &Envelope_Raft{Raft: m}})
	}
	frame.Envelopes = append(frame.Envelopes, &Envelope{Call: 1, Body: &Envelope_Reply{Reply: &Reply{Leader: 2}}})
	return Encode(frame)
}

func roundsAndRequests() []*Envelope {
	request := func(op isRequest_Op) *Envelope { return &Envelope{Body: &Envelope_Request{Request: &Request{Op: op}}} }
	return []*Envelope{
		{ToShard: 7, Body: &Envelope_ReadIndex{ReadIndex: &ReadIndex{Round: 3, Ack: true}}},
		{Call: 2, Body: &Envelope_ReadIndex{ReadIndex: &ReadIndex{Current: 4}}},
		request(&Request_Feed{Feed: &Feed{Through: 5}}),
		request(&Request_Feed{Feed: &Feed{Through: 5, Resolved: &Attempt{Term: 2}}}),
		request(&Request_Intent{Intent: &Intent{Mark: true}}),
		request(&Request_Intent{Intent: &Intent{Attempt: &Attempt{Sequence: 2}}}),
	}
}

func TestARoundCostsNoAllocationAndACallersAnswerOutlastsItsFrame(t *testing.T) {
	var r FrameReader
	round, answer := roundsAndRequests()[0], roundsAndRequests()[1]
	data := Encode(&Frame{Envelopes: []*Envelope{round}})
	if allocations := testing.AllocsPerRun(10, func() { _ = r.Read(data); r.Reset() }); allocations > 0 {
		t.Errorf("a round takes %v allocations", allocations)
	}
	if err := r.Read(Encode(&Frame{Envelopes: []*Envelope{answer}})); err != nil {
		t.Fatal(err)
	}
	kept := r.Envelopes[0]
	if r.Reset(); !proto.Equal(kept, answer) {
		t.Errorf("the answer has become %v", kept)
	}
}

func FuzzFrameReader(f *testing.F) {
	f.Add(usualFrame())
	f.Add(append(usualFrame(), Encode(&Frame{Version: 10})...))
	f.Add(usualFrame()[:100])
	f.Add([]byte{1<<3 | 2, 0})
	f.Add(Encode(&Frame{Envelopes: roundsAndRequests()}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var r FrameReader
		if err := r.Read(usualFrame()); err != nil {
			t.Fatal(err)
		}
		r.Reset()
		var want Frame
		// The generated code lets some malformed tags and numbers pass, so the library judges what must be accepted.
		err, wantErr := r.Read(data), want.UnmarshalVTUnsafe(data)
		if err == nil && wantErr == nil && !proto.Equal(&r.Frame, &want) {
			t.Errorf("got %v, want %v", &r.Frame, &want)
		}
		if err == nil && wantErr != nil || err != nil && wantErr == nil && proto.Unmarshal(data, &Frame{}) == nil {
			t.Errorf("got the error %v, want %v", err, wantErr)
		}
	})
}

func TestResetWipesOnlyTheEnvelopesOfRaft(t *testing.T) {
	var r FrameReader
	if err := r.Read(usualFrame()); err != nil {
		t.Fatal(err)
	}
	raft, reply := r.Envelopes[0], r.Envelopes[len(r.Envelopes)-1]
	if r.Reset(); raft.Body != nil || reply.GetReply().GetLeader() != 2 {
		t.Errorf("left %v and %v", raft, reply)
	}
}

func BenchmarkFrameReader(b *testing.B) {
	data := usualFrame()
	b.Run("generated", func(b *testing.B) {
		for b.Loop() {
			_ = new(Frame).UnmarshalVTUnsafe(data)
		}
	})
	b.Run("reader", func(b *testing.B) {
		for r := new(FrameReader); b.Loop(); r.Reset() {
			_ = r.Read(data)
		}
	})
}

// The quick way depends on the order in which the generated code writes fields.
func TestUsualRaftMessagesAreReadTheQuickWay(t *testing.T) {
	want := &Envelope{ToShard: 300, FromShard: 301, VectorHash: 1 << 63, Body: &Envelope_Raft{Raft: &RaftMessage{
		Type: 3, To: 4, From: 5, Term: 6, LogTerm: 7, Index: 1 << 40, Commit: 9,
		Entries: []*RaftEntry{{Term: 10, Data: []byte("data")}, {}, {Term: 11, Data: []byte("more")}},
	}}}
	var got raftEnvelope
	if !got.readUsual(Encode(want), &entrySlots{}) || !proto.Equal(&got.envelope, want) {
		t.Errorf("got %v", &got.envelope)
	}
	want.GetRaft().Lagging = true
	if new(raftEnvelope).readUsual(Encode(want), &entrySlots{}) {
		t.Error("a rare field was passed over")
	}
}
