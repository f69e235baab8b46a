package wire

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
)

// Every replica decodes every commit. The generated code would allocate each of its parts, and MustDecode would then
// walk it a second time in search of unknown fields. The decoders here read the usual fields in one pass, into
// messages that they use again. They hand any other field to MustDecode, so a new field needs no change here.

// MutationSlots lends out mutations, and uses them again after Reset. The zero value is ready.
type MutationSlots struct {
	slots []*Mutation
	used  int
}

// Next returns an empty mutation, which is valid until Reset.
func (s *MutationSlots) Next() *Mutation {
	if s.used == len(s.slots) {
		s.slots = append(s.slots, &Mutation{})
	}
	s.used++
	return s.slots[s.used-1]
}

// Reset takes all mutations back, and empties them.
func (s *MutationSlots) Reset() {
	for _, m := range s.slots[:s.used] {
		*m = Mutation{}
	}
	s.used = 0
}

// CommitSlot is the memory of one commit and of its usual parts. The zero value is ready.
type CommitSlot struct {
	Commit    Commit
	Attempt   Attempt
	Mutations MutationSlots
	undo      Undo
	capture   Capture
	change    StoredChange
}

// Reset empties the slot, and returns its commit.
func (s *CommitSlot) Reset() *Commit {
	if s.Commit.Undo != nil {
		s.undo = Undo{}
	}
	if s.Commit.Capture != nil {
		s.capture, s.change = Capture{}, StoredChange{}
	}
	clear(s.Commit.Mutations)
	s.Commit, s.Attempt = Commit{Mutations: s.Commit.Mutations[:0]}, Attempt{}
	s.Mutations.Reset()
	return &s.Commit
}

// AddUndo gives the commit an Undo, and returns that.
func (s *CommitSlot) AddUndo() *Undo {
	s.Commit.Undo = &s.undo
	return &s.undo
}

// AddCapture gives the commit a Capture with a change, and returns that.
func (s *CommitSlot) AddCapture() *Capture {
	s.Commit.Capture, s.capture.Change = &s.capture, &s.change
	return &s.capture
}

// Decode returns the commit that an encoded BaseCommand consists of, or nil if it is another command. Like MustDecode,
// it panics at what is damaged or unknown. The commit points into the command, and is valid until the slot's next use.
func (s *CommitSlot) Decode(command []byte) *Commit {
	f := fieldReader{data: command}
	if !f.next() || f.number != 1 || f.end < len(command) {
		return nil
	}
	c := s.Reset()
	for f = (fieldReader{data: f.bytes()}); f.next(); {
		switch f.number {
		case 1:
			c.Op = Commit_Op(f.value)
			f.checkEnum(c, uint64(Commit_PATCH))
		case 2:
			c.Attempt = &s.Attempt
			decodeAttempt(c.Attempt, f.bytes())
		case 3:
			c.Resolved = f.value
		case 4:
			c.TableVersion = f.value
		case 5:
			c.Key = f.bytes()
		case 6:
			c.Record = f.bytes()
		case 8:
			m := s.Mutations.Next()
			decodeMutation(m, nil, f.bytes())
			c.Mutations = append(c.Mutations, m)
		case 9:
			c.Request = f.bytes()
		case 10:
			c.ReturnRecord = f.value != 0
		case 13:
			c.Revealed = api.LSN(f.value)
		case 14:
			c.Fingerprint = f.value
		case 15:
			c.Digest = f.bytes()
		case 18:
			c.HadPatch = f.value != 0
		case 19:
			decodeUndo(s.AddUndo(), f.bytes())
		case 20:
			c.Patchable = f.value != 0
		case 21:
			c.ResentBytes = uint32(f.value)
		case 22:
			c.UndoBytes = uint32(f.value)
		case 50:
			decodeCapture(s.AddCapture(), f.bytes())
		case 160:
			c.PackResult = f.value != 0
		default:
			f.mergeInto(c)
		}
	}
	return c
}

func decodeAttempt(a *Attempt, data []byte) {
	f := fieldReader{data: data}
	for f.next() {
		switch f.number {
		case 1:
			a.Term = api.Term(f.value)
		case 2:
			a.Sequence = f.value
		default:
			f.mergeInto(a)
		}
	}
}

