package dynamo

import (
	"cmp"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/expression"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/record"
)

const maxHashKeyBytes, maxRangeKeyBytes = 2048, 1024

// table is any table, however it was made. One from our own API may have keys of no fixed type.
type table struct{ *api.Table }

// withTable applies a check to a table. The node's copy of the catalog may be behind, so a refusal counts only once that has been refreshed.
func (c *call) withTable(name string, check func(table) error) (table, error) {
	try := func(fresh bool) (table, error) {
		t, err := c.backend.Table(c.ctx, name, fresh)
		switch {
		case err != nil:
			return table{}, err
		case t == nil:
			return table{}, notFound("")
		}
		return table{t}, c.checkWrite(table{t}, check)
	}
	t, err := try(false)
	if err == nil || asError(err).GetCode() == api.Error_FORBIDDEN {
		return t, err
	}
	return try(true)
}

// freshTable is for the calls on tables themselves. A copy that cannot be refreshed may do for one that changes nothing.
func (c *call) freshTable(name string, mayBeStale bool) (table, error) {
	t, err := c.backend.Table(c.ctx, name, true)
	if err != nil && mayBeStale {
		if stale, _ := c.backend.Table(c.ctx, name, false); stale != nil {
			return table{stale}, nil
		}
	}
	if err == nil && t == nil {
		err = notFound(": Table: %s not found", name)
	}
	return table{t}, err
}

// keySchema is the key of a table or of an index.
type keySchema struct {
	hash, sort []string
	types      []*api.FieldType
}

func (t table) keySchema() keySchema {
	hash := schema.PartitionFields(t.Table)
	return keySchema{hash, t.Key[len(hash):], t.Types}
}

func keySchemaOf(x *api.Index) keySchema {
	return keySchema{x.Definition.Partition, x.Definition.Sort, x.Definition.Types}
}

func (k keySchema) names() []string { return slices.Concat(k.hash, k.sort) }

func (k keySchema) has(name string) bool {
	return slices.Contains(k.hash, name) || slices.Contains(k.sort, name)
}

// typeOf returns "" for an attribute that may have any type.
func (k keySchema) typeOf(name string) string {
	for _, t := range k.types {
		if t.Field == name {
			return attribute.KindName(schema.KindOf(t))
		}
	}
	return ""
}

func (k keySchema) fits(name string, v record.Value) bool {
	actual, expected := attribute.Type(v), k.typeOf(name)
	return actual == expected || expected == "" && (actual == "S" || actual == "N" || actual == "B" || actual == "BOOL")
}

// emptiness returns the word for a value's type if it is empty.
func emptiness(v record.Value) string {
	if v.Kind() == record.KindText && len(v.Raw()) == 0 {
		return "string"
	}
	if v.Kind() == record.KindBytes && len(v.Raw()) == 0 {
		return "binary"
	}
	return ""
}

// checkSize takes a value of the right type.
func (k keySchema) checkSize(name string, v record.Value) error {
	switch hash := slices.Contains(k.hash, name); {
	case emptiness(v) != "":
		return invalid("One or more parameter values are not valid. The AttributeValue for a key attribute cannot contain an empty %s value. Key: %s", emptiness(v), name)
	case hash && len(v.Raw()) > maxHashKeyBytes:
		return invalidValues("Size of hashkey has exceeded the maximum size limit of%d bytes", maxHashKeyBytes)
	case !hash && len(v.Raw()) > maxRangeKeyBytes:
		return invalidValues("Aggregated size of all range keys has exceeded the size limit of %d bytes", maxRangeKeyBytes)
	}
	return nil
}

// checkKey checks a document that must have the attributes of some keys and no others.
func checkKey(key record.Doc, schemas ...keySchema) error {
	return checkKeyBy(keySchema.checkSize, key, schemas)
}

// checkStoredSize is checkSize for a value that a row has had. Only a field with a declared size was held to one when it was written.
func (k keySchema) checkStoredSize(name string, v record.Value) error {
	if !slices.ContainsFunc(k.types, func(t *api.FieldType) bool {
		return t.Field == name && t.MaxBytes > 0 && (len(v.Raw()) == 0 || len(v.Raw()) > int(t.MaxBytes))
	}) {
		return nil
	}
	return k.checkSize(name, v)
}

