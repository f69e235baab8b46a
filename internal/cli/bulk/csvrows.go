package bulk

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/ledgerline/ledgerline/api"
)

var errLoneCR = errors.New("the lines end in CR alone: save the file with LF or CRLF")

// csvRows reads the rows that are not empty.
type csvRows struct {
	input  bounded
	parser *csv.Reader
	// unparsed is what the parser has been given, beyond the rows that it has returned.
	unparsed bytes.Buffer
	// lines takes the parser's place if quotes are ordinary characters or there are escapes, and counted is how many it has given.
	lines   *bufio.Reader
	counted int64
	header  []string

	quoted, escaped bool
	// null is that of CSVOptions, and lineEnd that of an input with escapes.
	null    *string
	lineEnd string
}

// row is the cells of one or more lines.
type row struct {
	cells []string
	// text is as the input has it, and line is where it begins.
	text string
	line int64
	// written has the cells as an input with escapes has them.
	written []string
	// nulls lists the cells that were emptied since they stand for no value, and likeNull is one that may.
	nulls    []int
	likeNull string
}

func openRows(open func() (io.Reader, error), table *api.Table, options CSVOptions) (*csvRows, row, error) {
	input, err := open()
	if err != nil {
		return nil, row{}, err
	}
	text := asText(input)
	r := &csvRows{input: bounded{input: text}}
	r.parser = csv.NewReader(io.TeeReader(&r.input, &r.unparsed))
	r.chooseDialect(text, options)
	if len(options.Columns) > 0 {
		return r, row{}, r.setHeader(options.Columns, "--columns", table)
	}
	header, err := r.next()
	if err == nil && header.cells[0] == "sep=" { // Excel's way to name the separator.
		header, err = r.next()
	}
	if errors.Is(err, io.EOF) {
		err = errors.New("the input is empty: its first row must name the fields")
	} else if err == nil {
		err = r.setHeader(header.cells, fmt.Sprint("line ", header.line), table)
	}
	return r, header, err
}

func (r *csvRows) chooseDialect(text *bufio.Reader, options CSVOptions) {
	r.parser.FieldsPerRecord = -1
	r.null, r.escaped = options.Null, options.Escapes != nil && *options.Escapes
	r.parser.Comma, r.parser.TrimLeadingSpace = separatorOf(text, len(options.Columns), r.escaped)
	if r.quoted = !r.escaped || r.parser.Comma != '\t'; options.Quotes != nil {
		r.quoted = *options.Quotes
	}
	if r.escaped || !r.quoted {
		r.lines = bufio.NewReader(&r.input)
	}
}

func (r *csvRows) setHeader(names []string, where string, table *api.Table) error {
	for _, name := range names {
		if name = strings.TrimSpace(name); strings.Contains(strings.ReplaceAll(name, "\r\n", ""), "\r") {
			return errLoneCR
		} else if name != "" && slices.Contains(r.header, name) {
			return fmt.Errorf("%s names the field %q twice", where, name)
		}
		r.header = append(r.header, name)
	}
	for _, name := range table.Key {
		if !slices.Contains(r.header, name) {
			return fmt.Errorf("no column is the key's field %q: the first row must name the fields, and %s has %.40q; "+
				"for a file without such a row, list them in --columns",
				name, where, r.header[:min(len(r.header), 20)])
		}
	}
	return nil
}

// separatorOf returns the comma, semicolon or tab that the first line has most of, outside of quotes.
// It also reports whether a space follows each, which then belongs to no value.
// If the user has named some columns, that line has values, in which commas are usual and tabs are not.
// A dump of one column shows no separator, and was written with tabs.
func separatorOf(text *bufio.Reader, named int, escaped bool) (separator rune, spaced bool) {
	start, _ := text.Peek(text.Size()) // Whoever reads on meets the error again.
	first, _, _ := bytes.Cut(bytes.TrimLeft(start, " \r\n"), []byte("\n"))
	if named == 1 || named > 1 && bytes.ContainsRune(first, '\t') || escaped && !bytes.ContainsAny(first, ",;") {
		return '\t', false
	}
	counts, beforeSpace, quoted := map[rune]int{}, map[rune]int{}, false
	for i, b := range first {
		if quoted = quoted != (b == '"'); quoted {
			continue
		}
		if counts[rune(b)]++; bytes.HasPrefix(first[i+1:], []byte(" ")) {
			beforeSpace[rune(b)]++
		}
	}
	// Of two that are as frequent, the one before a space is more likely part of a name.
	separator = slices.MaxFunc([]rune(",;\t"), func(a, b rune) int { return cmp.Or(counts[a]-counts[b], beforeSpace[b]-beforeSpace[a]) })
	return separator, named == 0 && separator != '\t' && beforeSpace[separator] >= max(counts[separator], 1)
}

