package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
)

const (
	envelopesField                                  = 1          // of a Frame
	raftField, roundField, requestField, replyField = 4, 5, 6, 7 // of an Envelope
	feedField, intentField                          = 9, 10      // of a Request
	resolvedField, attemptField                     = 4, 3       // of a Feed, and of an Intent
	// A FrameReader keeps the memory for so many envelopes, and for so many entries.
	keptEnvelopes, keptEntries = 1024, 1024
)

// FrameReader decodes one frame after another, as Frame.UnmarshalVTUnsafe would. Most envelopes hold a Raft message or
// a ReadIndex that belongs to no call. For those it uses the same memory again: such an envelope, its message and that
// message's entries are valid only until Reset. Any other envelope may be kept, and so may all bytes, which point into the frame.
type FrameReader struct {
	Frame
	rafts      []*raftEnvelope
	used       int // of the rafts
	rounds     []*roundEnvelope
	usedRounds int
	entries    entrySlots
}

type roundEnvelope struct {
	envelope Envelope
	body     Envelope_ReadIndex
	message  ReadIndex
}

type raftEnvelope struct {
	envelope Envelope
	body     Envelope_Raft
	message  RaftMessage
}

// entrySlots lends out the entries of a frame's messages. Those that are lent are at the front.
type entrySlots struct {
	all  []*RaftEntry
	used int
}

func (s *entrySlots) next() *RaftEntry {
	if s.used == len(s.all) {
		s.all = append(s.all, &RaftEntry{})
	}
	s.used++
	return s.all[s.used-1]
}

// takeBack empties all entries but the first so many.
func (s *entrySlots) takeBack(kept int) {
	for _, e := range s.all[kept:s.used] {
		*e = RaftEntry{}
	}
	s.used = kept
}