// decodeMutation puts the attempt, if there is one, into an empty one that the caller may have.
func decodeMutation(m *Mutation, attempt *Attempt, data []byte) {
	f := fieldReader{data: data}
	for f.next() {
		switch f.number {
		case 1:
			m.Shard = api.ShardID(f.value)
		case 2:
			m.Op = Mutation_Op(f.value)
			f.checkEnum(m, uint64(Mutation_SPREAD))
		case 3:
			m.Key = f.bytes()
		case 4:
			m.SortAt = uint32(f.value)
		case 5:
			m.RecordAt = uint32(f.value)
		case 6:
			m.Fields = f.bytes()
		case 7:
			m.Version = api.LSN(f.value)
		case 8:
			if m.Attempt = attempt; attempt == nil {
				m.Attempt = &Attempt{}
			}
			decodeAttempt(m.Attempt, f.bytes())
		case 10:
			m.Invalidates = f.value != 0
		case 11:
			m.Carries = f.value != 0
		case 13:
			m.Claimed = f.value != 0
		case 14:
			m.Hidden = f.value != 0
		case 60:
			m.Enters = f.value != 0
		case 61:
			m.Amounts = f.bytes()
		case 62:
			m.Remains = f.value != 0
		case 260:
			m.MarkStands = f.value != 0
		default:
			f.mergeInto(m)
		}
	}
}

func decodeUndo(u *Undo, data []byte) {
	f := fieldReader{data: data}
	for f.next() {
		switch f.number {
		case 1:
			u.Version = api.LSN(f.value)
		case 2:
			u.Record = f.bytes()
		case 3:
			u.Patch = f.bytes()
		default:
			f.mergeInto(u)
		}
	}
}

func decodeCapture(c *Capture, data []byte) {
	f := fieldReader{data: data}
	for f.next() {
		switch f.number {
		case 1:
			c.TimeUs = int64(f.value)
		case 3:
			decodeStoredChange(c.Change, f.bytes())
		default:
			f.mergeInto(c)
		}
	}
}

func decodeStoredChange(c *StoredChange, data []byte) {
	f := fieldReader{data: data}
	for f.next() {
		switch f.number {
		case 4:
			c.Old = f.bytes()
		case 5:
			c.Patched = f.value != 0
		default:
			f.mergeInto(c)
		}
	}
}

// fieldReader goes through the fields of an encoded message. It keeps positions, since to store a slice
// for each field would be an eighth of a lane's write barriers while the collector marks.
type fieldReader struct {
	data []byte
	// The present field lies from start to end, and its bytes, if it has any, from content on.
	start, content, end int
	number              uint64
	// value is the present field's, if that is a number.
	value uint64
}

// next reports whether there is another field.
func (f *fieldReader) next() bool {
	data := f.data
	if f.end == len(data) {
		return false
	}
	tag, at := varintAt(data, f.end)
	var size int
	switch protowire.Type(tag & 7) {
	case protowire.VarintType:
		f.value, at = varintAt(data, at)
	case protowire.Fixed64Type:
		f.value, at = binary.LittleEndian.Uint64(data[at:]), at+8
	case protowire.Fixed32Type:
		f.value, at = uint64(binary.LittleEndian.Uint32(data[at:])), at+4
	case protowire.BytesType:
		var stated uint64
		stated, at = varintAt(data, at)
		size = len(data[at:len(data):len(data)][:stated])
	default:
		panic("a stored message has a field of no known type")
	}
	f.number, f.start, f.content, f.end = tag>>3, f.end, at, at+size
	return true
}

func (f *fieldReader) bytes() []byte { return f.data[f.content:f.end:f.end] }

// varintAt returns a varint, and the position after it.
func varintAt(data []byte, at int) (value uint64, end int) {
	for shift := uint(0); ; shift += 7 {
		b := data[at]
		at++
		if value |= uint64(b&0x7F) << shift; b < 0x80 {
			return value, at
		}
	}
}

// mergeInto leaves the present field to the generated code.
func (f *fieldReader) mergeInto(m Decodable) { MustDecode(m, f.data[f.start:f.end]) }

// checkEnum has the generated code judge a value beyond the last usual one.
func (f *fieldReader) checkEnum(m Decodable, last uint64) {
	if f.value > last {
		f.mergeInto(m)
	}
}
