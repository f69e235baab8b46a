package cli

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"github.com/go-json-experiment/json"

	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/record"
)

// maxCellRunes cuts a value in a table of many rows. JSON is never cut.
const maxCellRunes = 40

// printer writes a command's result, for people or as JSON.
type printer struct {
	out  io.Writer
	json bool
}

// show prints the value if JSON was asked for, and otherwise calls forPeople.
func (p printer) show(value any, forPeople func()) error {
	if !p.json {
		forPeople()
		return nil
	}
	text, err := json.Marshal(value)
	if err == nil {
		_, err = fmt.Fprintf(p.out, "%s\n", text)
	}
	return err
}

func (p printer) say(format string, args ...any) { fmt.Fprintf(p.out, format+"\n", args...) }

// grid prints rows of cells in aligned columns. A cell may be any text that a caller has stored.
func (p printer) grid(rows [][]any) {
	w := tabwriter.NewWriter(p.out, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = plain(fmt.Sprint(cell))
		}
		fmt.Fprintln(w, strings.Join(cells, "\t"))
	}
	w.Flush()
}

// record prints one field on each line.
func (p printer) record(doc record.Doc) {
	var rows [][]any
	for name, value := range doc.All() {
		rows = append(rows, []any{plain(string(name)), cell(value)})
	}
	p.grid(rows)
}

// records prints one record on each line, with a column for every field that any has.
func (p printer) records(records []client.Row) {
	var names []string
	for _, r := range records {
		for name := range r.Record.All() {
			if !slices.Contains(names, string(name)) {
				names = append(names, string(name))
			}
		}
	}
	rows := make([][]any, 1+len(records))
	for _, name := range names {
		rows[0] = append(rows[0], plain(name))
		for i, r := range records {
			text := []rune("")
			if value, ok := r.Record.Get(name); ok {
				text = []rune(cell(value))
			}
			if len(text) > maxCellRunes {
				text = append(text[:maxCellRunes-1], '…')
			}
			rows[1+i] = append(rows[1+i], string(text))
		}
	}
	if len(records) > 0 {
		p.grid(rows)
	}
}

// cell spells a value as parseValue reads it: text is bare unless it could be
// taken for something else.
func cell(value record.Value) string {
	if text, ok := value.Text(); ok && text != "" && parseValue(text).String() == value.String() {
		return plain(text)
	}
	return plain(value.String())
}

// plain keeps stored text from steering the terminal.
func plain(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return strconv.Quote(text)
	}
	return text
}

// plainLines is for a message, which may quote a record and have several lines. It escapes only what could drive the terminal.
func plainLines(message string) string {
	var escaped strings.Builder
	for _, r := range message {
		if r == '\n' || r == '\t' || unicode.IsGraphic(r) {
			escaped.WriteRune(r)
		} else {
			escaped.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return escaped.String()
}

// list joins names, or gives a dash for none.
func list(names []string) string {
	if len(names) == 0 {
		return "-"
	}
	return plain(strings.Join(names, ", "))
}

func lag(ms *uint32) string {
	if ms == nil {
		return "unknown"
	}
	return fmt.Sprintf("%d ms", *ms)
}
