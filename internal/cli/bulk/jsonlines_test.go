package bulk

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

// In these texts a bar ends a line, and only nested objects have the id 1.
func TestOnlyWholeValuesAreImported(t *testing.T) {
	for name, c := range map[string]struct {
		text          string
		want, refused []int64
		// malformed is the line that the error names, if there is one.
		malformed int
	}{
		"an indented array":   {`[|  {|    "id": 9,|    "items": [|      {"id": 1}|    ]|  }|]`, nil, []int64{1}, 0},
		"indented objects":    {`{|  "id": 8,|  "items": [|    {"id": 1}|  ]|}||{|  "id": 9|}|`, []int64{8, 9}, nil, 0},
		"no indentation":      {`{"id": 9, "item":|{"id": 1}|}`, []int64{9}, nil, 0},
		"indented lines":      {`  {"id": 8}|  {"id": 9}`, []int64{8, 9}, nil, 0},
		"joined files":        {"{\"id\": 8}|\ufeff{\"id\": 9}||5", []int64{8, 9}, []int64{4}, 0},
		"brackets in strings": {`{"id": 8, "a": "\"[{:"}|{"id": 9, "a": "\\"}`, []int64{8, 9}, nil, 0},
		"longer than a batch": {`[` + strings.Repeat(`|{"id": 1}|,`, batchLines) + `0]|5|{"id": 9}`, []int64{9},
			[]int64{1, 2*batchLines + 2}, 0},
		"after a bad line":  {text: `oops|{|"id": 9, "items": [|{"id": 1}|]}`, malformed: 1},
		"a bad line within": {text: `{|"id": 8, oops|"items": [|{"id": 1}|{"id": 1}|]}|{"id": 9}`, malformed: 1},
		"a stray quote":     {text: `{"id": 9, "a": "5" nails", "items": [{"id": 1},|{"id": 1}`, malformed: 1},
		"closed too early":  {text: `{|  "items": []}}|    {"id": 1}|    {"id": 1}|{"id": 9}`, malformed: 1},
		"cut in a string":   {text: `{"id": 8, "na|{"id": 9}`, malformed: 1},
		"cut in an array":   {text: `{"id": 8}||{"id": 9, "items": [|{"id": 1}`, malformed: 3},
		"no beginning":      {text: `    {"id": 1}|||  ]|}|{"id": 9}`, malformed: 1},
		"two on a line":     {text: `{"id": 8} {"id": 9}`, malformed: 1},
		"lines in a string": {text: `{"id": 9, "note": "they sent:|this|{"id": 1}|and left"}`, malformed: 1},
		"a cell of CSV":     {text: `id,payload|9,"|{"id": 1}|"`, malformed: 1},
		"between comments":  {text: `{"id": 9, "item": // the first|{"id": 1}|// no more|}`, malformed: 1},
		"commented out":     {text: `{"id": 9}|/*|{"id": 1}|*/`, malformed: 2},
	} {
		into := &table{}
		_, refused, err := into.load(t.Context(), strings.ReplaceAll(c.text, "|", "\n"), Position{})
		got := slices.Sorted(maps.Keys(into.records))
		named := err != nil && strings.Contains(err.Error(), fmt.Sprintf("line %d is malformed", c.malformed))
		if !named && (err != nil || c.malformed != 0) || !slices.Equal(got, c.want) || !slices.Equal(refused, c.refused) {
			t.Errorf("%s: it put %v and refused lines %v, not %v and %v: %v", name, got, refused, c.want, c.refused, err)
		}
	}
}

func TestNoCutAndNoLostByteOrLineMakesARecordOfAFragment(t *testing.T) {
	order := []byte(`{"id":9,"a":"[","one":0,"items":[0,0],"deep":{"list":[[0],{"in":0}]}}`)
	for _, indent := range []string{"", "  "} {
		var one bytes.Buffer
		if err := json.Indent(&one, order, "", indent); err != nil {
			t.Fatal(err)
		}
		whole := strings.Repeat(strings.ReplaceAll(one.String(), "0", `{"id": 1}`)+"\n", 2)
		for at := range len(whole) {
			lineEnd := at + strings.IndexByte(whole[at:], '\n')
			for _, text := range []string{whole[:at], whole[at:], whole[:at] + whole[at+1:], whole[:at] + whole[lineEnd:]} {
				items := linesOf(text)
				for it, err := items.next(); err == nil; it, err = items.next() {
					if it = it.parsed(); it.doc != nil && string(it.doc.AppendJSON(nil)) == `{"id":1}` {
						t.Fatalf("a fragment is taken from\n%s", text)
					}
				}
			}
		}
	}
}

func TestAnImportOfIndentedUTF16ResumesBetweenRecords(t *testing.T) {
	const records = batchLines / 2
	var plain strings.Builder
	for id := range records {
		fmt.Fprintf(&plain, "{\r\n  \"id\": %d, \"é\": [\r\n    {\"id\": -1}\r\n  ]\r\n}\r\n", id)
	}
	file, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain.String())
	into := &table{refuse: func(id int64, _ *api.WriteRequest) error {
		if id == records-1 {
			return client.ErrForbidden
		}
		return nil
	}}
	run := func(from Position) (Position, error) {
		text, err := OpenJSON(strings.NewReader(file), Unnamed, "", from)
		if err != nil {
			return from, err
		}
		return importInto(into).Run(t.Context(), text, from)
	}
	at, err := run(Position{})
	if !errors.Is(err, client.ErrForbidden) || at.Lines == 0 {
		t.Fatalf("stopped after line %d with %v", at.Lines, err)
	}
	into.refuse = nil
	at, err = run(at)
	if err != nil || at.Refused > 0 || into.writes != records || len(into.records) != records || into.records[-1] != nil {
		t.Fatalf("ended at %+v with %v, after %d writes of %d records", at, err, into.writes, len(into.records))
	}
}
