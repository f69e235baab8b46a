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
	paths   pathSet // of the names
	nested  bool    // some path can enter a map
	indexed []int   // the partition fields, then the sort fields
	where   []whereTerm
	each    int // the field whose elements have the entries, or -1
	// identity stands for this order of this table, and rows for the records that have places in it, in whichever build.
	identity, rows uint64
	// recordKey names the fields that follow the indexed ones in an entry's key. It is empty for the table's own order.
	recordKey   []string
	maxKeyBytes int
}

// whereTerm asks for a value. An absent field counts as null.
type whereTerm struct {
	value record.Value
	at    int
}

// Entry is what an index holds for one record, or for one element of its list.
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
	for _, name := range slices.Concat(def.Include, def.Totals.GetSum()) {
		x.position(name)
	}
	x.each = slices.Index(x.names, def.Each)
	x.paths = newPathSet(x.names)
	x.nested = !def.PlainNames && slices.ContainsFunc(x.names, isNested)
	x.rows = x.identifyRows()
	return x
}

// Local reports whether the index lies on its table's shards.
func (x *Index) Local() bool { return x.def.Local }

// ShapeIdentity is the same for two definitions with one RowsIdentity just if their rows have the same fields.
func (x *Index) ShapeIdentity() uint64 {
	return Hash(fmt.Appendf(nil, "%q %t %t", slices.Sorted(slices.Values(x.names)), x.def.IncludeAll, x.def.Unique))
}

// RowsIdentity is the same for two definitions just if they give the same records the same places. It is never 0.
func (x *Index) RowsIdentity() uint64 { return x.rows }

func (x *Index) identifyRows() uint64 {
	d := x.def
	var terms []string
	for _, term := range x.where {
		terms = append(terms, fmt.Sprintf("%q=%x", x.names[term.at], []byte(term.value)))
	}
	for _, t := range d.Types {
		terms = append(terms, fmt.Sprintf("%q:%d", t.Field, t.Kind))
	}
	if d.PlainNames {
		terms = append(terms, "plain names")
	}
	slices.Sort(terms)
	return Hash(fmt.Appendf(nil, "%d %q %q %t %t", x.identity, terms, d.Each, d.CaseInsensitive, d.Normalized)) | 1
}

func (x *Index) position(name string) int {
	if !slices.Contains(x.names, name) {
		x.names = append(x.names, name)
	}
	return slices.Index(x.names, name)
}

// Entry is Entries for an index without `each`, in which a record has at most one. It shares no memory with the record.
func (x *Index) Entry(doc record.Doc, recordKey []byte) (Entry, bool, error) {
	var memory []byte
	entries, err := x.AppendEntries(make([]Entry, 0, 1), &memory, doc, recordKey)
	if len(entries) == 0 {
		return Entry{}, false, err
	}
	if x.Carries(doc) {
		entries[0].Fields = slices.Clone(doc)
	}
	return entries[0], true, nil
}

// Entries returns a record's entries, in the order of their keys. No two have the same value, and all have the same
// Fields, which may point into the record. There are none if the record is empty, an indexed field is absent or null,
// or the where is unmet. It is an error if the record should have entries, but its fields cannot make their keys, or
// if one of those fields is ambiguous. Such a record is unindexable, and has no entry at all.
func (x *Index) Entries(doc record.Doc, recordKey []byte) ([]Entry, error) {
	var memory []byte
	return x.AppendEntries(nil, &memory, doc, recordKey)
}

// AppendEntries is Entries for a caller that has an empty list to put them in, and a buffer to append their bytes to.
func (x *Index) AppendEntries(entries []Entry, buffer *[]byte, doc record.Doc, key []byte) (_ []Entry, err error) {
	if len(doc) == 0 {
		return entries, nil
	}
	defer contain.Panic(contain.As(&err))
	values := append(make([]record.Value, 0, 12), make([]record.Value, len(x.names))...)
	whole, large := doc, len(doc) > MaxCarriedBytes
	if large && x.nested {
		doc = x.paths.project(doc) // Each path would otherwise be sought in all of it.
	}
	missing := len(x.names)
	for name, v := range doc.All() {
		if large && x.paths.after(name).empty() {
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
			return entries, err
		}
	}
	if !x.covers(values) || !x.fitsTypes(doc) {
		return entries, nil
	}

	// Most entries show some top-level fields, which follow the keys in the buffer.
	var fields record.Doc
	var flat []record.Value
	switch {
	case x.Carries(whole):
		fields = whole
	case x.def.Unique:
	case x.nested:
		fields = x.paths.project(doc)
	default:
		flat = values
	}
	flatBytes := x.flatSize(flat)
	if x.each < 0 {
		entries, err = x.appendKeyed(entries, buffer, values, key, flatBytes)
	} else {
		entries, err = x.appendElements(entries, buffer, doc, values, key, len(fields)+flatBytes)
	}
	if err != nil {
		return entries[:0], err
	}
	if flat != nil {
		fields = x.appendFlat(buffer, flat)
	}
	for i := range entries {
		entries[i].Fields = fields
	}
	return entries, nil
}

