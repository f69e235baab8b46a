package bulk

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// CSVOptions are what is known of an input besides its text.
type CSVOptions struct {
	// Kinds are those that the user has named, by column.
	Kinds map[string]string
	// Quotes says whether a quote encloses a cell, unless it is nil.
	Quotes *bool
	// Escapes says whether a backslash begins an escape, unless it is nil.
	Escapes *bool
	// Null is the cell that stands for no value if it has no quotes, unless it is nil.
	Null *string
	// Columns names the fields of an input whose first row does not.
	Columns []string
	// Held returns what the table's records have in some fields.
	Held func(fields []string) (Held, error)
}

// OpenCSV reads a whole input from a position on. Its first row names the fields. A field's kind is named, or is in the
// table's definition or its records, or else shows in all of its column. So the input is read twice, and each call of open begins it again.
// Whatever is wrong with the input as a whole is found in the first pass, before anything is written.
func OpenCSV(open func() (io.Reader, error), table *api.Table, options CSVOptions, at Position) (Source, error) {
	rows, header, err := openRows(open, table, options)
	if err != nil {
		return nil, err
	}
	columns, err := columnsOf(rows.header, table, options)
	if err != nil {
		return nil, err
	}
	quotes := newQuoting(rows.parser.Comma, header, columns)
	dump := dumpSigns{rows: rows}
	if err := survey(rows, columns, len(options.Kinds) > 0, quotes.see, dump.see); err != nil {
		return nil, err
	}
	if err := dump.settle(options); err != nil {
		return nil, err
	}
	if err := quotes.settle(); err != nil && options.Quotes == nil && !rows.escaped {
		return nil, err
	}
	for _, c := range columns {
		err = errors.Join(err, c.settle(rows.parser.Comma))
	}
	if err != nil {
		return nil, err
	}
	if rows, _, err = openRows(open, table, options); err != nil {
		return nil, err
	}
	items := &csvItems{rows: rows, columns: columns, held: options.Held}
	return items, skipItems(items, at)
}

func columnsOf(header []string, table *api.Table, options CSVOptions) ([]*column, error) {
	kindOf, named := map[string]string{}, options.Kinds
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
	held, err := options.Held(slices.DeleteFunc(slices.Clone(header), func(name string) bool { return kindOf[name] != "" }))
	if err != nil {
		return nil, fmt.Errorf("cannot tell what kinds of value the table has: %w", err)
	}
	var columns []*column
	for _, name := range header {
		c := &column{name: name, kind: kindOf[name], held: held[name]}
		c.guessed = c.kind == "" && slices.ContainsFunc(table.Indexes, func(x *api.Index) bool {
			return x.Definition.GetUnique() && slices.Contains(x.Definition.Partition, name)
		})
		if c.declaredNumber = c.kind == "number" && named[name] == ""; c.declaredNumber {
			c.kind = "" // A declaration says nothing of how numbers are written.
		}
		if slices.Contains(table.Key, name) {
			c.spellings = &spellings{decimals: map[int]bool{}}
		}
		columns = append(columns, c)
	}
	return columns, nil
}

// survey shows every row to the columns, and to some others.
func survey(rows *csvRows, columns []*column, kindsNamed bool, others ...func(row)) error {
	for {
		r, err := rows.next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch again := namesFields(r.cells, rows.header); {
		case again && len(columns) > 1:
			return fmt.Errorf("line %d names the fields again: remove it", r.line)
		case again && !kindsNamed && strings.Contains(r.text, columns[0].name):
			return fmt.Errorf("line %d names the fields again: remove it, or add --type %q if it is a value", r.line, columns[0].name+"=text")
		}
		for _, see := range others {
			see(r)
		}
		if misfit(r.cells, columns) == nil {
			for i, c := range columns[:min(len(columns), len(r.cells))] {
				c.see(r.cells[i], r.line)
			}
		}
	}
}

// namesFields reports whether a row is the first of another file, which may have its columns in another order.
func namesFields(cells, header []string) bool {
	return !slices.ContainsFunc(header, func(name string) bool {
		return name != "" && !slices.ContainsFunc(cells, func(cell string) bool {
			return strings.EqualFold(strings.TrimSpace(strings.TrimPrefix(cell, byteOrderMark)), name)
		})
	})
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
	held    func(fields []string) (Held, error)
	// The items so far stand for this much of the input.
	given item
	// The next row has been read ahead, unless its cells are nil.
	row
}

func (*csvItems) Unit() string { return "line" }

func (c *csvItems) next() (it item, err error) {
	if c.cells == nil {
		if c.row, err = c.rows.next(); err != nil {
			return item{}, err
		}
	}
	if it.lines = c.line - 1 - c.given.lines; it.lines == 0 {
		it = item{lines: 1, bytes: int64(len(c.text))}
		if it.doc, it.refusal = c.record(); it.refusal == nil {
			c.confirmGuesses(&it)
		}
		c.cells = nil
	}
	c.given.extend(it)
	return it, nil
}

// confirmGuesses looks at the table again after the first value of a unique field that no record had. Imports that run
// side by side all find none at first. Each writes before it looks, so of two that differ, at least one sees that and stops.
// That value may be skipped or refused, so a batch also ends after the second, the fourth and so on.
func (c *csvItems) confirmGuesses(it *item) {
	var first []column
	var names []string
	for i, cell := range c.cells {
		if !filled(cell) || !c.columns[i].guessed || len(c.columns[i].held) > 0 {
			continue
		}
		column := c.columns[i]
		if column.given++; column.given == 1 {
			first, names = append(first, *column), append(names, column.name)
		}
		it.endsBatch = it.endsBatch || bits.OnesCount(column.given) == 1
	}
	if first == nil {
		return
	}
	it.confirm = func() (bool, error) {
		held, err := c.held(names)
		for _, column := range first {
			column.held = held[column.name]
			err = errors.Join(err, column.checkHeld())
		}
		return len(held) == len(names), err
	}
}

// isEmptyText reports whether an empty cell is a value. That takes an input which tells it from an absent one.
func (c *csvItems) isEmptyText(i int) bool {
	_, null := slices.BinarySearch(c.nulls, i)
	return (c.rows.escaped || c.rows.null != nil) && !null && c.columns[i].kind == "text" && c.columns[i].name != ""
}

func (c *csvItems) record() (doc record.Doc, _ error) {
	if err := misfit(c.cells, c.columns); err != nil {
		return nil, err
	}
	for i, cell := range c.cells[:min(len(c.cells), len(c.columns))] {
		column := c.columns[i]
		if !column.holds(cell) && !c.isEmptyText(i) {
			continue
		}
		value := cellKinds[column.kind](cell)
		if value == nil {
			return nil, invalid("column %q is of the kind %s, and cannot hold %.40q", column.name, column.kind, cell)
		}
		doc = doc.With(column.name, value)
	}
	return checked(doc)
}
