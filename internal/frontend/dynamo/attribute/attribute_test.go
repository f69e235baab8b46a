package attribute

import (
	"strings"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/ledgerline/ledgerline/record"
)

// An answer that does not begin with a brace is part of a refusal.
var values = map[string]string{
	`{"N":"+007"}`: `{"N":"7"}`, `{"N":"-0.0"}`: `{"N":"0"}`, `{"N":".50"}`: `{"N":"0.5"}`, `{"N":"5."}`: `{"N":"5"}`, `{"N":"1.5E2"}`: `{"N":"150"}`,
	`{"N":"1e125"}`: `{"N":"1` + strings.Repeat("0", 125) + `"}`, `{"N":"-1e-130"}`: `{"N":"-0.` + strings.Repeat("0", 129) + `1"}`,
	`{"N":"1e126"}`: "overflow", `{"N":"1e999"}`: "overflow", `{"N":"9e-131"}`: "underflow", `{"N":"` + strings.Repeat("1", 39) + `"}`: "38 significant",
	`{"N":""}`: "converted", `{"N":"."}`: "converted", `{"N":"--1"}`: "converted", `{"N":" 1"}`: "converted", `{"N":"1e"}`: "converted", `{"N":"1.2.3"}`: "converted",
	`{"NS":["2","1.0"]}`: `{"NS":["1","2"]}`, `{"NS":["1","1.0"]}`: "duplicates", `{"SS":[]}`: "empty", `{"BS":["AQ=="]}`: `{"BS":["AQ=="]}`,
	`{"L":[{"NULL":true},{"M":{"a":{"BOOL":false}}},{"L":[]}],"S":null}`: `{"L":[{"NULL":true},{"M":{"a":{"BOOL":false}}},{"L":[]}]}`,
	`{}`: "is empty", `{"X":1}`: "is empty", `{"S":"","N":"1"}`: "more than one", `{"NULL":false}`: "true",
	strings.Repeat(`{"L":[`, 40) + strings.Repeat(`]}`, 40): "Nesting",
}

func TestValues(t *testing.T) {
	for text, want := range values {
		var v Value
		switch err := json.Unmarshal([]byte(text), &v); {
		case err != nil:
			t.Errorf("%s: %v", text, err)
		case want[0] == '{' && (v.Err != nil || string(AppendValue(nil, v.Value)) != want):
			t.Errorf("%s came back as %s, %v", text, AppendValue(nil, v.Value), v.Err)
		case want[0] != '{' && (v.Err == nil || !strings.Contains(v.Err.Error(), want)):
			t.Errorf("%s: got %v, want %s", text, v.Err, want)
		}
	}
}

func FuzzItem(f *testing.F) {
	for text := range values {
		f.Add([]byte(`{"a":` + text + `}`))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var item, again Item
		if json.Unmarshal(text, &item) != nil || item.Err != nil || item.TooLarge() {
			return
		}
		if err := record.Check(item.Doc); err != nil {
			t.Fatalf("%s was read, and is no record: %v", text, err)
		}
		if err := json.Unmarshal(AppendItem(nil, item.Doc), &again); err != nil || string(again.Doc) != string(item.Doc) {
			t.Fatalf("%s came back as %s, %v", text, again.Doc, err)
		}
	})
}