func checkKeyBy(checkSize func(keySchema, string, record.Value) error, key record.Doc, schemas []keySchema) error {
	mismatch := func() error { return invalid("The provided key element does not match the schema") }
	for name := range key.All() {
		if !slices.ContainsFunc(schemas, func(k keySchema) bool { return k.has(string(name)) }) {
			return mismatch()
		}
	}
	for _, k := range schemas {
		for _, name := range k.names() {
			v, ok := key.Get(name)
			if !ok || !k.fits(name, v) {
				return mismatch()
			}
			if err := checkSize(k, name, v); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkItem makes the checks of a whole item that the shard would word differently.
func (t table) checkItem(item record.Doc) error {
	k := t.keySchema()
	for _, name := range t.Key {
		v, ok := item.Get(name)
		switch {
		case !ok:
			return invalidValues("Missing the key %s in the item", name)
		case !k.fits(name, v):
			return invalidValues("Type mismatch for key %s expected: %s actual: %s", name, cmp.Or(k.typeOf(name), "S"), attribute.Type(v))
		}
		if err := k.checkSize(name, v); err != nil {
			return err
		}
	}
	return t.checkIndexed(item)
}

// checkIndexed checks some attributes that an item is to have against the keys of the indexes.
func (t table) checkIndexed(attributes record.Doc) error {
	var refusal error
	var named string
	for x := range t.indexes {
		// Of several indexes, DynamoDB names the first in the alphabet.
		if err := checkKeyOf(x, attributes); err != nil && (refusal == nil || x.Name < named) {
			refusal, named = err, x.Name
		}
	}
	return refusal
}

func checkKeyOf(x *api.Index, attributes record.Doc) error {
	k := keySchemaOf(x)
	for _, typed := range k.types {
		name := typed.Field
		switch v, ok := attributes.Get(name); {
		case !ok:
		case !k.fits(name, v):
			return invalidValues("Type mismatch for Index Key %s Expected: %s Actual: %s IndexName: %s", name, k.typeOf(name), attribute.Type(v), x.Name)
		case emptiness(v) != "":
			return invalid("One or more parameter values are not valid. A value specified for a secondary index key is not supported. "+
				"The AttributeValue for a key attribute cannot contain an empty %s value. IndexName: %s, IndexKey: %s", emptiness(v), x.Name, name)
		case k.checkSize(name, v) != nil:
			return invalidValues("Size limit exceeded for Index Key %s Actual Size: %d bytes Max Size: %d bytes IndexName: %s", name, len(v.Raw()), typed.MaxBytes, x.Name)
		}
	}
	return nil
}

// indexes yields those that writes keep, the local ones first.
func (t table) indexes(yield func(*api.Index) bool) {
	for _, list := range [][]*api.Index{t.LocalIndexes, t.Indexes} {
		for _, x := range list {
			if t.index(x.Name) == x && x.State != api.Index_FAILED && !yield(x) {
				return
			}
		}
	}
}

// index returns nil for one that is being dropped. So it does for one over the elements of a list,
// whose keys DynamoDB's protocol cannot express.
func (t table) index(name string) *api.Index {
	x := cmp.Or(topology.LocalIndexNamed(t.Table, name), topology.IndexNamed(t.Table, name))
	if topology.Dropping(x) || x.GetDefinition().GetEach() != "" {
		return nil
	}
	return x
}

// projected returns the attributes that an index has, or nil if it has all.
func (t table) projected(x *api.Index) []string {
	if x.Definition.IncludeAll || x.Definition.Unique && len(x.Definition.Types) == 0 { // Our own API's lookups return whole records.
		return nil
	}
	return slices.Concat(t.Key, x.Definition.Partition, x.Definition.Sort, x.Definition.Include)
}

func projectionOf(names []string) *expression.Projection {
	if names == nil {
		return nil
	}
	paths := make([]*api.Path, len(names))
	for i, name := range names {
		paths[i] = expression.Name(name)
	}
	return expression.NewProjection(paths...)
}

// pick returns some top-level attributes of an item. A name may be given twice.
func pick(item record.Doc, names []string) (part record.Doc) {
	for name, v := range item.All() {
		if slices.Contains(names, string(name)) {
			part = part.With(string(name), v)
		}
	}
	return part
}
