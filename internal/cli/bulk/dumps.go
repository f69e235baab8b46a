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
	// dumped counts the rows whose backslashes could all be escapes, of which escape is the first line. ordinary counts those with
	// one that no dump would have. A few such rows prove nothing, since a dump may have been edited.
	escape           int64
	dumped, ordinary int
	likeNull         sightings
	hasNulls         bool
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
	if strings.TrimSpace(r.text) == endOfCopy {
		return
	}
	escaped := false
	for _, rest, _ := strings.Cut(r.text, `\`); rest != ""; _, rest, _ = strings.Cut(rest[1:], `\`) {
		if _, known := unescape(rest[0], byte(d.rows.parser.Comma)); known {
			escaped = true
		} else if rest[0] != 'N' {
			d.ordinary++
			return
		}
	}
	if escaped {
		d.escape, d.dumped = cmp.Or(d.escape, r.line), d.dumped+1
	}
}

// settle refuses an input that has two readings.
func (d *dumpSigns) settle(options CSVOptions) error {
	switch null := d.likeNull; {
	case options.Escapes == nil && d.dumped > d.ordinary:
		return fmt.Errorf("line %d can be read in two ways: %s; if it is an ordinary character, add --escapes=false", d.escape, escapesAdvice)
	case null.count > 0 && !d.hasNulls:
		const text = "line %d has %s, which can be read in two ways: add --null '%[2]s' if it stands for no value, or --null '%[3]s' if it is text"
		other := ""
		if d.rows.escaped { // An empty cell is empty text there, and must stay so.
			other = escapedNull
		}
		return fmt.Errorf(text, null.line, null.first, other)
	case options.Quotes == nil && d.quote != 0 && !d.rows.quoted:
		return fmt.Errorf(twoReadingsOfQuotes, d.quote)
	}
	return nil
}
