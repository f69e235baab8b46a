package record_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

func parse(t testing.TB, text string) record.Doc {
	t.Helper()
	doc, err := record.FromJSON([]byte(text))
	if err != nil {
		t.Fatalf("%.80s: %v", text, err)
	}
	return doc
}

// nested returns a document of the given depth, with leaf at the bottom.
func nested(depth int, leaf string) string {
	return strings.Repeat(`{"a":`, depth) + leaf + strings.Repeat("}", depth)
}

var samples = []string{
	`{}`,
	`{"":null,"t":true,"f":false,"s":"","u":"é😀\u0000\"\\\n<>"}`,
	`{"n":[0,-0,1.0,1e0,1E+2,-9223372036854775808,9223372036854775808,0.10]}`,
	`{"n":[12345678901234567890123456789012345678,1.7976931348623157e308,5e-324]}`,
	`{"b":{"$bytes":"AP8="},"none":{"$bytes":""},"map":{"$bytes":1,"x":[[],{}]}}`,
	`{"$bytes":"at the top, a field like any other"}`,
	nested(record.MaxDepth, `{"$bytes":"AA=="}`),
}

func TestJSONSurvivesARoundTrip(t *testing.T) {
	for _, text := range samples {
		if got := parse(t, text).String(); got != text {
			t.Errorf("got %s, want %s", got, text)
		}
	}
}

func TestBadJSONIsNamed(t *testing.T) {
	var many strings.Builder
	for i := range 40 {
		fmt.Fprintf(&many, `"f%d":1,`, i)
	}
	for text, want := range map[string]string{
		``:                                       "malformed JSON",
		`{"a":1`:                                 "malformed JSON",
		`{"a":[1,]}`:                             "malformed JSON",
		`{"a":1}{}`:                              "malformed JSON",
		`{"a":NaN}`:                              "malformed JSON",
		`{"a":"\ud800"}`:                         "surrogate",
		"{\"a\":\"\xff\"}":                       "UTF-8",
		`[1]`:                                    "object",
		`{"a":1,"\u0061":2}`:                     `duplicate field "a"`,
		`{` + many.String() + `"f7":2}`:          `duplicate field "f7"`,
		`{"a":{"b":1e309}}`:                      `field "a": number out of range`,
		`{"a":1e-325}`:                           "out of range",
		`{"a":1e99999999999999999999}`:           "out of range",
		`{"a":` + strings.Repeat("1", 39) + `}`:  "38 significant digits",
		`{"a":{"$bytes":"not base64"}}`:          "base64",
		`{"a":{"$bytes":1}}`:                     "base64",
		nested(record.MaxDepth+1, "1"):           "too deep",
		nested(record.MaxDepth, "[]"):            "too deep",
		`{"a":` + strings.Repeat("[", 1_000_000): "too deep",
		`{"a":"` + strings.Repeat("x", record.MaxBytes) + `"}`: "too large",
	} {
		_, err := record.FromJSON([]byte(text))
		if err == nil || !strings.HasPrefix(err.Error(), "invalid: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60s: got %v, want %q", text, err, want)
		}
	}
}

