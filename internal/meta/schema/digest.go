package schema

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/record"
)

// Digest covers what Fingerprint does, but for the order of a set, and nobody can make two writes with the same one.
// It is the start of the SHA-256 of a spelling that no other write has. Shards store it, so that spelling must not change.
type Digest [16]byte

// DigestOf returns the digest of a checked write.
func DigestOf(w *api.WriteRequest) Digest {
	scratch := spareSpellings.Get().(*spelling)
	defer spareSpellings.Put(scratch)
	s := (*scratch)[:0].number(0).write(w)
	if cap(s) <= maxSpareSpelling {
		*scratch = s
	}
	return s.digest()
}

// A spelling cannot stay on the stack, since its methods call each other. So its memory is used again, unless it is large.
var spareSpellings = sync.Pool{New: func() any { return new(spelling) }}

const maxSpareSpelling = 16 << 10

// TransactionDigest returns that of a checked transaction, which differs from that of any single write.
func TransactionDigest(req *api.TransactRequest) Digest {
	s := spelling(nil).number(uint64(len(ownWrites(req))))
	for _, w := range ownWrites(req) {
		part := DigestOf(w)
		s = s.text(w.Table).bytes(part[:])
	}
	return s.digest()
}

// spelling can be read in only one way, since all that varies in length comes after its length.
type spelling []byte

func (s spelling) digest() Digest {
	sum := sha256.Sum256(s)
	return Digest(sum[:len(Digest{})])
}

func (s spelling) number(n uint64) spelling { return binary.AppendUvarint(s, n) }
func (s spelling) bytes(b []byte) spelling  { return append(s.number(uint64(len(b))), b...) }
func (s spelling) text(t string) spelling   { return append(s.number(uint64(len(t))), t...) }

func (s spelling) flag(set bool) spelling {
	if set {
		return append(s, 1)
	}
	return append(s, 0)
}

func (s spelling) write(w *api.WriteRequest) spelling {
	s = s.number(uint64(w.Op)).flag(w.Upsert).flag(w.MayBeAbsent).fields(w.Key).fields(w.Fields)
	s = s.flag(w.IfAbsent || w.IfVersion != nil).number(uint64(w.GetIfVersion()))
	if s = s.flag(w.Condition != nil); w.Condition != nil {
		s = s.condition(w.Condition)
	}
	// The order of removals and of actions makes no difference.
	var removals []string
	if len(w.Remove) > 0 {
		removals = slices.Compact(slices.Sorted(slices.Values(w.Remove)))
	}
	s = s.number(uint64(len(removals)))
	for _, name := range removals {
		s = s.text(name)
	}
	var actions [][]byte
	for _, a := range w.Actions {
		actions = append(actions, spelling(nil).number(uint64(a.Op)).path(a.Path).operand(a.Operand))
	}
	slices.SortFunc(actions, bytes.Compare)
	s = s.number(uint64(len(actions)))
	for _, a := range actions {
		s = s.bytes(a)
	}
	return s
}

func (s spelling) condition(c *api.Condition) spelling {
	s = s.number(uint64(c.Op)).text(c.Field).value(c.Value).number(uint64(len(c.Terms))).number(uint64(len(c.Operands)))
	for _, term := range c.Terms {
		s = s.condition(term)
	}
	for _, o := range c.Operands {
		s = s.operand(o)
	}
	return s
}

func (s spelling) operand(o *api.Operand) spelling {
	s = s.number(uint64(o.GetOp())).value(o.GetValue()).path(o.GetPath()).number(uint64(len(o.GetOperands())))
	for _, inner := range o.GetOperands() {
		s = s.operand(inner)
	}
	return s
}

func (s spelling) path(p *api.Path) spelling {
	s = s.text(p.GetDotted()).number(uint64(len(p.GetSteps())))
	for _, step := range p.GetSteps() {
		s = s.text(step.Name).flag(step.Index != nil).number(uint64(step.GetIndex()))
	}
	return s
}

// fields spells them in the order of their names.
func (s spelling) fields(doc record.Doc) spelling {
	type field struct {
		name  []byte
		value record.Value
	}
	all := make([]field, 0, 16)
	for name, v := range doc.All() {
		all = append(all, field{name, v})
	}
	slices.SortFunc(all, func(a, b field) int { return bytes.Compare(a.name, b.name) })
	s = s.number(uint64(len(all)))
	for _, f := range all {
		s = s.bytes(f.name).value(f.value)
	}
	return s
}

func (s spelling) value(v record.Value) spelling {
	s = s.number(uint64(v.Kind()))
	switch v.Kind() {
	case record.KindText, record.KindBytes:
		return s.bytes(v.Raw())
	case record.KindBool, record.KindNumber:
		// A number that is beyond what a key can hold has only its own spelling.
		canonical, err := keys.Append(make([]byte, 0, 32), v)
		if err != nil {
			canonical = v
		}
		return s.flag(err == nil).bytes(canonical)
	case record.KindMap:
		if v.IsSet() {
			v = record.Set(v.Members()...)
		}
		return s.fields(v.Raw())
	default: // A list, or null, which has no items.
		for item := range v.Items() {
			s = s.flag(true).value(item)
		}
		return s.flag(false)
	}
}
