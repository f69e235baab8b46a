package bulk

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/uuid"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
	"github.com/ledgerline/ledgerline/record"
	"github.com/ledgerline/ledgerline/record/decimal"
)

// Other stores export JSON in which each value may be wrapped in its type. These decoders take the wrappers off.

// fromDynamoDB reads a line of DynamoDB's export to S3, which is {"Item": {...}}.
func fromDynamoDB(text []byte) (record.Doc, error) {
	var line struct{ Item attribute.Item }
	if err := cmp.Or(json.Unmarshal(text, &line), line.Item.Err); err != nil {
		return nil, invalid("this is no item in DynamoDB's JSON: %v", err)
	} else if !line.Item.Given {
		return nil, invalid(`this has no "Item", as each line of a full export in DynamoDB's JSON does`)
	}
	return checked(line.Item.Doc)
}

// checked returns a document that is not nil, or why it is no record.
func checked(doc record.Doc) (record.Doc, error) {
	if err := record.Check(doc); err != nil {
		return nil, err
	} else if doc == nil {
		return record.Doc{}, nil
	}
	return doc, nil
}

// fromMongo reads a document of mongoexport, in relaxed or canonical Extended JSON.
func fromMongo(text []byte) (record.Doc, error) {
	// The library would ignore whatever follows the document.
	if err := json.Unmarshal(text, new(struct{})); err != nil {
		return nil, invalid("this is no JSON object: %v", err)
	}
	var fields bson.D
	if err := bson.UnmarshalExtJSON(wrapInexact(text), false, &fields); err != nil {
		return nil, invalid("this is no document in MongoDB's Extended JSON: %v", err)
	}
	doc, err := mongoDoc(fields)
	if err != nil {
		return nil, err
	}
	return checked(doc)
}

// wrapInexact takes sound JSON, and makes a decimal of each bare number that the library would round to a double.
// The library refuses a decimal that it cannot hold exactly.
func wrapInexact(text []byte) (wrapped []byte) {
	parser, copied := jsontext.NewDecoder(bytes.NewBuffer(text)), 0
	for token, err := parser.ReadToken(); err == nil; token, err = parser.ReadToken() {
		if token.Kind() != '0' {
			continue
		}
		if number, end := token.String(), int(parser.InputOffset()); !isExact(number) {
			wrapped = fmt.Appendf(append(wrapped, text[copied:end-len(number)]...), `{"$numberDecimal":%q}`, number)
			copied = end
		}
	}
	return append(wrapped, text[copied:]...)
}

func isExact(number string) bool {
	if _, err := strconv.ParseInt(number, 10, 64); err == nil {
		return true
	}
	double, rangeErr := strconv.ParseFloat(number, 64)
	given, givenErr := decimal.Parse([]byte(number))
	kept, keptErr := decimal.Parse(strconv.AppendFloat(nil, double, 'e', -1, 64))
	return cmp.Or(rangeErr, givenErr, keptErr) == nil && given.Compare(&kept) == 0
}

func mongoDoc(fields bson.D) (doc record.Doc, _ error) {
	for _, field := range fields {
		value, err := mongoValue(field.Key, field.Value)
		if err != nil {
			return nil, err
		}
		doc = doc.With(field.Key, value)
	}
	return doc, nil
}

// mongoValue spells ids and times as our clients do, so that their queries find them.
func mongoValue(field string, from any) (_ record.Value, err error) {
	switch v := from.(type) {
	case nil, bool, int32, int64, string:
		return record.MarshalValue(v)
	case float64:
		if !math.IsNaN(v) && !math.IsInf(v, 0) {
			return record.MarshalValue(v)
		}
	case bson.Decimal128:
		if !v.IsNaN() && v.IsInf() == 0 {
			return record.Number(v.String()), nil
		}
	case bson.ObjectID:
		return record.Text(v.Hex()), nil
	case bson.DateTime:
		return record.MarshalValue(v.Time())
	case bson.Binary:
		if id, err := uuid.FromBytes(v.Data); err == nil && v.Subtype == bson.TypeBinaryUUID {
			return record.Text(id.String()), nil
		}
		return record.Bytes(v.Data), nil
	case bson.D:
		doc, err := mongoDoc(v)
		return record.Map(doc), err
	case bson.A:
		items := make([]record.Value, len(v))
		for i := range v {
			if items[i], err = mongoValue(field, v[i]); err != nil {
				return nil, err
			}
		}
		return record.List(items...), nil
	}
	return nil, invalid("field %q has the %T %v, which a record cannot hold", field, from, from)
}

var mongoWrappers = []string{"$oid", "$date", "$numberInt", "$numberLong", "$numberDouble", "$numberDecimal", "$binary"}

// fromUnnamedJSON refuses mongoexport's wrappers. They would be stored as maps, which no query for the value finds.
func fromUnnamedJSON(text []byte) (record.Doc, error) {
	doc, err := record.FromJSON(text)
	if err == nil && bytes.Contains(text, []byte(`"$`)) {
		if wrapper := findMongoWrapper(record.Map(doc)); wrapper != "" {
			return nil, invalid("%q is MongoDB's Extended JSON: add --format mongo to convert it, or --format json to keep it as a map", wrapper)
		}
	}
	return doc, err
}

func findMongoWrapper(value record.Value) (wrapper string) {
	doc, _ := value.Map()
	for name, inner := range doc.All() {
		if slices.Contains(mongoWrappers, string(name)) {
			return string(name)
		}
		wrapper = cmp.Or(wrapper, findMongoWrapper(inner))
	}
	for inner := range value.Items() {
		wrapper = cmp.Or(wrapper, findMongoWrapper(inner))
	}
	return wrapper
}
