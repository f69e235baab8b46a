package bulk

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/record"
)

func open(format Format, text string, kinds map[string]string, at Position) (Source, error) {
	if format != CSV {
		return OpenJSON(strings.NewReader(text), format, "file.json", at)
	}
	table := &api.Table{Key: []string{"id"}, Types: []*api.FieldType{{Field: "code", Kind: api.FieldType_TEXT}}}
	return OpenCSV(func() (io.Reader, error) { return strings.NewReader(text), nil }, table, CSVOptions{Kinds: kinds, Held: holding(nil)}, at)
}

// read spells what an input gives: each record or refusal after its line, and then the error that ends it.
func read(format Format, text string, kinds map[string]string, at Position) (got []string) {
	items, err := open(format, text, kinds, at)
	for err == nil {
		var it item
		it, err = items.next()
		if it = it.parsed(); it.doc != nil {
			got = append(got, fmt.Sprintf("%d %s", at.Lines+1, it.doc.AppendJSON(nil)))
		} else if it.refusal != nil {
			got = append(got, fmt.Sprintf("%d %v", at.Lines+1, it.refusal))
		}
		at.Lines += it.lines
	}
	if !errors.Is(err, io.EOF) {
		got = append(got, "stop: "+err.Error())
	}
	return got
}

func TestFormats(t *testing.T) {
	for name, c := range map[string]struct {
		format Format
		text   string
		kinds  map[string]string
		// want has a part of each result.
		want []string
	}{
		"a spreadsheet": {CSV, "\ufeffid;zip;name;paid;\r\n1;10115;\"Meyer; A.\";TRUE;\r\n;;;;\r\n\r\n2;01067;;false;\r\n", nil,
			[]string{`2 {"id":1,"zip":"10115","name":"Meyer; A.","paid":true}`, `5 {"id":2,"zip":"01067","paid":false}`}},
		"spaced":            {CSV, "id, a\n1, \"x, y\"\n", nil, []string{`{"id":1,"a":"x, y"}`}},
		"tabs":              {CSV, "id\tprice\n1\t19.90\n", nil, []string{`2 {"id":1,"price":19.90}`}},
		"a named separator": {CSV, "sep=;\nid;a,b,c\n1;x\n", nil, []string{`3 {"id":1,"a,b,c":"x"}`}},
		"lines in a cell":   {CSV, "id,a\n1,\"x\n9,y\"\n2,\"z,\"", nil, []string{`2 {"id":1,"a":"x\n9,y"}`, `4 {"id":2,"a":"z,"}`}},
		"a declared kind":   {CSV, "id,code\n1,7\n", nil, []string{`{"id":1,"code":"7"}`}},
		"a title in digits": {CSV, "id,a\n1,1984\n2,Emma\n", nil, []string{`"a":"1984"`, `"a":"Emma"`}},
		"a decimal comma":   {CSV, "id;a\n1;2\n2;1,5\n", nil, []string{`stop: column "a" may hold numbers or text: line 3 has "1,5"`}},
		"perhaps thousands": {CSV, "id;a\n1;1.234\n", nil, []string{`stop: column "a"`}},
		"a gap in numbers":  {CSV, "id,a\n1,5\n2,N/A\n3,6\n", nil, []string{`line 3 has "N/A"`}},
		"named kinds": {CSV, "id;a;b;c\n1;1.234,5;1,234.5;[1]\n2;1.5;1;1\n3;1;1,5;1\n",
			map[string]string{"a": "decimal-comma", "b": "number", "c": "json"},
			[]string{`{"id":1,"a":1234.5,"b":1234.5,"c":[1]}`, `cannot hold "1.5"`, `cannot hold "1,5"`}},
		"an unknown column": {CSV, "id\n1\n", map[string]string{"a": "text"}, []string{`"a", which is no column`}},
		"an unknown kind":   {CSV, "id\n1\n", map[string]string{"id": "int"}, []string{`"int" is no kind`}},
		"uneven rows":       {CSV, "id,a\n1\n2,x,y\n3,z\n", nil, []string{`ends before the column "a"`, `column 3 has the value "y"`, `4 {"id":3`}},
		"a title row":       {CSV, "Orders,\nid,a\n", nil, []string{`no column is the key's field "id"`}},
		"a name twice":      {CSV, "id,a,a\n", nil, []string{`"a" twice`}},
		"a header twice":    {CSV, "id\n1\nid\n", nil, []string{`stop: line 3 names the fields again`}},
		"Latin-1":           {CSV, "id,a\n1,x\n2,M\xfcller\n", nil, []string{"stop: line 3 is no UTF-8"}},
		"an open quote":     {CSV, "id,a\n1,\"x\n" + strings.Repeat("2,y\n", maxLineBytes/3), nil, []string{"may lack a closing quote"}},

		"an array":          {Unnamed, "\ufeff [\n{\"id\": 8, \"a\": [\n{\"id\": 1}\n]}, 5, {\"id\": 9}]\n", nil, []string{`1 {"id":8,`, "2 invalid", `3 {"id":9}`}},
		"a field twice":     {JSON, `[{"id": 8, "a": 1, "a": 2}]`, nil, []string{"1 invalid"}},
		"an empty array":    {JSON, "[]", nil, nil},
		"a cut array":       {JSON, `[{"id": 8}, {"id": 9, "a": [{"id": 1}`, nil, []string{`{"id":8}`, "stop: record 2 of the array is malformed"}},
		"an unclosed array": {JSON, `[{"id": 8}`, nil, []string{`{"id":8}`, "stop: record 2"}},
		"two arrays":        {JSON, `[{"id": 8}] [{"id": 9}]`, nil, []string{`{"id":8}`, "stop: the input goes on"}},
		"lines in a .json":  {Unnamed, "{\"id\": 8}\n{\"id\": 9}", nil, []string{`1 {"id":8}`, `2 {"id":9}`}},

		"DynamoDB": {DynamoDB, `{"Item":{"id":{"N":"1"},"a":{"SS":["x"]},"b":{"B":"AQ=="}}}` + "\n{\"id\":2}\n" + `{"Item":{"id":{"N":"x"}}}`, nil,
			[]string{`{"id":1,"a":{"$set":["x"]},"b":{"$bytes":"AQ=="}}`, `has no "Item"`, "3 invalid"}},
		"MongoDB": {Mongo, `{"_id":{"$oid":"65a1b2c3d4e5f60718293a4b"},"at":{"$date":"2024-01-02T03:04:05.006Z"},` +
			`"a":[{"n":{"$numberLong":"9007199254740993"}},{"$numberDecimal":"19.90"},1.5,null]}` + "\n" + `{"a":{"$numberDouble":"NaN"}}` + "\n{} {}", nil,
			[]string{`{"_id":"65a1b2c3d4e5f60718293a4b","at":"2024-01-02T03:04:05.006000000Z","a":[{"n":9007199254740993},19.90,1.5,null]}`,
				"a record cannot hold", "line 3 is malformed"}},
		"MongoDB's array":  {Mongo, `[{"id":{"$numberInt":"1"}}]`, nil, []string{`{"id":1}`}},
		"MongoDB, unnamed": {Unnamed, `{"id":1,"a":[{"$date":0}]}`, nil, []string{"add --format mongo"}},
		"a map of $date":   {JSONLines, `{"id":1,"a":{"$date":0}}`, nil, []string{`{"id":1,"a":{"$date":0}}`}},
	} {
		if got := read(c.format, c.text, c.kinds, Position{}); !slices.EqualFunc(got, c.want, strings.Contains) {
			t.Errorf("%s gives %.200q, not %q", name, got, c.want)
		}
	}
}