// HasNoValue reports whether a record is unindexable, and has nothing that a query could name or another record could take.
// That is not so if it has a long key, two values at one path, or a list of which some elements may be sound.
func (x *Index) HasNoValue(doc record.Doc) bool {
	_, withoutKey := x.Entries(doc, nil)
	return withoutKey != nil && x.each < 0 && (!x.nested || x.findNested(doc, make([]record.Value, len(x.names))) == nil)
}

// appendKeyed adds an entry that has only its key so far. It leaves room for so many more bytes in the buffer.
func (x *Index) appendKeyed(entries []Entry, buffer *[]byte, values []record.Value, recordKey []byte, room int,
) ([]Entry, error) {
	indexed, sortAt, err := x.appendIndexed(make([]byte, 0, scratchBytes), values)
	if err != nil {
		return entries, err
	}
	start, size := len(*buffer), len(indexed)+len(recordKey)
	if size > x.maxKeyBytes {
		const text = "the indexed fields %q are too large: with the key, their size may be at most %d bytes"
		return entries, invalid(text, slices.Concat(x.def.Partition, x.def.Sort), x.maxKeyBytes)
	}
	*buffer = append(append(slices.Grow(*buffer, size+room), indexed...), recordKey...)
	return append(entries, Entry{Key: slices.Clip((*buffer)[start:]), SortAt: sortAt, RecordAt: len(indexed)}), nil
}

func (x *Index) flatSize(values []record.Value) (size int) {
	for i, v := range values {
		if v != nil {
			size += record.FieldSize(x.names[i], v)
		}
	}
	return size
}

// appendFlat appends a document of the values that are present to a buffer, and returns that document.
func (x *Index) appendFlat(buffer *[]byte, values []record.Value) record.Doc {
	memory, start := record.Doc(*buffer), len(*buffer)
	for i, v := range values {
		if v != nil {
			memory = memory.With(x.names[i], v)
		}
	}
	*buffer = memory
	return slices.Clip(memory[start:])
}

// Carries reports whether a record's entry, if it has one, holds all of the record.
func (x *Index) Carries(doc record.Doc) bool {
	if !x.def.Unique {
		return x.def.IncludeAll
	}
	return !x.def.CheckOnRead && len(doc) <= MaxCarriedBytes
}

// Uses reports whether an entry that does not carry its record can depend on a top-level field.
func (x *Index) Uses(field []byte) bool {
	ends, inner := x.paths.follow(field)
	return ends || !inner.empty()
}

// Digest hashes what an entry shows of its record. One that carries the record shows its version too.
func (x *Index) Digest(fields []byte, version api.LSN) uint64 {
	if x.def.Unique && len(fields) > 0 {
		return Hash(fields) ^ uint64(version)
	}
	return Hash(fields)
}

// findNested fills in the values that decide whether and where a record has an entry, and what that adds to kept totals.
func (x *Index) findNested(doc record.Doc, values []record.Value) (err error) {
	for at, path := range x.names {
		decides := slices.Contains(x.indexed, at) || slices.ContainsFunc(x.where, func(term whereTerm) bool { return term.at == at })
		if !isNested(path) || !decides && !slices.Contains(x.def.Totals.GetSum(), path) {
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
func (x *Index) Value(match record.Doc) ([]byte, error) {
	value, err := x.AppendValue(make([]byte, 0, len(match)), match)
	return slices.Clip(value), err
}

// AppendValue is Value, but appends the value to dst.
func (x *Index) AppendValue(dst []byte, match record.Doc) (_ []byte, err error) {
	defer contain.Panic(contain.As(&err))
	match, err = flatten(match, x.def.Partition)
	if err != nil {
		return nil, within("match", err)
	}
	value, err := appendFields(dst, x.def.Partition, match, x.textRule(0))
	if err != nil {
		return nil, within("match", err)
	}
	if len(value)-len(dst) > x.maxKeyBytes {
		return nil, invalid("match is too large: its size may be at most %d bytes", x.maxKeyBytes)
	}
	return value, nil
}
