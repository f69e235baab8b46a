package bulk

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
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
	// escape is the first line whose backslashes could all be escapes. Other rows disprove nothing, since a dump may have been edited.
	escape   int64
	likeNull sightings
	hasNulls bool
	// quote is the first line of a dump with a cell that begins with one.
	quote int64
	// enclosed has that line for each column, and bare says that the column also has a value without quotes.
	enclosed map[int]int64
	bare     map[int]bool
	// lastText is the first line whose last cell might end in a CR, and endsProven says that some row's CR is no part of a value.
	lastText   int64
	endsProven bool
}

// seeWritten takes a row that was read with escapes.
func (d *dumpSigns) seeWritten(r row) {
	if d.enclosed == nil {
		d.enclosed, d.bare = map[int]int64{}, map[int]bool{}
	}
	for i, cell := range r.written {
		isEnclosed, isNull := strings.HasPrefix(cell, `"`), slices.Contains(r.nulls, i)
		if isEnclosed {
			d.quote, d.enclosed[i] = cmp.Or(d.quote, r.line), cmp.Or(d.enclosed[i], r.line)
		} else if !isNull && cell != "" {
			d.bare[i] = true
		}
		if _, noNumber := strconv.ParseFloat(cell, 64); i == len(r.written)-1 {
			if d.endsProven = d.endsProven || isNull || isEnclosed && d.rows.quoted; noNumber != nil {
				d.lastText = cmp.Or(d.lastText, r.line)
			}
		}
	}
}

// sometimesEnclosed returns the first line with quotes in a column that also does without. A database encloses all of a column, or none.
func (d *dumpSigns) sometimesEnclosed() (first int64) {
	for column, line := range d.enclosed {
		if d.bare[column] && (first == 0 || line < first) {
			first = line
		}
	}
	return first
}

func (d *dumpSigns) see(r row) {
	if d.hasNulls = d.hasNulls || len(r.nulls) > 0; r.likeNull != "" {
		d.likeNull.add(r.likeNull, r.line)
	}
	d.seeWritten(r)
	if strings.TrimSpace(r.text) == endOfCopy {
		return
	}
	escaped := false
	for _, rest, _ := strings.Cut(r.text, `\`); rest != ""; _, rest, _ = strings.Cut(rest[1:], `\`) {
		if _, known := unescape(rest[0], byte(d.rows.parser.Comma)); known {
			escaped = true
		} else if rest[0] != 'N' {
			return
		}
	}
	if escaped {
		d.escape = cmp.Or(d.escape, r.line)
	}
}

// settle refuses an input that has two readings.
func (d *dumpSigns) settle(options CSVOptions) error {
	switch null := d.likeNull; {
	case options.Escapes == nil && d.escape != 0:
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
	case options.Quotes == nil && d.sometimesEnclosed() != 0:
		return fmt.Errorf(twoReadingsOfQuotes, d.sometimesEnclosed())
	case d.rows.lineEnd == "\r\n" && len(options.Columns) > 0 && d.lastText != 0 && !d.endsProven: // No name ends in a CR.
		const text = "every row ends in CR LF, and the CR on line %d may be part of the last value or not; if it is not, save the file with LF, and if it is, write each as \\r"
		return fmt.Errorf(text, d.lastText)
	}
	return nil
}