// Protobuf libraries accept all of these, and read some in ways of their own.
func TestCheckRefusesOddEncodings(t *testing.T) {
	for name, doc := range map[string]string{
		"no value":         "\x0a\x03\x0a\x01a",
		"no kind":          "\x0a\x05\x0a\x01a\x12\x00",
		"two kinds":        "\x0a\x09\x0a\x01a\x12\x04\x18\x02\x10\x01",
		"two values":       "\x0a\x0b\x0a\x01a\x12\x02\x18\x02\x12\x02\x18\x04",
		"two names":        "\x0a\x0a\x0a\x01a\x0a\x01b\x12\x02\x18\x02",
		"name after value": "\x0a\x07\x12\x02\x18\x02\x0a\x01a",
		"padded integer":   "\x0a\x08\x0a\x01a\x12\x03\x18\x82\x00",
		"padded length":    "\x0a\x87\x00\x0a\x01a\x12\x02\x18\x02",
		"boolean 2":        "\x0a\x07\x0a\x01a\x12\x02\x10\x02",
		"unknown kind":     "\x0a\x07\x0a\x01a\x12\x02\x4a\x00",
		"unknown field":    "\x10\x01",
	} {
		if err := proto.Unmarshal([]byte(doc), &api.Document{}); err != nil {
			t.Errorf("%s: not protobuf at all: %v", name, err)
		}
		if record.Check(record.Doc(doc)) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestUpdate(t *testing.T) {
	doc := parse(t, `{"id":1,"a":2,"b":3}`)
	got := record.Update(doc, parse(t, `{"c":null,"a":[5]}`), []string{"b", "absent"})
	if want := `{"id":1,"a":[5],"c":null}`; got.String() != want {
		t.Errorf("got %s, want %s", got, want)
	}
	if same := record.Update(doc, parse(t, `{"b":3,"a":2}`), nil); !bytes.Equal(same, doc) {
		t.Errorf("setting what was there gave %s", same)
	}
}

func TestIntReadsEverySpelling(t *testing.T) {
	for text, want := range map[string]bool{"1200": true, "1200.00": true, "1.2e3": true, "1200.5": false, "1e19": false} {
		if n, ok := record.Number(text).Int(); ok != want || ok && n != 1200 {
			t.Errorf("%s: got %d, %t", text, n, ok)
		}
	}
}

func TestGoValuesSurviveARoundTrip(t *testing.T) {
	type Audit struct {
		At time.Time `json:"at"`
	}
	type order struct {
		Audit
		ID    uint64         `json:"id"`
		Total json.Number    `json:"total"`
		Hash  []byte         `json:"hash"`
		Note  string         `json:"note,omitempty"`
		Wait  time.Duration  `json:"wait"`
		Extra map[string]any `json:"extra"`
	}
	in := order{
		Audit: Audit{time.Date(2026, 1, 2, 3, 4, 5, 0, time.UTC)}, ID: math.MaxUint64, Total: "19.90", Hash: []byte{0, 255}, Wait: 5,
		Extra: map[string]any{"l": []any{int64(math.MaxInt64), json.Number("0.1"), []byte{1}, nil, true, map[string]any{"s": "x"}}},
	}
	doc, err := record.Marshal(in)
	want := `{"at":"2026-01-02T03:04:05.000000000Z","id":18446744073709551615,"total":19.90,"hash":{"$bytes":"AP8="},"wait":5,` +
		`"extra":{"l":[9223372036854775807,0.1,{"$bytes":"AQ=="},null,true,{"s":"x"}]}}`
	if err != nil || doc.String() != want {
		t.Fatalf("got %s, %v\nwant %s", doc, err, want)
	}
	var out order
	if err := record.Unmarshal(doc, &out); err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(in, out); diff != "" {
		t.Error(diff)
	}
	for _, bad := range []any{nil, 1, map[string]any{"a": math.NaN()}, map[string]string{"a": "\xff"}} {
		if _, err := record.Marshal(bad); err == nil {
			t.Errorf("marshaled %v", bad)
		}
	}
}

func TestAStructTakesNoNameForAnotherThatDiffersInCase(t *testing.T) {
	type Part struct{ Qty int }
	type account struct {
		Part
		ID     int    `json:"id"`
		Email  string `json:"email"`
		Status string `json:",omitempty"`
		Parts  []*Part
		ByName map[string]Part
		Raw    json.RawMessage
	}
	for text, want := range map[string]account{
		`{"id":1,"ID":2}`:                   {ID: 1},
		`{"ID":2,"id":1}`:                   {ID: 1},
		`{"EMAIL":"not indexed"}`:           {},
		`{"Status":"own","status":"alike"}`: {Status: "own"},
		`{"status":"open","qty":1,"parts":[{"qty":2},{"Qty":3,"QTY":4}],"byname":{"a":{"qty":5}},"raw":{"qty":6}}`: {
			Status: "open", Part: Part{1}, Parts: []*Part{{2}, {3}}, ByName: map[string]Part{"a": {5}}, Raw: []byte(`{"qty":6}`),
		},
	} {
		var got account
		if err := record.Unmarshal(parse(t, text), &got); err != nil || !cmp.Equal(got, want) {
			t.Errorf("%s: %v, %s", text, err, cmp.Diff(want, got))
		}
	}
	if err := record.Unmarshal(parse(t, `{"status":"open","STATUS":"closed"}`), new(account)); err == nil {
		t.Error("an untagged field chose between two names")
	}
}

// FuzzDoc holds that nothing panics, and that whatever Check accepts means the
// same to this package, to the protobuf library and to a reader of its JSON.
func FuzzDoc(f *testing.F) {
	for _, text := range samples {
		f.Add([]byte(parse(f, text)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		doc := record.Doc(data)
		text, ours := doc.String(), record.Map(doc).Any()
		record.Update(doc, doc, []string{"a"})
		record.Value(data).Int()
		if record.Check(doc) != nil {
			return
		}
		var tree api.Document
		if err := proto.Unmarshal(data, &tree); err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff(plain(&api.Value{Kind: &api.Value_Map{Map: &tree}}), ours); diff != "" {
			t.Fatal(diff)
		}
		if again, _ := proto.Marshal(&tree); record.Check(again) != nil {
			t.Fatal("refused what the protobuf library writes")
		}
		if again := parse(t, text).String(); again != text {
			t.Fatalf("%s became %s", text, again)
		}
	})
}

func plain(v *api.Value) any {
	switch k := v.Kind.(type) {
	case *api.Value_Boolean:
		return k.Boolean
	case *api.Value_Integer:
		return k.Integer
	case *api.Value_Decimal:
		return json.Number(k.Decimal)
	case *api.Value_Text:
		return k.Text
	case *api.Value_Binary:
		return k.Binary
	case *api.Value_List:
		list := []any{}
		for _, item := range k.List.Values {
			list = append(list, plain(item))
		}
		return list
	case *api.Value_Map:
		fields := map[string]any{}
		for _, f := range k.Map.Fields {
			fields[f.Name] = plain(f.Value)
		}
		return fields
	}
	return nil
}

// FuzzJSON holds that accepted JSON comes back with the meaning that encoding/json gives it.
func FuzzJSON(f *testing.F) {
	for _, text := range samples {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		doc, err := record.FromJSON([]byte(text))
		if err != nil {
			return
		}
		var trees [2]any
		for i, text := range []string{text, doc.String()} {
			d := json.NewDecoder(strings.NewReader(text))
			d.UseNumber()
			if err := d.Decode(&trees[i]); err != nil || !json.Valid([]byte(text)) {
				t.Fatalf("%s: %v", text, err)
			}
		}
		if diff := cmp.Diff(trees[0], trees[1]); diff != "" {
			t.Fatal(diff)
		}
	})
}

// Bytes take a third more room in JSON, which must not count against the limit.
func TestTheLargestBytesSurviveJSON(t *testing.T) {
	doc := record.Doc{}.With("b", record.Bytes(make([]byte, record.MaxBytes-1)))
	if doc.Size() != record.MaxBytes {
		t.Fatalf("the document has %d bytes", doc.Size())
	}
	if back, err := record.FromJSON(doc.AppendJSON(nil)); err != nil || string(back) != string(doc) {
		t.Errorf("it came back with %d bytes: %v", len(back), err)
	}
	if _, err := record.FromJSON(doc.With("c", record.Null()).AppendJSON(nil)); err == nil {
		t.Error("a larger one was accepted")
	}
}

func TestEmbeddedStructsTakeTheNamesThatEncodingJSONGivesThem(t *testing.T) {
	type (
		Place struct{ City string }
		Inner struct {
			Status string
			Email  string
			Home   Place `json:"old_home"`
		}
		Twin struct {
			Email string `json:"mail"`
		}
		Loop struct {
			*Loop
			Status string
		}
		hiddenInGoAlone struct {
			*Inner
			Twin
			Status int   `json:"code"`
			Home   Place `json:"home"`
		}
		named struct {
			Twin `json:"twin"`
			Mail string
		}
		leftOut struct {
			Twin `json:"-"`
			Mail string
		}
		deeper struct {
			Twin
			Place
			Other Place `json:"mail"`
		}
	)
	const text = `{"status":"open","code":1,"email":"e","twin":{"mail":"t"},"home":{"city":"a"},"old_home":{"city":"b"},"mail":%s}`
	for kind, mail := range map[reflect.Type]string{
		reflect.TypeFor[hiddenInGoAlone](): `"m"`, reflect.TypeFor[named](): `"m"`, reflect.TypeFor[leftOut](): `"m"`,
		reflect.TypeFor[Loop](): `"m"`, reflect.TypeFor[deeper](): `{"city":"c"}`,
	} {
		text, got, want := fmt.Appendf(nil, text, mail), reflect.New(kind).Interface(), reflect.New(kind).Interface()
		doc, err := record.FromJSON(text)
		if err := errors.Join(err, record.Unmarshal(doc, got), json.Unmarshal(text, want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%v: got %+v with %v, want %+v", kind, got, err, want)
		}
	}
}

func TestNullAndEmptyBytesStayApart(t *testing.T) {
	for _, text := range []string{`{"b":null}`, `{"b":{"$bytes":""}}`} {
		doc, _ := record.FromJSON([]byte(text))
		for _, into := range []any{new(map[string][]byte), new(map[string]any)} {
			if err := record.Unmarshal(doc, into); err != nil {
				t.Fatal(err)
			}
			if again, err := record.Marshal(into); err != nil || again.String() != text {
				t.Errorf("%s comes back from a %T as %s, %v", text, into, again, err)
			}
		}
	}
}

func TestATimeIsWrittenOnlyIfItCanBeReadBack(t *testing.T) {
	west := time.FixedZone("", -7200)
	for at, fits := range map[time.Time]bool{
		time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC): true, time.Date(9999, 12, 31, 23, 0, 0, 0, time.UTC): true,
		time.Date(-1, 1, 1, 0, 0, 0, 0, time.UTC): false, time.Date(9999, 12, 31, 23, 0, 0, 0, west): false,
	} {
		var back map[string]time.Time
		doc, err := record.Marshal(map[string]time.Time{"at": at})
		if (err == nil) != fits || fits && (record.Unmarshal(doc, &back) != nil || !back["at"].Equal(at)) {
			t.Errorf("%v is written as %s, %v, and read as %v", at, doc, err, back)
		}
	}
}

func TestAnIntegerTakesAWholeNumberHoweverItIsSpelled(t *testing.T) {
	for text, want := range map[string]uint8{"1.0": 1, "2e1": 20, "1.5": 0, "3e2": 0, "-1.0": 0, "1e30": 0} {
		var into struct{ N *uint8 }
		doc, _ := record.FromJSON([]byte(`{"n":` + text + `}`))
		if err := record.Unmarshal(doc, &into); (err == nil) != (want != 0) || err == nil && *into.N != want {
			t.Errorf("%s is read as %v, %v", text, into.N, err)
		}
	}
}

func TestASizeIsOfNamesAndValues(t *testing.T) {
	for text, want := range map[string]int{
		`{"ab":"cde"}`: 5, `{"a":null,"b":true}`: 4, `{"n":0}`: 2, `{"n":123}`: 4, `{"n":-1200.0}`: 4,
		`{"l":[true,"xy"]}`: 9, `{"m":{"k":{}}}`: 9, `{"s":{"$set":["a","bc"]}}`: 4,
	} {
		if doc, _ := record.FromJSON([]byte(text)); doc.Size() != want {
			t.Errorf("%s has %d bytes, and not %d", text, doc.Size(), want)
		}
	}
	if _, err := record.FromJSON([]byte(`{"l":[` + strings.Repeat("true,", 200_000) + `true]}`)); err != nil {
		t.Error(err)
	}
}
