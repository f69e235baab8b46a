package schema

import (
	"bytes"
	"strings"
	"testing"
	"unicode"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/record"
)

func doc(text string) record.Doc {
	d, err := record.FromJSON([]byte(text))
	if err != nil {
		panic(err)
	}
	return d
}

var (
	orders     = &api.Table{Id: 1, Key: []string{"id"}}
	openOrders = NewIndex(orders, &api.IndexDefinition{
		Partition: []string{"merchant"}, Sort: []string{"at"}, Where: doc(`{"status":"open"}`), Include: []string{"total", "at"},
	})
	byEmail = NewIndex(orders, &api.IndexDefinition{Partition: []string{"email"}, Unique: true, CaseInsensitive: true})
	order   = doc(`{"id":123456789,"note":"leave it with the neighbour if nobody is in","customer":4711,"total":19.90,` +
		`"status":"open","at":1767225600000000,"merchant":42,"items":[{"sku":"quill","count":3}]}`)
)

func wantInvalid(t *testing.T, err error, mention string) {
	t.Helper()
	if err == nil || !strings.HasPrefix(err.Error(), "invalid: ") || !strings.Contains(err.Error(), mention) {
		t.Errorf("got %v, want an invalid that mentions %q", err, mention)
	}
}

func TestBadDefinitionsAreNamed(t *testing.T) {
	id := []string{"id"}
	for mention, table := range map[string]*api.CreateTable{
		"table name": {Name: "a/b", Key: id},
		"from 1 to":  {Name: "t"},
		"twice":      {Name: "t", Key: []string{"a", "a"}},
		"shards":     {Name: "t", Key: id, Shards: MaxShards + 1},
	} {
		wantInvalid(t, CheckTable(table), mention)
	}
	for mention, def := range map[string]*api.IndexDefinition{
		"partition": nil,
		"twice":     {Partition: id, Sort: id},
		"a list":    {Partition: id, Where: doc(`{"a":[1]}`)},
		"malformed": {Partition: id, Where: []byte{0xff}},
		"no sort":   {Partition: id, Sort: []string{"at"}, Unique: true},
		"be empty":  {Partition: []string{"a"}, Where: doc(`{"a":null}`)},
		"$bytes":    {Partition: []string{"a.$bytes"}},
	} {
		wantInvalid(t, CheckIndex(orders, &api.CreateIndex{Name: &api.IndexName{Index: "x"}, Definition: def}), mention)
	}
}

func TestBadWritesAreNamed(t *testing.T) {
	const update, remove = api.WriteRequest_UPDATE, api.WriteRequest_DELETE
	key := doc(`{"id":1}`)
	for mention, w := range map[string]*api.WriteRequest{
		`"id" is missing`:      {Fields: doc(`{"a":1}`)},
		`"id": null`:           {Fields: doc(`{"id":null}`)},
		`"id": a list`:         {Fields: doc(`{"id":[1]}`)},
		"key is too large":     {Fields: record.Doc{}.With("id", record.Text(strings.Repeat("x", MaxKeyBytes)))},
		"record: malformed":    {Fields: []byte{1}},
		"a put takes":          {Fields: key, Key: key},
		"a delete takes":       {Op: remove, Key: key, Fields: key},
		`unexpected field "a"`: {Op: remove, Key: doc(`{"id":1,"a":1}`)},
		"cannot change":        {Op: update, Key: key, Fields: doc(`{"id":2}`)},
		"remove the key":       {Op: update, Key: key, Remove: []string{"id"}},
		"both set and remove":  {Op: update, Key: key, Fields: doc(`{"a":2}`), Remove: []string{"b", "a"}},
		"UUID of version 7":    {Fields: key, RequestId: make([]byte, 16)},
		"retry needs":          {Fields: key, Retry: true},
		"cannot both hold":     {Fields: key, IfAbsent: true, IfVersion: new(api.LSN(1))},
		"unknown op":           {Op: 9},
	} {
		_, err := WriteKey(orders, w)
		wantInvalid(t, err, mention)
	}
	if _, err := WriteKey(orders, &api.WriteRequest{Op: update, Key: key, Fields: doc(`{"id":1.0,"a":2}`)}); err != nil {
		t.Errorf("setting the key to what it is: %v", err)
	}
}

