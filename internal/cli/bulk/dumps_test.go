package bulk

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/record"
)

// The files hold one table, as PostgreSQL 18.6 wrote it with COPY, and MySQL 9.6 with INTO OUTFILE and `mysql --batch`.
func TestRealDumpsAreRefusedUntilTheirFlagsAreGiven(t *testing.T) {
	want := []string{
		`{"id":1,"title":"Pen","credit":25,"blocked":true}`, `{"id":2,"title":"Blue\nand\r\nblack","blocked":false}`,
		`{"id":3,"title":"A4\\A5\\","credit":1.5}`, `{"id":4,"title":"Ruler 12\" long, \"wide\"","credit":0,"blocked":true}`,
		`{"id":5,"credit":-3,"blocked":false}`,
	}
	for i, title := range []string{``, `\\N`, `NULL`, `a\tb é\b`} {
		want = append(want, fmt.Sprintf(`{"id":%d,"title":"%s","credit":7,"blocked":false}`, 6+i, title))
	}
	columns := []string{"id", "title", "credit", "blocked"}
	for name, options := range map[string]CSVOptions{
		"postgres.tsv":    {Escapes: new(true)},
		"postgres.csv":    {Null: new("")},
		"mysql.tsv":       {Escapes: new(true), Columns: columns},
		"mysql.csv":       {Escapes: new(true), Columns: columns},
		"mysql-bare.csv":  {Escapes: new(true), Columns: columns, Quotes: new(false)},
		"mysql-batch.tsv": {Escapes: new(true), Null: new("NULL")}, // It lacks the title NULL, which that form cannot write.
	} {
		text, err := os.ReadFile("testdata/dumps/" + name)
		if err != nil {
			t.Fatal(err)
		}
		options.Kinds = map[string]string{"blocked": "bool"}
		if strings.HasPrefix(name, "postgres") {
			options.Kinds["data"] = "bytes"
		}
		if _, err := recordsOf(string(text), CSVOptions{Kinds: options.Kinds, Columns: options.Columns}); !strings.Contains(fmt.Sprint(err), "add --") {
			t.Errorf("%s without flags: %v", name, err)
		}
		docs, err := recordsOf(string(text), options)
		if err != nil || len(docs) != len(want)-strings.Count(name, "batch") {
			t.Errorf("%s has %d records: %v", name, len(docs), err)
		}
		for _, doc := range docs {
			key, _ := doc.Get("id")
			id, _ := key.Int()
			wanted, _ := record.FromJSON([]byte(want[id-1]))
			if id == 1 && options.Kinds["data"] != "" {
				wanted = wanted.With("data", record.Bytes([]byte{0, 255}))
			}
			if doc.String() != wanted.String() {
				t.Errorf("%s has %v for %v", name, doc, wanted)
			}
		}
	}
}