// As numbers, 1.1 and 1.10 are one key, so the later row would silently replace the earlier.
func TestCSVKeysThatDifferOnlyAsTextDoNotReplaceEachOther(t *testing.T) {
	const sections = "id,a\n1.1,x\n2,y\n1.10,z\n"
	for _, c := range []struct {
		text  string
		kinds map[string]string
		want  []string
	}{
		{sections, nil, []string{`stop: column "id" may hold numbers or text: line 4 has "1.10"`}},
		{"id\n250\n250.0\n", nil, []string{`line 3 has "250.0"`}},
		{sections, map[string]string{"id": "text"}, []string{`"id":"1.1"`, `"id":"2"`, `"id":"1.10"`}},
		{sections, map[string]string{"id": "number"}, []string{`"id":1.1`, `"id":2`, `"id":1.10`}},
		// No two of these cells can be one key.
		{"id\n1.0\n2.0\n", nil, []string{`"id":1.0`, `"id":2.0`}},
		{"id\n10\n1.5\n", nil, []string{`"id":10`, `"id":1.5`}},
		{"id,price\n1,1.5\n2,1.50\n", nil, []string{`"price":1.5`, `"price":1.50`}},
	} {
		if got := read(CSV, c.text, c.kinds, Position{}); !slices.EqualFunc(got, c.want, strings.Contains) {
			t.Errorf("%q gives %q, not %q", c.text, got, c.want)
		}
	}
}

