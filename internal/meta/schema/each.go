package schema

import (
	"bytes"
	"iter"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/record"
)

// An index with `each` gives a record one entry for every distinct element of a list. That field is in the partition,
// so a record still has at most one entry under any value, and no query meets a record twice.
// journal/indexes/an-entry-for-each-element.md has the reasons for the choices here.

// These bound one record's entries in one index. They hold for the record and not for a write, so that
// a record which has grown step by step can still be scanned by a build, and deleted in one commit.
const (
	// MaxElements counts nulls and repeated elements too.
	MaxElements = 256

	maxElementKeysBytes    = 128 << 10
	maxElementEntriesBytes = 3 << 20
)

func checkEach(table *api.Table, def *api.IndexDefinition) error {
	each := def.GetEach()
	if each == "" {
		return nil
	}
	_, compared := record.Doc(def.Where).Get(each)
	switch {
	case !slices.Contains(def.Partition, each):
		return invalid("each: field %.64q must be one of the partition fields", each)
	case def.Local:
		return invalid("each: a local index has its table's partition, which cannot hold a list; leave out local")
	case slices.Contains(table.GetKey(), each):
		return invalid("each: field %.64q is in the table's key, which cannot hold a list", each)
	case compared:
		return invalid("each: field %.64q cannot be in where too, since no list equals a single value", each)
	}
	return nil
}

// elementsOf yields the items of a list or a set. Any other value is its own only element.
// It goes by the shape of a set alone, so that one which is empty has no elements.
func elementsOf(v record.Value) iter.Seq[record.Value] {
	if inner, isMap := v.Map(); isMap {
		members, _ := inner.Get(record.SetName)
		if members.Kind() == record.KindList && len(inner) == record.FieldSize(record.SetName, members) {
			v = members
		}
	}
	if v.Kind() == record.KindList {
		return v.Items()
	}
	return slices.Values([]record.Value{v})
}

// appendElements makes the keys of a record's entries, each of which is going to show so many bytes of fields.
func (x *Index) appendElements(
	entries []Entry, buffer *[]byte, doc record.Doc, values []record.Value, recordKey []byte, fieldBytes int,
) (_ []Entry, err error) {
	if x.nested && entersList(doc, x.def.Each) {
		return entries, x.unindexable("its path goes through a list, and must end at one")
	}
	list, count, start := values[x.each], 0, len(*buffer)
	var elements []record.Value
	for element := range elementsOf(list) {
		if count++; count > MaxElements {
			break
		}
		if element.Kind() != record.KindNull {
			elements = append(elements, element)
		}
	}
	if count > MaxElements {
		return entries, x.unindexable("it may have at most %d elements", MaxElements)
	}
	for _, values[x.each] = range elements {
		if entries, err = x.appendKeyed(entries, buffer, values, recordKey, 0); err != nil {
			return entries, err
		}
	}
	values[x.each] = list
	if len(*buffer)-start > maxElementKeysBytes {
		const text = "the keys of its entries are too large: their size may be at most %d bytes in all"
		return entries, x.unindexable(text, maxElementKeysBytes)
	}
	slices.SortFunc(entries, func(a, b Entry) int { return bytes.Compare(a.Key, b.Key) })
	entries = slices.CompactFunc(entries, func(a, b Entry) bool { return bytes.Equal(a.Key, b.Key) })
	if len(entries)*fieldBytes > maxElementEntriesBytes {
		const text = "its %d entries would each hold %d bytes of fields, and may hold %d in all: " +
			"shorten the list, or include less"
		return entries, x.unindexable(text, len(entries), fieldBytes, maxElementEntriesBytes)
	}
	return entries, nil
}

func (x *Index) unindexable(format string, args ...any) error {
	return within("indexed", inField(x.def.Each, invalid(format, args...)))
}

// entersList reports whether a path meets a list before its end. Its value is then that whole list, whose
// elements are not what the path names.
func entersList(doc record.Doc, path string) bool {
	for name, v := range doc.All() {
		rest, enters := expr.Below(path, name)
		if enters && (v.Kind() == record.KindList || v.Kind() == record.KindMap && entersList(v.Raw(), rest)) {
			return true
		}
	}
	return false
}

// checkTypeOf holds a field to its type. With `each`, the type is that of the elements.
func (x *Index) checkTypeOf(t *api.FieldType, v record.Value) error {
	if t.Field != x.def.Each {
		return checkType(t, v)
	}
	for _, element := range slices.Collect(elementsOf(v)) {
		if err := checkType(t, element); err != nil {
			return err
		}
	}
	return nil
}

// Current returns what has become of an entry, given its record as it is now. That is the record's only entry,
// or with `each` the one that has the same element.
func (x *Index) Current(doc record.Doc, entryKey []byte, recordAt int) (Entry, bool) {
	var memory []byte
	entries, _ := x.AppendEntries(make([]Entry, 0, 1), &memory, doc, entryKey[recordAt:])
	for _, e := range entries {
		if x.each < 0 || bytes.Equal(x.elementOf(entryKey), x.elementOf(e.Key)) {
			return e, true
		}
	}
	return Entry{}, false
}

// elementOf returns the part of an entry's key that is the element, in an index with `each`.
func (x *Index) elementOf(entryKey []byte) []byte {
	from, to := x.elementSpan(entryKey)
	return entryKey[from:to]
}

func (x *Index) elementSpan(entryKey []byte) (from, to int) {
	from = len(keys.Prefix(entryKey, slices.Index(x.indexed, x.each)))
	return from, from + len(keys.Prefix(entryKey[from:], 1))
}

// Moves reports whether an entry may have gone to another value, given any of the entries that its record has now.
// With `each`, one does so only with another partition field, since another element makes another row.
func (x *Index) Moves(was, now Entry) bool {
	a, b := was.Key[:was.SortAt], now.Key[:now.SortAt]
	if x.each < 0 {
		return !bytes.Equal(a, b)
	}
	aFrom, aTo := x.elementSpan(a)
	bFrom, bTo := x.elementSpan(b)
	return !bytes.Equal(a[:aFrom], b[:bFrom]) || !bytes.Equal(a[aTo:], b[bTo:])
}

// RowID returns what no two rows of a page may have in common. That is the record's key, except
// in the scan of an index with `each`, which has a record once for each of its elements.
func (p *Plan) RowID(entryKey []byte, recordAt int) []byte {
	if p.index.each < 0 || p.Value != nil {
		return entryKey[recordAt:]
	}
	return slices.Concat(p.index.elementOf(entryKey), entryKey[recordAt:])
}

// ScanRowID is [Plan.RowID] for a scan.
func (x *Index) ScanRowID(entryKey []byte) []byte {
	return (&Plan{index: x}).RowID(entryKey, len(entryKey)-len(x.RecordKey(entryKey)))
}