// Read adds the contents of a serialized frame to r.Frame.
func (r *FrameReader) Read(data []byte) error {
	for len(data) > 0 {
		number, value, size := nextField(data)
		if size < 0 {
			return protowire.ParseError(size)
		}
		var err error
		if number == envelopesField && value != nil {
			err = r.readEnvelope(value)
		} else {
			err = r.UnmarshalVTUnsafe(data[:size])
		}
		if err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}

// readEnvelope decodes into an envelope that has the right kind of body already. Decoding fills that.
func (r *FrameReader) readEnvelope(data []byte) error {
	if r.used == len(r.rafts) {
		r.rafts = append(r.rafts, &raftEnvelope{})
	}
	spare := r.rafts[r.used]
	if spare.readUsual(data, &r.entries) {
		r.used, r.Envelopes = r.used+1, append(r.Envelopes, &spare.envelope)
		return nil
	}
	var e *Envelope
	switch number, body := firstOf(data, raftField, replyField); number {
	case raftField:
		r.used, e = r.used+1, spare.assemble()
	case roundField:
		return r.readRound(data)
	case requestField:
		e = blankRequest(body)
	case replyField:
		e = NewAnswer(&Reply{})
	default:
		e = &Envelope{}
	}
	r.Envelopes = append(r.Envelopes, e)
	return e.UnmarshalVTUnsafe(data)
}

func (r *FrameReader) readRound(data []byte) error {
	if r.usedRounds == len(r.rounds) {
		r.rounds = append(r.rounds, &roundEnvelope{})
	}
	spare := r.rounds[r.usedRounds]
	r.usedRounds++
	e := &spare.envelope
	e.Body, spare.body.ReadIndex = &spare.body, &spare.message
	err := e.UnmarshalVTUnsafe(data)
	if e.Call != 0 { // The caller collects its answers.
		e = e.CloneVT()
	}
	r.Envelopes = append(r.Envelopes, e)
	return err
}

// NewAnswer returns the envelope of a reply. Its parts are allocated together.
func NewAnswer(reply *Reply) *Envelope {
	all := &struct {
		envelope Envelope
		body     Envelope_Reply
	}{body: Envelope_Reply{Reply: reply}}
	all.envelope.Body = &all.body
	return &all.envelope
}

func (e *raftEnvelope) assemble() *Envelope {
	e.envelope.Body, e.body.Raft = &e.body, &e.message
	return &e.envelope
}

// readUsual decodes, in one pass, a Raft message with no rare field, if it is
// laid out as the generated code writes it. Otherwise it returns false, and leaves the envelope empty.
func (e *raftEnvelope) readUsual(data []byte, slots *entrySlots) bool {
	in := inOrder(data)
	to, from, hash := in.number(1), in.number(2), in.vectorHash()
	body := inOrder(in.bytes(raftField))
	if body == nil || len(in) > 0 {
		return false
	}
	envelope, m := e.assemble(), &e.message
	envelope.ToShard, envelope.FromShard, envelope.VectorHash = api.ShardID(to), api.ShardID(from), hash
	m.Type, m.To, m.From = uint32(body.number(1)), api.ReplicaID(body.number(2)), api.ReplicaID(body.number(3))
	m.Term, m.LogTerm = api.Term(body.number(4)), api.Term(body.number(5))
	m.Index, m.Commit = body.number(6), body.number(7)
	var entry inOrder
	first := slots.used
	for len(entry) == 0 {
		if entry = body.bytes(11); entry == nil {
			break
		}
		slot := slots.next()
		slot.Term, slot.Data = api.Term(entry.number(1)), entry.bytes(3)
	}
	if len(body)+len(entry) > 0 {
		*e = raftEnvelope{}
		slots.takeBack(first)
		return false
	}
	if slots.used > first {
		m.Entries = slots.all[first:slots.used:slots.used]
	}
	return true
}

// inOrder is the rest of an encoded message. Each method takes the field that it is asked for if that comes next and
// is whole. Otherwise it takes nothing and returns zero, so whatever is unexpected or damaged is left over in the end.
type inOrder []byte

// number and bytes are for the fields up to 15, whose tags have one byte.
func (in *inOrder) number(field byte) uint64 {
	if len(*in) == 0 || (*in)[0] != field<<3|byte(protowire.VarintType) {
		return 0
	}
	value, size := binary.Uvarint((*in)[1:])
	if size > 0 {
		*in = (*in)[1+size:]
	}
	return value
}

func (in *inOrder) bytes(field byte) []byte {
	if len(*in) == 0 || (*in)[0] != field<<3|byte(protowire.BytesType) {
		return nil
	}
	value, size := protowire.ConsumeBytes((*in)[1:])
	if size > 0 {
		*in = (*in)[1+size:]
	}
	return value
}

func (in *inOrder) vectorHash() uint64 {
	const tag = "\xC1\x02" // field 40, of eight bytes
	data := *in
	if len(data) < len(tag)+8 || string(data[:len(tag)]) != tag {
		return 0
	}
	*in = data[len(tag)+8:]
	return binary.LittleEndian.Uint64(data[len(tag):])
}

// Reset empties the frame. It also wipes what will be used again, so whoever has wrongly kept that finds no message.
func (r *FrameReader) Reset() {
	for _, e := range r.rafts[:r.used] {
		*e = raftEnvelope{}
	}
	for _, e := range r.rounds[:r.usedRounds] {
		*e = roundEnvelope{}
	}
	if r.entries.takeBack(0); len(r.entries.all) > keptEntries {
		r.entries.all = nil
	}
	envelopes := r.Envelopes
	if clear(envelopes); cap(envelopes) > keptEnvelopes {
		envelopes, r.rafts, r.rounds = nil, nil, nil
	}
	r.Frame, r.used, r.usedRounds = Frame{Envelopes: envelopes[:0]}, 0, 0
}

// nextField returns the first field of a message, with its value if that has a length. A negative size is an error.
func nextField(message []byte) (number protowire.Number, value []byte, size int) {
	number, kind, tag := protowire.ConsumeTag(message)
	if tag < 0 {
		return 0, nil, tag
	}
	if kind == protowire.BytesType {
		value, size = protowire.ConsumeBytes(message[tag:])
	} else {
		size = protowire.ConsumeFieldValue(number, kind, message[tag:])
	}
	if size < 0 {
		return 0, nil, size
	}
	return number, value, tag + size
}

// firstOf finds a message's first field with a number from one to another. The number is 0 if it has none.
func firstOf(message []byte, from, to protowire.Number) (number protowire.Number, value []byte) {
	for len(message) > 0 {
		number, value, size := nextField(message)
		if size < 0 {
			break
		}
		if from <= number && number <= to {
			return number, value
		}
		message = message[size:]
	}
	return 0, nil
}

func has(message []byte, field protowire.Number) bool {
	number, _ := firstOf(message, field, field)
	return number != 0
}

// requestEnvelope has the parts of a request's envelope, so that they take one allocation.
type requestEnvelope struct {
	envelope Envelope
	body     Envelope_Request
	request  Request
}

func (e *requestEnvelope) with(op isRequest_Op) *Envelope {
	e.envelope.Body, e.body.Request, e.request.Op = &e.body, &e.request, op
	return &e.envelope
}

// blankRequest also makes room for the parts of a push or an intent, of which every write to an index sends some.
func blankRequest(request []byte) *Envelope {
	switch number, op := firstOf(request, feedField, intentField); number {
	case feedField:
		e := &struct {
			requestEnvelope
			op        Request_Feed
			feed      Feed
			mutations [2]*Mutation
			resolved  Attempt
		}{}
		e.op.Feed, e.feed.Mutations = &e.feed, e.mutations[:0]
		if has(op, resolvedField) {
			e.feed.Resolved = &e.resolved
		}
		return e.with(&e.op)
	case intentField:
		e := &struct {
			requestEnvelope
			op      Request_Intent
			intent  Intent
			attempt Attempt
		}{}
		e.op.Intent = &e.intent
		if has(op, attemptField) {
			e.intent.Attempt = &e.attempt
		}
		return e.with(&e.op)
	}
	return new(requestEnvelope).with(nil)
}