func TestWhatADumpMayHaveWrittenIsNotGuessedAt(t *testing.T) {
	escapes, unnamed := CSVOptions{Escapes: new(true)}, CSVOptions{Escapes: new(true), Columns: []string{"id", "a"}}
	for _, c := range []struct {
		text    string
		options CSVOptions
		want    string
	}{
		{"id,a\n1,\\N\n", CSVOptions{}, `--null '\N'`},
		{"id,a\n1,\\N\n2,5\n", CSVOptions{Null: new(`\N`)}, `{"id":1} {"id":2,"a":5}`},
		{"id,a\n1,NULL\n", CSVOptions{}, `--null 'NULL'`},
		{"id,a,b\n\n1,\"x\ny\",\"NULL\"\n", CSVOptions{}, `"b":"NULL"`},
		{"id,a\n1,C:\\new\n", CSVOptions{}, "--escapes=false"},
		{"id,a\n1,C:\\new\n", CSVOptions{Escapes: new(false)}, `"C:\\new"`},
		{"id,a\n1,C:\\new\n2,C:\\Users\n", CSVOptions{}, "line 2 can be read in two ways"},
		{"id,a\n2,C:\\Users\\new\n", CSVOptions{}, `"C:\\Users\\new"`},
		{"1\tx\r\n2\ty\r\n", unnamed, "may be part of the last value"},
		{"1\tx\r\n2\t\\N\r\n", unnamed, `{"id":1,"a":"x"} {"id":2}`},
		{"1\t5\r\n", unnamed, `{"id":1,"a":5}`},
		{"1,\"x\"\n2,y\n", unnamed, "add --quotes"},
		{"1,\"x\"\r\n2,\"y\"\r\n", unnamed, `{"id":1,"a":"x"} {"id":2,"a":"y"}`},
		{"id,a\n1,x\\ny\n2,A4\\\\A5\n3,caf\\303\\251\n", CSVOptions{}, "line 2 can be read in two ways"},
		{"id\ta\n1\tNULL\n2\t\n", escapes, `--null '\N' if it is text`},
		{"id\ta\n1\tNULL\n2\t\n", CSVOptions{Escapes: new(true), Null: new(`\N`)}, `{"id":1,"a":"NULL"} {"id":2,"a":""}`},
		{"id\nSmith,\n", escapes, `{"id":"Smith,"}`},
		{"id\n\"x\"\n", escapes, "add --quotes"},
		{"id\ta\r\n1\tx\r\n2\ty\n", escapes, "line 3 ends in LF"},
		{"id,a\n2,C:\\Users\n", escapes, `line 2: no escape begins with "U"`},
		{"id,a\n1,\"5\\\" disk\"\n", CSVOptions{}, "add --escapes"},
		{"id\ta\n1\t\"x\"\n", escapes, "add --quotes"},
		{"id\ta\n1\tx\\\n", escapes, "ends within the row of line 2"},
		{"id\ta\r\n1\t\\N\r\n\\.\r\n\r\n", escapes, `[{"id":1}]`},
		{"id,a\n1,t\n2,f\n", CSVOptions{}, `--type "a=bool"`},
		{"id,a\n1,f\n", CSVOptions{Held: holding(Held{"a": {record.KindBool}})}, `"a":false`},
		{"id,a\n1,m\n2,f\n", CSVOptions{}, `"a":"f"`},
		{"id,a\n1,\\x00\n", CSVOptions{}, `--type "a=bytes"`},
		{"1,x\n", CSVOptions{}, "--columns"},
	} {
		if got := fmt.Sprint(recordsOf(c.text, c.options)); !strings.Contains(got, c.want) {
			t.Errorf("%q gives %s, without %s", c.text, got, c.want)
		}
	}
}

func TestRandomDumpsAreReadRightlyOrRefused(t *testing.T) {
	rng, pieces := rand.New(rand.NewPCG(1, 1)), []string{`\`, `\N`, "n", `"`, ",", "\t", "\n", "\r", " ", "é"}
	for _, d := range []struct {
		separator, quote string
		escape           *strings.Replacer
	}{
		{"\t", "", strings.NewReplacer(`\`, `\\`, "\t", `\t`, "\n", `\n`, "\r", `\r`)},
		{"\t", "", strings.NewReplacer(`\`, `\\`, "\t", "\\\t", "\n", "\\\n")},
		{",", `"`, strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", "\\\n")},
	} {
		for range 1000 {
			title := "x"
			for range rng.IntN(5) {
				title = pieces[rng.IntN(len(pieces))] + title + pieces[rng.IntN(len(pieces))]
			}
			text := "a" + d.separator + "id\n" + d.quote + d.escape.Replace(title) + d.quote + d.separator + "1\n"
			want := fmt.Sprint([]record.Doc{record.Doc{}.With("a", record.Text(title)).With("id", record.Int(1))})
			if docs, err := recordsOf(text, CSVOptions{Kinds: map[string]string{"a": "text"}, Escapes: new(true), Quotes: new(d.quote != "")}); fmt.Sprint(docs) != want {
				t.Fatalf("%q gives %v: %v", text, docs, err)
			}
			if docs, err := recordsOf(text, CSVOptions{Quotes: new(d.quote != "")}); err == nil && fmt.Sprint(docs) != want {
				t.Fatalf("without --escapes, %q gives %v", text, docs)
			}
		}
	}
}
