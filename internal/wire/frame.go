package wire

import "google.golang.org/protobuf/encoding/protowire"

const (
	envelopesField = 1 // of a Frame
	raftField      = 4 // of an Envelope
	// A FrameReader keeps the memory for so many envelopes, and for so many entries in each.
	keptEnvelopes, keptEntries = 1024, 4
)

// FrameReader decodes one frame after another, as Frame.UnmarshalVTUnsafe would. Most envelopes hold a Raft message,
// and for those it uses the same memory again: such an envelope, its message and the list of that message's entries
// are valid only until Reset. Any other envelope may be kept, and so may all bytes, which point into the frame.
type FrameReader struct {
	Frame
	rafts []*raftEnvelope
	used  int // of the rafts
}

type raftEnvelope struct {
	envelope Envelope
	body     Envelope_Raft
	message  RaftMessage
	entries  [keptEntries]*RaftEntry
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
			e := r.blankFor(value)
			r.Envelopes, err = append(r.Envelopes, e), e.UnmarshalVTUnsafe(value)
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

// blankFor returns an envelope to decode into. Decoding fills a body that is already there, if it is of the right kind.
func (r *FrameReader) blankFor(envelope []byte) *Envelope {
	switch number, body := firstOf(envelope, raftField, requestField); number {
	case 0:
		return &Envelope{}
	case requestField:
		return blankRequest(body)
	}
	if r.used == len(r.rafts) {
		r.rafts = append(r.rafts, &raftEnvelope{})
	}
	e := r.rafts[r.used]
	r.used++
	e.envelope.Body, e.body.Raft, e.message.Entries = &e.body, &e.message, e.entries[:0]
	return &e.envelope
}

// Reset empties the frame. It also wipes what will be used again, so whoever has wrongly kept that finds no message.
func (r *FrameReader) Reset() {
	for _, e := range r.rafts[:r.used] {
		*e = raftEnvelope{}
	}
	envelopes := r.Envelopes
	if clear(envelopes); cap(envelopes) > keptEnvelopes {
		envelopes, r.rafts = nil, nil
	}
	r.Frame, r.used = Frame{Envelopes: envelopes[:0]}, 0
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

// firstOf finds the first of two fields that a message has. The number is 0 if it has neither.
func firstOf(message []byte, a, b protowire.Number) (number protowire.Number, value []byte) {
	for len(message) > 0 {
		number, value, size := nextField(message)
		if size < 0 {
			break
		}
		if number == a || number == b {
			return number, value
		}
		message = message[size:]
	}
	return 0, nil
}

const requestField, feedField, intentField protowire.Number = 6, 9, 10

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
	switch number, _ := firstOf(request, feedField, intentField); number {
	case feedField:
		e := &struct {
			requestEnvelope
			op        Request_Feed
			feed      Feed
			mutations [2]*Mutation
		}{}
		e.op.Feed, e.feed.Mutations = &e.feed, e.mutations[:0]
		return e.with(&e.op)
	case intentField:
		e := &struct {
			requestEnvelope
			op     Request_Intent
			intent Intent
		}{}
		e.op.Intent = &e.intent
		return e.with(&e.op)
	}
	return new(requestEnvelope).with(nil)
}
