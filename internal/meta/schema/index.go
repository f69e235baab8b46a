package schema

import (
	"fmt"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/record"
)

// MaxEntryKeyBytes bounds an entry's key.
const MaxEntryKeyBytes = 4 << 10

// MaxCarriedBytes bounds the records that the entries of a unique index carry. A lookup reads a larger one at its base shard.
const MaxCarriedBytes = 4 << 10

// Index is an index's definition, prepared for use. It never changes.
type Index struct {
	def *api.IndexDefinition
	// names lists the path of every field that an entry has, once. The rest refer to it by position.
	names   []string
	heads   heads // of the names
	nested  bool  // some path has a dot
	indexed []int // the partition fields, then the sort fields
	where   []whereTerm
	// identity ties a cursor to this order of this table, in whichever build.
	identity uint64
	// recordKey names the fields that follow the indexed ones in an entry's key. It is empty for the table's own order.
	recordKey   []string
	maxKeyBytes int
}

// whereTerm asks for a value. An absent field counts as null.
type whereTerm struct {
	value record.Value
	at    int
}

// Entry is what an index holds for one record.
type Entry struct {
	// Key is the value (the partition fields), then from SortAt the sort
	// fields, then from RecordAt the record's key. In a unique index SortAt
	// equals RecordAt.
	Key              []byte
	SortAt, RecordAt int
	// Fields has the key, indexed, where and included fields. Unless some are nested,
	// their order does not depend on the record's. In a unique index it is the whole record, or nil.
	// With include_all it is the whole record.
	Fields record.Doc
}

// NewIndex prepares a definition that has passed CheckIndex.
func NewIndex(table *api.Table, def *api.IndexDefinition) *Index {
	x := &Index{def: def, identity: Hash(fmt.Appendf(nil, "%d %q %q", table.Id, def.Partition, def.Sort))}
	x.recordKey, x.maxKeyBytes = table.Key, roomFor(roomFor(MaxEntryKeyBytes, table.Types), def.Types)
	for _, name := range table.Key {
		x.position(name)
	}
	for _, name := range slices.Concat(def.Partition, def.Sort) {
		x.indexed = append(x.indexed, x.position(name))
	}
	for name, v := range record.Doc(def.Where).All() {
		x.where = append(x.where, whereTerm{v, x.position(string(name))})
	}
	for _, name := range def.Include {
		x.position(name)
	}
	x.heads = headsOf(x.names)
	x.nested = slices.ContainsFunc(x.names, isNested)
	return x
}

func (x *Index) position(name string) int {
	if !slices.Contains(x.names, name) {
		x.names = append(x.names, name)
	}
	return slices.Index(x.names, name)
}

// Entry returns a record's entry, which shares no memory with the record. There
// is none if an indexed field is absent or null, or the where is unmet. It is an
// error if the record should have one, but its fields cannot make a key, or if
// one of those fields is ambiguous. Such a record is unindexable.
func (x *Index) Entry(doc record.Doc, recordKey []byte) (Entry, bool, error) {
	var memory []byte
	e, ok, err := x.EntryIn(&memory, doc, recordKey)
	if ok && x.Carries(doc) {
		e.Fields = slices.Clone(doc)
	}
	return e, ok, err
}

