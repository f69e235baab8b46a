package bulk

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Spreadsheets put quotes round a cell, but databases write tabs between cells and take a quote for an ordinary character.
// Read in the wrong way, a cell loses its own quotes, or swallows all the rows up to the next one. So an input that can be
// read in both ways is refused until the user says which is meant.

const ordinaryQuotesAdvice = "if quotes are ordinary characters there, as in a database's dump, add --quotes=false"

const twoReadingsOfQuotes = "the quotes on line %d can be read in two ways: add --quotes if they enclose a cell; " + ordinaryQuotesAdvice

// An address of two or three lines may have a row's number of commas in each by chance. More lines seldom do.
const suspiciousLines = 4

// quoting gathers what the rows of an input show of that.
type quoting struct {
	separator rune
	columns   []*column
	// proven says that some row makes sense only as a quoted one.
	proven bool
	// These are the first rows that also make sense without quoting: of one line, and of several.
	oneLine, manyLines int64
	// swallowing is the first row with a cell that looks so much like other rows that no proof excuses it.
	swallowing int64
}

func newQuoting(separator rune, header row, columns []*column) quoting {
	q := quoting{separator: separator, columns: columns, proven: strings.Contains(header.text, `"`)}
	q.see(header)
	return q
}

func (q *quoting) see(r row) {
	if !strings.Contains(r.text, `"`) {
		return
	}
	lines, fitting := 0, 0
	for line := range strings.Lines(r.text) {
		if filled(line) {
			lines++
		}
		if misfit(strings.Split(line, string(q.separator)), q.columns) == nil {
			fitting++
		}
	}
	tabs := q.separator == '\t'
	hasRows := func(cell string) bool { return strings.Contains(cell, "\n") && strings.Contains(cell, "\t") }
	likeRows := fitting >= suspiciousLines && 4*fitting >= 3*lines
	switch {
	case tabs && slices.ContainsFunc(r.cells, hasRows), likeRows && len(q.columns) > 1:
		q.swallowing = cmp.Or(q.swallowing, r.line)
	case 2*fitting <= lines:
		q.proven = q.proven || misfit(r.cells, q.columns) == nil
	case lines > 1:
		q.manyLines = cmp.Or(q.manyLines, r.line)
	case slices.ContainsFunc(r.cells, func(cell string) bool { return strings.Contains(cell, `"`) }): // It was doubled.
		q.proven = true
	default:
		q.oneLine = cmp.Or(q.oneLine, r.line)
	}
}

// settle refuses an input that has two readings. Between commas, quotes round a cell are too usual to be doubted.
// Text seldom has tabs, so lines that each have the right number of those are doubted whatever the other rows show.
func (q *quoting) settle() error {
	switch tabs := q.separator == '\t'; {
	case q.swallowing != 0:
		return fmt.Errorf(twoReadingsOfQuotes, q.swallowing)
	case q.manyLines != 0 && (tabs || !q.proven):
		return fmt.Errorf(twoReadingsOfQuotes, q.manyLines)
	case q.oneLine != 0 && tabs && !q.proven:
		return fmt.Errorf(twoReadingsOfQuotes, q.oneLine)
	}
	return nil
}
