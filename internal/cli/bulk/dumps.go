package bulk

import (
	"cmp"
	"fmt"
	"strings"
)

// In a database's dump, \N or NULL is no value and \n is a line end. In a spreadsheet they are text. So an input
// that has them is refused until the user says which is meant.

const escapedNull, spelledNull = `\N`, "NULL"

// takeNulls empties the cells of the row just read that stand for no value, and notes those that may.
func (r *csvRows) takeNulls(next *row) {
	for i, cell := range next.cells {
		named := r.null != nil && cell == *r.null
		switch bare := (named || cell == escapedNull || cell == spelledNull) && r.isBare(next, i); {
		case bare && (named || cell == escapedNull && r.escaped):
			next.cells[i], next.nulls = "", append(next.nulls, i)
		case bare && r.null == nil:
			next.likeNull = cell
		}
	}
}

// isBare reports whether a cell of the row just read has neither quotes nor escapes.
func (r *csvRows) isBare(next *row, i int) bool {
	if r.escaped {
		return next.written[i] == next.cells[i]
	} else if !r.quoted {
		return true
	}
	line, column := r.parser.FieldPos(i)
	text := next.text
	for range int64(line) - next.line {
		_, text, _ = strings.Cut(text, "\n")
	}
	return column > len(text) || text[column-1] != '"'
}

// dumpSigns gathers what the rows of an input show of being a dump.
type dumpSigns struct {
	rows *csvRows
	// escape is the first line with a backslash that a dump may have written, and ordinary says that there is one that none would.
	escape   int64
	ordinary bool
	likeNull sightings
	hasNulls bool
	// quote is the first line of a dump with a cell that begins with one.
	quote int64
}

func (d *dumpSigns) see(r row) {
	if d.hasNulls = d.hasNulls || len(r.nulls) > 0; r.likeNull != "" {
		d.likeNull.add(r.likeNull, r.line)
	}
	for _, cell := range r.written {
		if strings.HasPrefix(cell, `"`) {
			d.quote = cmp.Or(d.quote, r.line)
		}
	}
	if d.ordinary || strings.TrimSpace(r.text) == endOfCopy {
		return
	}
	for _, rest, _ := strings.Cut(r.text, `\`); rest != ""; _, rest, _ = strings.Cut(rest[1:], `\`) {
		if _, known := unescape(rest[0], byte(d.rows.parser.Comma)); known {
			d.escape = cmp.Or(d.escape, r.line)
		} else if rest[0] != 'N' {
			d.ordinary = true
		}
	}
}

// settle refuses an input that has two readings.
func (d *dumpSigns) settle(options CSVOptions) error {
	switch null := d.likeNull; {
	case options.Escapes == nil && d.escape != 0 && !d.ordinary:
		return fmt.Errorf("line %d can be read in two ways: %s; if it is an ordinary character, add --escapes=false", d.escape, escapesAdvice)
	case null.count > 0 && !d.hasNulls:
		const text = "line %d has %s, which can be read in two ways: add --null '%[2]s' if it stands for no value, or --null '' if it is text"
		return fmt.Errorf(text, null.line, null.first)
	case options.Quotes == nil && d.quote != 0 && !d.rows.quoted:
		return fmt.Errorf(twoReadingsOfQuotes, d.quote)
	}
	return nil
}