func TestEntry(t *testing.T) {
	key, _ := Key(orders, order)
	e, ok, err := openOrders.Entry(order, key)
	if !ok || err != nil {
		t.Fatal(ok, err)
	}
	value, _ := openOrders.Value(doc(`{"merchant":4.2e1}`))
	at := keys.Document([]string{"at"}, e.Key[e.SortAt:e.RecordAt])
	if !bytes.Equal(e.Key[:e.SortAt], value) || at.String() != `{"at":1767225600000000}` || !bytes.Equal(e.Key[e.RecordAt:], key) {
		t.Errorf("key %x, split at %d and %d", e.Key, e.SortAt, e.RecordAt)
	}
	if want := `{"id":123456789,"merchant":42,"at":1767225600000000,"status":"open","total":19.90}`; e.Fields.String() != want {
		t.Errorf("got %s, want %s", e.Fields, want)
	}
	for _, set := range []string{`{"status":"paid"}`, `{"merchant":null}`, `{"at":null}`, `{"status":1,"at":[]}`} {
		if _, ok, err := openOrders.Entry(record.Update(order, doc(set), nil), key); ok || err != nil {
			t.Errorf("with %s: %t, %v", set, ok, err)
		}
	}
	for set, mention := range map[string]string{`{"at":{}}`: `"at": a map`, `{"at":"` + strings.Repeat("x", MaxEntryKeyBytes) + `"}`: "too large"} {
		_, _, err := openOrders.Entry(record.Update(order, doc(set), nil), key)
		wantInvalid(t, err, mention)
	}
}

func TestUniqueEntryIgnoresCase(t *testing.T) {
	e, _, _ := byEmail.Entry(doc(`{"id":1,"email":"ÉVA@Example.com"}`), []byte("k"))
	value, _ := byEmail.Value(doc(`{"email":"éva@example.COM"}`))
	if string(value) != "péva@example.com\x00" || string(e.Key) != string(value)+"k" || e.SortAt != e.RecordAt || e.Fields.String() != `{"id":1,"email":"ÉVA@Example.com"}` {
		t.Errorf("entry %+v, value %q", e, value)
	}
}

func TestFoldAgreesWithEqualFold(t *testing.T) {
	for r := range unicode.MaxRune {
		if folded := foldRune(r); !strings.EqualFold(string(r), string(folded)) || foldRune(unicode.SimpleFold(r)) != folded {
			t.Fatalf("%U folds to %U", r, folded)
		}
	}
}

// Text that differs only in the case of letters added since would stop being
// two values, and their entries would be sought on the wrong shard.
func TestCaseFoldingIsThatOfExistingIndexes(t *testing.T) {
	if unicode.Version != "15.0.0" {
		t.Errorf("Unicode is now %s: keep the old folding for existing indexes, or have them rebuilt", unicode.Version)
	}
}

func BenchmarkWriteKey(b *testing.B) {
	w := &api.WriteRequest{Fields: order}
	for b.Loop() {
		_, _ = WriteKey(orders, w)
	}
}

func BenchmarkEntry(b *testing.B) {
	key, _ := Key(orders, order)
	for b.Loop() {
		_, _, _ = openOrders.Entry(order, key)
	}
}

func BenchmarkUpdate(b *testing.B) {
	set := doc(`{"status":"paid"}`)
	for b.Loop() {
		record.Update(order, set, nil)
	}
}

func BenchmarkPlan(b *testing.B) {
	q := &api.QueryRequest{Match: doc(`{"merchant":42}`), Descending: true, Limit: 50}
	for b.Loop() {
		_, _ = openOrders.Plan(q)
	}
}

// BenchmarkTree is what merely decoding a record into messages would cost.
func BenchmarkTree(b *testing.B) {
	for b.Loop() {
		_ = new(api.Document).UnmarshalVTUnsafe(order)
	}
}