// EntryIn is Entry, but appends the entry's bytes to a buffer. If the entry carries the record, it points to that.
func (x *Index) EntryIn(buffer *[]byte, doc record.Doc, recordKey []byte) (_ Entry, _ bool, err error) {
	defer contain.Panic(contain.As(&err))
	values := append(make([]record.Value, 0, 12), make([]record.Value, len(x.names))...)
	whole, large := doc, len(doc) > MaxCarriedBytes
	if large && x.nested {
		doc = project(doc, x.names) // Each path would otherwise be sought in all of it.
	}
	missing := len(x.names)
	for name, v := range doc.All() {
		if large && !x.heads[string(name)] {
			continue
		}
		for i := range x.names {
			if x.names[i] == string(name) {
				values[i] = v
				missing--
				break
			}
		}
		if missing == 0 {
			break
		}
	}
	if x.nested {
		if err := x.findNested(doc, values); err != nil {
			return Entry{}, false, err
		}
	}
	if !x.covers(values) || !x.fitsTypes(doc) {
		return Entry{}, false, nil
	}

	key, sortAt, err := x.appendIndexed(make([]byte, 0, scratchBytes), values)
	if err != nil {
		return Entry{}, false, err
	}
	keySize := len(key) + len(recordKey)
	if keySize > x.maxKeyBytes {
		return Entry{}, false, invalid("the indexed fields %q are too large: with the key, their size may be at most %d bytes",
			slices.Concat(x.def.Partition, x.def.Sort), x.maxKeyBytes)
	}
	carries := x.Carries(whole)
	if x.def.Unique || x.nested || carries {
		values = nil
	}
	size := keySize
	for i, v := range values {
		if v != nil {
			size += record.FieldSize(x.names[i], v)
		}
	}
	start := len(*buffer)
	memory := append(append(slices.Grow(*buffer, size), key...), recordKey...)
	for i, v := range values {
		if v != nil {
			memory = record.Doc(memory).With(x.names[i], v)
		}
	}
	*buffer = memory
	e := Entry{Key: slices.Clip(memory[start:][:keySize]), SortAt: sortAt, RecordAt: len(key)}
	switch {
	case carries:
		e.Fields = whole
	case x.def.Unique:
	case x.nested:
		e.Fields = project(doc, x.names)
	default:
		e.Fields = slices.Clip(memory[start+keySize:])
	}
	return e, true, nil
}

// Carries reports whether a record's entry, if it has one, holds all of the record.
func (x *Index) Carries(doc record.Doc) bool {
	if !x.def.Unique {
		return x.def.IncludeAll
	}
	return !x.def.CheckOnRead && len(doc) <= MaxCarriedBytes
}

// Uses reports whether an entry that does not carry its record can depend on a top-level field.
func (x *Index) Uses(field []byte) bool { return x.heads[string(field)] }

// Digest hashes what an entry shows of its record. One that carries the record shows its version too.
func (x *Index) Digest(fields []byte, version api.LSN) uint64 {
	if x.def.Unique && len(fields) > 0 {
		return Hash(fields) ^ uint64(version)
	}
	return Hash(fields)
}

// findNested fills in the values that decide whether and where a record has an entry.
func (x *Index) findNested(doc record.Doc, values []record.Value) (err error) {
	for at, path := range x.names {
		decides := slices.Contains(x.indexed, at) || slices.ContainsFunc(x.where, func(term whereTerm) bool { return term.at == at })
		if !decides || !isNested(path) {
			continue
		}
		values[at], err = valueAt(doc, path)
		if err != nil {
			return within("indexed", err)
		}
	}
	return nil
}

func (x *Index) covers(values []record.Value) bool {
	for _, at := range x.indexed {
		if values[at].Kind() == record.KindNull {
			return false
		}
	}
	for i := range x.where {
		if term := &x.where[i]; !record.Equal(values[term.at], term.value) {
			return false
		}
	}
	return true
}

func (x *Index) appendIndexed(dst []byte, values []record.Value) (key []byte, sortAt int, err error) {
	for i, at := range x.indexed {
		partition := i < len(x.def.Partition)
		dst, err = appendValue(dst, values[at], x.textRule(i))
		if err != nil {
			return nil, 0, within("indexed", inField(x.names[at], err))
		}
		if partition {
			sortAt = len(dst)
		}
	}
	return dst, sortAt, nil
}

// Value checks and encodes a document that has the partition fields and no
// others. The keys of all matching entries begin with the result.
func (x *Index) Value(match record.Doc) (_ []byte, err error) {
	defer contain.Panic(contain.As(&err))
	match, err = flatten(match, x.def.Partition)
	if err != nil {
		return nil, within("match", err)
	}
	value, err := appendFields(make([]byte, 0, len(match)), x.def.Partition, match, x.textRule(0))
	if err != nil {
		return nil, within("match", err)
	}
	if len(value) > x.maxKeyBytes {
		return nil, invalid("match is too large: its size may be at most %d bytes", x.maxKeyBytes)
	}
	return slices.Clip(value), nil
}
