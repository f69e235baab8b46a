package schema

import (
	"bytes"
	"cmp"
	"slices"
	"unicode/utf8"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// MaxIndexes bounds a table's indexes, the local ones aside.
	MaxIndexes      = 32
	maxLocalIndexes = 8

	// Every node and every client keeps the labels of all tables.
	maxLabels, maxLabelBytes, maxLabelsBytes = 128, 2 << 10, 32 << 10
	maxTypedBytes                            = 2 << 10
	// Escaping can double a key.
	escapedBytes = 2
)

// PartitionFields returns the key fields that are hashed.
func PartitionFields(table *api.Table) []string {
	if table.PartitionFields == 0 {
		return table.Key
	}
	return table.Key[:table.PartitionFields]
}

// Partition checks and encodes a document that has a table's partition fields and no others. It takes what the shard will, as [Index.Value].
func Partition(table *api.Table, match record.Doc) ([]byte, error) {
	fields := PartitionFields(table)
	match, err := flatten(match, fields)
	if err != nil {
		return nil, within("match", err)
	}
	partition, err := appendFields(make([]byte, 0, len(match)), fields, match, exactText)
	return partition, within("match", err)
}

// Primary returns the table's own order as an index, for plans. Its entries' keys are the records' keys.
func Primary(table *api.Table) *Index {
	partition := PartitionFields(table)
	x := NewIndex(table, &api.IndexDefinition{Partition: partition, Sort: table.Key[len(partition):]})
	x.recordKey, x.identity = nil, ^x.identity
	x.rows = x.identifyRows()
	return x
}

func checkPartition(t *api.CreateTable) error {
	if t.GetPartitionFields() > 0 && int(t.PartitionFields) >= len(t.Key) {
		return invalid("the partition must leave at least one key field to sort by")
	}
	return nil
}

func checkFirstIndexes(t *api.CreateTable) error {
	if err := checkPartition(t); err != nil {
		return err
	}
	table, locals := &api.Table{Key: t.GetKey(), PartitionFields: t.GetPartitionFields()}, 0
	for i, x := range t.GetIndexes() {
		if err := CheckIndex(table, x); err != nil {
			return err
		}
		if x.Definition.Local {
			locals++
		}
		switch {
		case locals > maxLocalIndexes || i+1-locals > MaxIndexes:
			return invalid("a table may have at most %d local indexes and %d others", maxLocalIndexes, MaxIndexes)
		case slices.ContainsFunc(t.Indexes[:i], func(other *api.CreateIndex) bool { return other.Name.Index == x.Name.Index }):
			return invalid("two indexes are named %q", x.Name.Index)
		}
	}
	return nil
}

func checkLocal(table *api.Table, def *api.IndexDefinition) error {
	switch {
	case !def.GetLocal():
		return nil
	case table != nil && !slices.Equal(def.Partition, PartitionFields(table)):
		return invalid("a local index must have its table's partition, which is %q", PartitionFields(table))
	case def.Unique || def.CaseInsensitive || def.Shards != 0 || def.CheckOnRead || def.NoSpreading:
		return invalid("a local index has no shards of its own, and cannot be unique or ignore case")
	}
	return nil
}

// CheckLabels checks all the labels that a table is to have.
func CheckLabels(labels []*api.Label) error {
	if len(labels) > maxLabels {
		return invalid("a table may have at most %d labels", maxLabels)
	}
	total := 0
	for i, l := range labels {
		size := len(l.GetName()) + len(l.GetValue())
		total += size
		switch {
		case l.GetName() == "" || !utf8.ValidString(l.Name) || !utf8.ValidString(l.Value):
			return invalid("a label needs a name, and must be UTF-8")
		case size > maxLabelBytes || total > maxLabelsBytes:
			return invalid("a label may have %d bytes, and a table's may have %d in all", maxLabelBytes, maxLabelsBytes)
		case slices.ContainsFunc(labels[:i], func(other *api.Label) bool { return other.Name == l.Name }):
			return invalid("two labels are named %.64q", l.Name)
		}
	}
	return nil
}

var typedKinds = [...]record.Kind{api.FieldType_TEXT: record.KindText, api.FieldType_NUMBER: record.KindNumber, api.FieldType_BYTES: record.KindBytes}

// KindOf returns the kind of value that a checked type wants.
func KindOf(t *api.FieldType) record.Kind { return typedKinds[t.Kind] }