func (r *csvRows) next() (next row, err error) {
	for !slices.ContainsFunc(next.cells, filled) {
		switch r.input.renew(); {
		case r.escaped:
			next, err = r.readEscaped()
		case r.quoted:
			next, err = r.readQuoted()
		default:
			next, err = r.readUnquoted()
		}
		if err != nil {
			return row{}, err
		}
	}
	r.takeNulls(&next)
	if !utf8.ValidString(next.text) {
		return row{}, fmt.Errorf("line %d is no UTF-8 text: save the file as CSV UTF-8", next.line)
	}
	return next, nil
}

func (r *csvRows) readLine() (string, error) {
	text, err := r.lines.ReadString('\n')
	if r.counted++; errors.Is(err, errTooLong) {
		return "", fmt.Errorf("line %d: %w", r.counted, err)
	} else if err != nil && (text == "" || !errors.Is(err, io.EOF)) {
		return "", err
	}
	return text, nil
}

func (r *csvRows) readUnquoted() (row, error) {
	text, err := r.readLine()
	if err != nil {
		return row{}, err
	}
	cells := strings.Split(strings.TrimRight(text, "\r\n"), string(r.parser.Comma))
	for i := 0; i < len(cells) && r.parser.TrimLeadingSpace; i++ {
		cells[i] = strings.TrimLeft(cells[i], " ")
	}
	return row{cells: cells, text: text, line: r.counted}, nil
}

func (r *csvRows) readQuoted() (row, error) {
	from := r.parser.InputOffset()
	cells, err := r.parser.Read()
	text := strings.TrimLeft(string(r.unparsed.Next(int(r.parser.InputOffset()-from))), "\r\n")
	switch {
	case strings.HasSuffix(text, "\r\r\n"):
		return row{}, fmt.Errorf(`a row near byte %d ends in CR CR LF, as when Python writes CSV on Windows without newline="": save the file with LF or CRLF`, from)
	case err != nil && strings.Contains(text, "\r") && !strings.Contains(text, "\n"):
		return row{}, errors.Join(err, errLoneCR)
	case err != nil && strings.Contains(text, `\"`):
		return row{}, fmt.Errorf("%w; %s", err, escapesAdvice)
	case errors.Is(err, errTooLong):
		return row{}, fmt.Errorf("a row near byte %d may lack a closing quote: %w; %s", from, err, ordinaryQuotesAdvice)
	case errors.Is(err, csv.ErrQuote), errors.Is(err, csv.ErrBareQuote):
		return row{}, fmt.Errorf("%w; %s", err, ordinaryQuotesAdvice)
	case err != nil:
		return row{}, err
	}
	line, _ := r.parser.FieldPos(0)
	// The parser takes any white space for the space after a separator.
	if r.parser.TrimLeadingSpace && oddSpaces(strings.Join(cells, "")) != oddSpaces(text) && slices.ContainsFunc(cells, filled) {
		return row{}, fmt.Errorf("a cell on line %d begins with a tab or an unusual space: delete that, or put quotes round the cell", line)
	}
	restoreLineEnds(cells, text)
	return row{cells: cells, text: text, line: int64(line)}, nil
}

func oddSpaces(text string) (count int) {
	for _, c := range text {
		if unicode.IsSpace(c) && !strings.ContainsRune(" \r\n", c) {
			count++
		}
	}
	return count
}

// restoreLineEnds puts back the CR that the parser drops before each LF, also within a cell.
func restoreLineEnds(cells []string, text string) {
	for i, cell := range cells {
		if !strings.Contains(cell, "\n") {
			continue
		}
		lines := strings.Split(cell, "\n")
		for j := range lines[1:] {
			var original string
			if original, text, _ = strings.Cut(text, "\n"); strings.HasSuffix(original, "\r") {
				lines[j] += "\r"
			}
		}
		cells[i] = strings.Join(lines, "\n")
	}
}

func filled(cell string) bool { return strings.TrimSpace(cell) != "" }
