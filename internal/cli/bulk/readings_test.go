package bulk

import (
	"encoding/csv"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

func holding(held Held) func([]string) (Held, error) {
	return func([]string) (Held, error) { return held, nil }
}

// recordsOf reads CSV for a table that declares "price" a number.
func recordsOf(text string, options CSVOptions) (docs []record.Doc, _ error) {
	if options.Held == nil {
		options.Held = holding(nil)
	}
	table := &api.Table{Key: []string{"id"}, Types: []*api.FieldType{{Field: "price", Kind: api.FieldType_NUMBER}}}
	items, err := OpenCSV(func() (io.Reader, error) { return strings.NewReader(text), nil }, table, options, Position{})
	if err != nil {
		return nil, err
	}
	for it, err := items.next(); err == nil; it, err = items.next() {
		if it.doc != nil {
			docs = append(docs, it.doc)
		}
	}
	return docs, nil
}

func TestCSVWithTwoReadingsIsRefusedUntilOneIsNamed(t *testing.T) {
	numbers, texts := CSVOptions{Held: holding(Held{"a": {record.KindNumber}})}, CSVOptions{Held: holding(Held{"a": {record.KindText}})}
	for _, c := range []struct {
		text    string
		options CSVOptions
		want    string
	}{
		{"id;price\n1;950\n2;1.200\n", CSVOptions{}, `line 3 has "1.200"; add --type "price=number"`},
		{"id,price\n1,\"1,250\"\n", CSVOptions{}, `line 2 has "1,250"`},
		{"id;price\n1;1.200\n", CSVOptions{Kinds: map[string]string{"price": "decimal-comma"}}, `"price":1200}`},
		{"id,price\n1,1.200\n2,1.5E+3\n3,007\n", CSVOptions{}, `"price":1.200} {"id":2,"price":1.5E+3} {"id":3,"price":7}`},
		{"id\ta\n1\t\"x\n2\ty\n3\t12\"\n", CSVOptions{}, "line 2 can be read in two ways"},
		{"id,a\n1,\"x\n2,y\n3,12\"\n", CSVOptions{}, "line 2 can be read in two ways"},
		{"id\ta\n1\t\"x\t\n2\ty\t\n3\t12\"\t\n", CSVOptions{}, "line 2 can be read in two ways"},
		{"id\ta\tb\n1\tx\t\"y\n2\tx\n3\tx\n4\tx\t12\"\n", CSVOptions{}, "line 2 can be read in two ways"},
		{"id,a\n0,\"p,q\"\n1,\"x\n2,y\n3,z\n4,12\"\n", CSVOptions{}, "line 3 can be read in two ways"},
		{"id,a\n0,\"p,q\"\n1,\"Ann Lee\nHigh St, Leeds\"\n", CSVOptions{}, `"a":"Ann Lee\nHigh St, Leeds"`},
		{"id;a;;\n1;\"x\n2;y\n3;12\"\n", CSVOptions{}, "line 2 can be read in two ways"},
		{"id,\"Name, first\"\n  x,  y\n", CSVOptions{}, `{"id":"  x","Name, first":"  y"}`},
		{"id, \"Name, first\"\nx, \"y\"\n", CSVOptions{}, `{"id":"x","Name, first":"y"}`},
		{"id,a\n0,\"p,q\"\n1,\"x\n2,y\nodd\n3,z\n4,12\"\n", CSVOptions{}, "line 3 can be read in two ways"},
		{"id,a\n1,\"x\n" + strings.Repeat("Well, this\nis\nprose.\n", 70) + "\"\n", CSVOptions{}, `{"id":1,"a":"x\nWell, this`},
		{"id\t\"a\tb\n1\tx\ty\n2\t12\"\tz\n", CSVOptions{}, "line 1 can be read in two ways"},
		{"id\ta\tb\n1\t\"x\"\n2\t\"Heroes\"\ty\n", CSVOptions{}, "line 3 can be read in two ways"},
		{"id,a\r1,\"x\"\r2,y\r", CSVOptions{}, "end in CR alone"},
		{"id,a\r\r\n1,x\r\r\n", CSVOptions{}, "ends in CR CR LF"},
		{"\"id\",\"a\"\r\r\n", CSVOptions{}, "ends in CR CR LF"},
		{"id, a\n1, \u00a0x\n", CSVOptions{}, "a cell on line 2 begins with a tab or an unusual space"},
		{"id, a\n1, \"\tx\"\n", CSVOptions{}, `"a":"\tx"`},
		{"id;Name, first\n1;x\n", CSVOptions{}, `{"id":1,"Name, first":"x"}`},
		{"id,a,b,c\n1,x,5, \n2, , , \n", CSVOptions{}, `{"id":1,"a":"x","b":5} {"id":2,"a":" "}`},
		{"id,a,\n1, , \n", CSVOptions{Kinds: map[string]string{"a": "text"}}, `{"id":1,"a":" "}`},
		{"id\ta\n1\t\"Emma\"\n", CSVOptions{}, "line 2 can be read in two ways"},
		{"id\ta\n1\t\"Emma\"\n", CSVOptions{Quotes: new(true)}, `"a":"Emma"`},
		{"id\ta\n1\t5\" disk\n", CSVOptions{}, "add --quotes=false"},
		{"id\ta\r\n1\t\"5\" disk\r\n2\tb", CSVOptions{Quotes: new(false)}, `"a":"\"5\" disk"} {"id":2,"a":"b"}`},
		{"\"id\"\t\"a\"\n1\t\"Emma\"\n", CSVOptions{}, `"a":"Emma"`},
		{"id,a\n1,\"1 High St\r\nLeeds\n\r\r\nUK\"\r\n", CSVOptions{}, `"a":"1 High St\r\nLeeds\n\r\r\nUK"`},
		{"id,a\nx,TRUE\n\ufeffid,a\ny,TRUE\n", CSVOptions{}, "line 3 names the fields again"},
		{"id,a\nx,TRUE\na , id\nTRUE,y\n", CSVOptions{}, "line 3 names the fields again"},
		{"id,a\n1,5550101\n2,0555103\n", numbers, `line 3 has "0555103", but a record of the table has a number there; add --type`},
		{"id,a\n1,5550101\n", numbers, `"a":5550101`},
		{"id,a\n1,\n", numbers, `{"id":1}`},
		{"id,a\n1,5550101\n", texts, `"a":"5550101"`},
	} {
		if docs, err := recordsOf(c.text, c.options); !strings.Contains(fmt.Sprint(docs, err), c.want) {
			t.Errorf("%q gives %v and %v, not %s", c.text, docs, err, c.want)
		}
	}
}

// A spreadsheet quotes cells, and a database writes them as they are. Either way the import has each cell or refuses.
func TestNoCellOfCSVChangesSilently(t *testing.T) {
	unaided := 0
	for seed := range uint64(3000) {
		r := rand.New(rand.NewPCG(seed, 0))
		quoted, separator, parts := r.IntN(2) == 0, '\t', []string{"x", "y z", ",", "é", `x"x`}
		if quoted {
			separator, parts = []rune(",;\t")[r.IntN(3)], append(parts, "\n", "\r\n", ";", "\t", `"`)
		}
		var text strings.Builder
		out := csv.NewWriter(&text)
		out.Comma = separator
		rows := [][]string{{"id", "a", "b"}}
		for id := range 1 + r.IntN(5) {
			row := []string{fmt.Sprint(id)}
			for range 2 {
				cell := []string{"", "", "", `"`}[r.IntN(4)] + "v"
				for range r.IntN(3) {
					cell += parts[r.IntN(len(parts))]
				}
				row = append(row, cell+[]string{"", "", "", `"`}[r.IntN(4)])
			}
			rows = append(rows, row)
		}
		spare := [2]int{r.IntN(2) * r.IntN(3), r.IntN(2) * r.IntN(3)} // Separators at the end of the first row, and of the others.
		for i, row := range rows {
			if row = slices.Concat(row, make([]string, spare[min(i, 1)])); quoted {
				out.Write(row)
				out.Flush()
			} else {
				text.WriteString(strings.Join(row, "\t") + "\n")
			}
		}
		docs, err := recordsOf(text.String(), CSVOptions{})
		if err == nil {
			unaided++
		} else if docs, err = recordsOf(text.String(), CSVOptions{Quotes: &quoted}); err != nil {
			t.Fatalf("seed %d: %q: %v", seed, text.String(), err)
		}
		for i, row := range rows[1:] {
			want := record.Doc{}.With("id", record.Number(row[0])).With("a", record.Text(row[1])).With("b", record.Text(row[2]))
			if len(docs) != len(rows)-1 || docs[i].String() != want.String() {
				t.Fatalf("seed %d: %q gives %v", seed, text.String(), docs)
			}
		}
	}
	if unaided < 1400 {
		t.Errorf("only %d inputs were read without a flag", unaided)
	}
}

func TestMongoDBsBareNumbersKeepEveryDigit(t *testing.T) {
	const numbers = `{"id":18446744073709551001,"a":[12345678901234567.89,{"b":0.123456789012345678901}],"c":9007199254740993,"d":1.5}`
	if got := read(Mongo, numbers, nil, Position{}); len(got) != 1 || got[0] != "1 "+numbers {
		t.Errorf("it gives %q", got)
	}
	if got := read(Mongo, `{"id":`+strings.Repeat("1", 37)+`}`, nil, Position{}); len(got) != 1 || !strings.Contains(got[0], "invalid") {
		t.Errorf("a number that MongoDB cannot hold gives %q", got)
	}
}