func TestEveryFormatResumesBetweenRecords(t *testing.T) {
	for format, text := range map[Format]string{
		CSV:       "id,zip\n1,01067\n\n2,10115\n",
		JSON:      `[{"id":0},{"id":1},{"id":2,"zip":"10115"}]`,
		JSONLines: "{\"id\":1}\n\n{\"id\":2,\"zip\":\"10115\"}",
	} {
		all := read(format, text, nil, Position{})
		if rest := read(format, text, nil, Position{Lines: 2}); !slices.Equal(rest, all[len(all)-1:]) || !strings.HasSuffix(rest[0], `"10115"}`) {
			t.Errorf("%s gives %q, and from line 2 on %q", format, all, rest)
		}
		if _, err := open(format, text, nil, Position{Lines: 9}); !errors.Is(err, errMisfit) {
			t.Errorf("%s resumes beyond its end: %v", format, err)
		}
	}
}

func TestADumpInSQLIsNamedAsSuch(t *testing.T) {
	_, _, err := new(table).load(t.Context(), "--\n-- PostgreSQL database dump\n--\n\nSET statement_timeout = 0;\n", Position{})
	if err == nil || !strings.Contains(err.Error(), "looks like SQL") {
		t.Errorf("it gives %v", err)
	}
}

func TestAnInputOfAnotherFormatGetsOneMessage(t *testing.T) {
	_, refused, err := new(table).load(t.Context(), "id,a\n"+strings.Repeat("1,x\n", 10_000), Position{})
	if len(refused) > 0 || err == nil || !strings.Contains(err.Error(), "if the input is CSV, add --format csv") {
		t.Errorf("%d lines were refused, and then: %v", len(refused), err)
	}
}

func TestOfLinesThatShareAUniqueValueTheFirstWins(t *testing.T) {
	owners := map[string]int64{}
	into := &table{refuse: func(id int64, req *api.WriteRequest) error {
		email, _ := record.Doc(req.Fields).Get("email")
		if _, taken := owners[string(email)]; taken {
			return client.ErrDuplicate
		}
		owners[string(email)] = id
		return nil
	}}
	var text strings.Builder
	for id := range 3000 {
		fmt.Fprintf(&text, "{\"id\":%d,\"email\":\"%d\"}\n", id, id/3)
	}
	im := importInto(into)
	im.Table.Indexes = []*api.Index{{Definition: &api.IndexDefinition{Partition: []string{"email"}, Unique: true}}}
	if at, err := im.Run(t.Context(), linesOf(text.String()), Position{}); err != nil || at.Imported != 1000 || at.Refused != 2000 {
		t.Fatal(at, err)
	}
	for id := range into.records {
		if id%3 != 0 {
			t.Fatalf("record %d has won", id)
		}
	}
}

func TestIfAbsentSkipsTheKeysThatAreTaken(t *testing.T) {
	into := &table{records: map[int64]record.Doc{1: {}}}
	into.refuse = func(id int64, req *api.WriteRequest) error {
		if req.IfAbsent && into.records[id] != nil {
			return client.ErrConditionFailed
		}
		return nil
	}
	im := importInto(into)
	im.IfAbsent = true
	at, err := im.Run(t.Context(), linesOf("{\"id\":1}\n{\"id\":2}\n{\"id\":2,\"a\":0}"), Position{})
	if err != nil || at.Imported != 1 || at.Skipped != 2 || at.Refused != 0 || len(into.records[1]) > 0 || into.records[2].String() != `{"id":2}` {
		t.Error(at, err, into.records)
	}
}
