package bulk

import (
	"slices"
	"testing"

	"github.com/ledgerline/ledgerline/record"
)

// FuzzInput holds that any input, in any format, gives only sound records, and that an import which is resumed after
// any item gets the same records and refusals from there on.
func FuzzInput(f *testing.F) {
	formats := []Format{Unnamed, JSONLines, JSON, CSV, DynamoDB, Mongo}
	for i, text := range []string{
		"{\"id\":1}\n\n{\n  \"id\": 2, \"a\": [\n  {\"id\": 3}]\n}\n",
		"\ufeff{\"id\":\"a\\\"}\"}\r\n{\"id\":\n{\"id\":2},\n",
		`[{"id":1}, 5, {"id":2,"a":{"$bytes":"AQ=="}}]`,
		"sep=;\nid;code;price;paid\n1;007;19.90;TRUE\n\n2;\"a;\nb\";1e3;\n",
		`{"Item":{"id":{"N":"1"},"a":{"SS":["x"]},"b":{"L":[{"B":"AQ=="},{"M":{}}]}}}`,
		`{"_id":{"$oid":"65a1b2c3d4e5f60718293a4b"},"at":{"$date":1},"a":[{"$numberDecimal":"19.90"},1.5]}`,
	} {
		f.Add(uint8(i), text, uint8(1))
	}
	f.Fuzz(func(t *testing.T, kind uint8, text string, itemsBefore uint8) {
		format := formats[int(kind)%len(formats)]
		var at Position
		results := 0
		items, err := open(format, text, nil, at)
		for n := 0; err == nil; n++ {
			var it item
			it, err = items.next()
			if it = it.parsed(); record.Check(it.doc) != nil {
				t.Fatalf("%x is no record", it.doc)
			}
			if n < int(itemsBefore) {
				if at.Lines += it.lines; it.doc != nil || it.refusal != nil {
					results++
				}
			}
		}
		whole, resumed := read(format, text, nil, Position{}), read(format, text, nil, at)
		if !slices.Equal(whole[results:], resumed) {
			t.Fatalf("the whole input gives %q, and after line %d it gives %q", whole, at.Lines, resumed)
		}
	})
}