func checkTypes(types []*api.FieldType, fields []string) error {
	total := 0
	for i, t := range types {
		total += int(t.GetMaxBytes())
		switch {
		case !slices.Contains(fields, t.GetField()) || slices.ContainsFunc(types[:i], func(other *api.FieldType) bool { return other.Field == t.Field }):
			return invalid("types: field %.64q is named twice, or is none of %q", t.GetField(), fields)
		case t.Kind < 0 || int(t.Kind) >= len(typedKinds):
			return invalid("types: field %q: unknown kind %d", t.Field, t.Kind)
		case t.MaxBytes > maxTypedBytes || total > 6*maxTypedBytes:
			return invalid("types: max_bytes may be at most %d, and %d in all", maxTypedBytes, 6*maxTypedBytes)
		}
	}
	return nil
}

// roomFor widens a limit on encoded keys, so that no value is refused which its type allows.
func roomFor(limit int, types []*api.FieldType) int {
	for _, t := range types {
		limit += escapedBytes * int(t.MaxBytes)
	}
	return limit
}

// checkTyped checks those of the typed key fields that a document has.
func checkTyped(types []*api.FieldType, doc record.Doc) error {
	for _, t := range types {
		if v, ok := doc.Get(t.Field); ok {
			if err := checkType(t, v); err != nil {
				return err
			}
		}
	}
	return nil
}

func checkType(t *api.FieldType, v record.Value) error {
	switch {
	case v.Kind() != KindOf(t):
		return invalid("type mismatch: field %q must be %v, and not %v", t.Field, KindOf(t), v.Kind())
	case t.Kind == api.FieldType_NUMBER:
		return nil
	case len(v.Raw()) == 0:
		return invalid("field %q must not be empty", t.Field)
	case t.MaxBytes > 0 && len(v.Raw()) > int(t.MaxBytes):
		return invalid("field %q is too large: its size may be at most %d bytes", t.Field, t.MaxBytes)
	}
	return nil
}

// fitsTypes reports whether a record's typed fields are all absent or as their types ask.
func (x *Index) fitsTypes(doc record.Doc) bool { return x.CheckTypes(nil, doc) == nil }

// CheckTypes refuses a write that gives an indexed field a value which its type forbids. One from before the index may stay.
func (x *Index) CheckTypes(old, now record.Doc) error {
	for _, t := range x.def.Types {
		v := x.typedValue(now, t)
		if v == nil {
			continue
		}
		if err := x.checkTypeOf(t, v); err != nil {
			if !bytes.Equal(x.typedValue(old, t), v) {
				return within("indexed", err)
			}
		}
	}
	return nil
}

// typedValue returns nil for a record with two values at the path, which is refused as unindexable.
func (x *Index) typedValue(doc record.Doc, t *api.FieldType) (v record.Value) {
	if x.def.PlainNames {
		v, _ = doc.Get(t.Field)
	} else {
		v, _ = valueAt(doc, t.Field)
	}
	return v
}

// The exponents of the numbers that a table with narrow_numbers takes.
const MinNarrowExponent, MaxNarrowExponent = -129, 126

// CheckNarrow refuses a record that has a number beyond those.
func CheckNarrow(doc record.Doc) *api.Error {
	for name, v := range doc.All() {
		if bound := passedBound(v); bound != "" {
			return api.Errorf(api.Error_INVALID, "field %.64q: a number's magnitude must be %s", string(name), bound).Because(api.Error_NUMBER_OUT_OF_RANGE)
		}
	}
	return nil
}

func passedBound(v record.Value) (bound string) {
	switch {
	case v.Kind() == record.KindMap:
		for _, inner := range record.Doc(v.Raw()).All() {
			bound = cmp.Or(bound, passedBound(inner))
		}
	case v.Kind() != record.KindNumber:
		for item := range v.Items() {
			bound = cmp.Or(bound, passedBound(item))
		}
	case v.Raw() == nil: // An integer.
	case v.Decimal().Exponent < MinNarrowExponent:
		return "at least 1e-130"
	case v.Decimal().Exponent > MaxNarrowExponent:
		return "below 1e126"
	}
	return bound
}

// CountPartition returns what Table.PartitionFields is to be, given their names. With none, the whole key is the partition.
func CountPartition(key, partition []string) (uint32, error) {
	if len(partition) > len(key) || !slices.Equal(partition, key[:len(partition)]) {
		return 0, invalid("partition must be the first one or more fields of the key")
	}
	return uint32(len(partition) % max(len(key), 1)), nil
}
