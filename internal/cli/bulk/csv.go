package bulk

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// OpenCSV reads a whole input from a position on. Its first row names the fields. A field's kind is in kinds, or in the
// table's definition, or else shows in all of its column. So the input is read twice, and each call of open begins it again.
// Whatever is wrong with the input as a whole is found in the first pass, before anything is written.
func OpenCSV(open func() (io.Reader, error), table *api.Table, kinds map[string]string, at Position) (Source, error) {
	rows, err := openRows(open, table)
	if err != nil {
		return nil, err
	}
	columns, err := columnsOf(rows.header, table, kinds)
	if err != nil {
		return nil, err
	}
	if err := survey(rows, columns); err != nil {
		return nil, err
	}
	if rows, err = openRows(open, table); err != nil {
		return nil, err
	}
	items := &csvItems{rows: rows, columns: columns}
	return items, skipItems(items, at)
}

// csvRows reads the rows that are not empty.
type csvRows struct {
	input  bounded
	parser *csv.Reader
	header []string
}

func openRows(open func() (io.Reader, error), table *api.Table) (*csvRows, error) {
	input, err := open()
	if err != nil {
		return nil, err
	}
	text := asText(input)
	r := &csvRows{input: bounded{input: text}}
	r.parser = csv.NewReader(&r.input)
	r.parser.Comma, r.parser.TrimLeadingSpace = separatorOf(text)
	r.parser.FieldsPerRecord = -1
	header, line, err := r.next()
	if err == nil && header[0] == "sep=" { // Excel's way to name the separator.
		header, line, err = r.next()
	}
	if errors.Is(err, io.EOF) {
		return nil, errors.New("the input is empty: its first row must name the fields")
	} else if err != nil {
		return nil, err
	}
	for _, name := range header {
		if name = strings.TrimSpace(name); strings.Contains(name, "\r") {
			return nil, errors.New("the lines end in CR alone: save the file with LF or CRLF")
		} else if name != "" && slices.Contains(r.header, name) {
			return nil, fmt.Errorf("line %d names the field %q twice", line, name)
		}
		r.header = append(r.header, name)
	}
	for _, name := range table.Key {
		if !slices.Contains(r.header, name) {
			return nil, fmt.Errorf("no column is the key's field %q: the first row must name the fields, and line %d has %.40q",
				name, line, r.header[:min(len(r.header), 20)])
		}
	}
	return r, nil
}

// separatorOf returns the comma, semicolon or tab that the first line has most of, outside of quotes.
// It also reports whether a space follows each, which then belongs to no value.
func separatorOf(text *bufio.Reader) (separator rune, spaced bool) {
	start, _ := text.Peek(text.Size()) // Whoever reads on meets the error again.
	first, _, _ := bytes.Cut(bytes.TrimLeft(start, " \r\n"), []byte("\n"))
	counts, quoted := map[rune]int{}, false
	for _, b := range first {
		if quoted = quoted != (b == '"'); !quoted {
			counts[rune(b)]++
		}
	}
	separator = slices.MaxFunc([]rune(",;\t"), func(a, b rune) int { return counts[a] - counts[b] })
	return separator, separator != '\t' && bytes.Count(first, []byte{byte(separator), ' '}) >= max(counts[separator], 1)
}

// next returns a row and the line on which it begins.
func (r *csvRows) next() (cells []string, line int64, err error) {
	for !slices.ContainsFunc(cells, filled) {
		r.input.renew()
		if cells, err = r.parser.Read(); errors.Is(err, errTooLong) {
			return nil, 0, fmt.Errorf("a row near byte %d may lack a closing quote: %w", r.parser.InputOffset(), err)
		} else if err != nil {
			return nil, 0, err
		}
	}
	begins, _ := r.parser.FieldPos(0)
	if slices.ContainsFunc(cells, func(cell string) bool { return !utf8.ValidString(cell) }) {
		return nil, 0, fmt.Errorf("line %d is no UTF-8 text: save the file as CSV UTF-8", begins)
	}
	return cells, int64(begins), nil
}

func filled(cell string) bool { return strings.TrimSpace(cell) != "" }

func columnsOf(header []string, table *api.Table, named map[string]string) ([]*column, error) {
	kindOf := map[string]string{}
	declared := slices.Clone(table.Types)
	for _, index := range slices.Concat(table.Indexes, table.LocalIndexes) {
		declared = append(declared, index.Definition.GetTypes()...)
	}
	for _, t := range declared {
		kindOf[t.Field] = strings.ToLower(t.Kind.String())
	}
	for _, name := range slices.Sorted(maps.Keys(named)) {
		if kindOf[name] = named[name]; cellKinds[named[name]] == nil {
			return nil, fmt.Errorf("%q is no kind of column: name one of %s", named[name], strings.Join(slices.Sorted(maps.Keys(cellKinds)), ", "))
		} else if !slices.Contains(header, name) {
			return nil, fmt.Errorf("--type names %q, which is no column", name)
		}
	}
	var columns []*column
	for _, name := range header {
		c := &column{name: name, kind: kindOf[name]}
		if slices.Contains(table.Key, name) {
			c.spellings = &spellings{decimals: map[int]bool{}}
		}
		columns = append(columns, c)
	}
	return columns, nil
}

// survey gives every column a kind, or names those that could have several.
func survey(rows *csvRows, columns []*column) error {
	for {
		cells, line, err := rows.next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return err
		} else if slices.Equal(cells, rows.header) {
			return fmt.Errorf("line %d names the fields again: remove it", line)
		}
		if misfit(cells, columns) == nil {
			for i, c := range columns[:min(len(columns), len(cells))] {
				c.see(cells[i], line)
			}
		}
	}
	var doubts []error
	for _, c := range columns {
		doubts = append(doubts, c.settle(rows.parser.Comma))
	}
	return errors.Join(doubts...)
}

// misfit refuses a row whose cells do not line up with the names, since its values could land in the wrong fields.
func misfit(cells []string, columns []*column) error {
	for i := range max(len(cells), len(columns)) {
		switch named := i < len(columns) && columns[i].name != ""; {
		case named && i >= len(cells):
			return invalid("the row ends before the column %q", columns[i].name)
		case !named && i < len(cells) && filled(cells[i]):
			return invalid("column %d has the value %.40q, but no name in the first row", i+1, cells[i])
		}
	}
	return nil
}

// csvItems makes an item of each row's first line, and a blank one of all the lines between those.
type csvItems struct {
	rows    *csvRows
	columns []*column
	// The items so far stand for this much of the input.
	given item
	// The next row has been read ahead, unless cells is nil.
	cells []string
	line  int64
}

func (*csvItems) Unit() string { return "line" }

func (c *csvItems) next() (it item, err error) {
	if c.cells == nil {
		if c.cells, c.line, err = c.rows.next(); err != nil {
			return item{}, err
		}
	}
	if it.lines = c.line - 1 - c.given.lines; it.lines == 0 {
		it = item{lines: 1, bytes: c.rows.parser.InputOffset() - c.given.bytes}
		it.doc, it.refusal = c.record()
		c.cells = nil
	}
	c.given.extend(it)
	return it, nil
}

func (c *csvItems) record() (doc record.Doc, _ error) {
	if err := misfit(c.cells, c.columns); err != nil {
		return nil, err
	}
	for i, cell := range c.cells {
		if !filled(cell) {
			continue
		}
		column := c.columns[i]
		value := cellKinds[column.kind](cell)
		if value == nil {
			return nil, invalid("column %q is of the kind %s, and cannot hold %.40q", column.name, column.kind, cell)
		}
		doc = doc.With(column.name, value)
	}
	return checked(doc)
}
