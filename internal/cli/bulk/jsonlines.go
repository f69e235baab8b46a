package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/record"
)

// maxLineBytes leaves room for the largest record with every byte escaped.
const maxLineBytes = 8 * record.MaxBytes

const (
	jsonSpace     = " \t\r\n"
	byteOrderMark = "\ufeff"
)

// jsonLines reads JSON values that each begin on a line of their own. One may be indented over several lines.
//
// It stops for good where the input is malformed. A line after that can be a sound object and yet be part of a larger
// value, such as an item of an order. To put it would overwrite the record that happens to have its key.
type jsonLines struct {
	lines  *lineReader
	input  bounded
	parser *jsontext.Decoder
	decode decoder
	// unused is what the parser has been given, and no item stands for yet. It begins where the items so far end.
	unused []byte
	given  item
}

func newJSONLines(input io.Reader, decode decoder) *jsonLines {
	j := &jsonLines{decode: decode}
	j.lines = &lineReader{input: bufio.NewReader(input), tee: &j.unused}
	j.input.input = j.lines
	j.parser = newParser(&j.input)
	return j
}

// newParser leaves some faults to the decoder, so that they cost only their own record.
func newParser(input io.Reader) *jsontext.Decoder {
	return jsontext.NewDecoder(input, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
}

func (*jsonLines) Unit() string { return "line" }

func (j *jsonLines) next() (item, error) {
	if j.input.renew(); j.blankLine() == 0 {
		j.parser.PeekKind()
	}
	if size := j.blankLine(); size > 0 {
		return j.take(size), nil
	}
	value, err := j.parser.ReadValue()
	if err != nil {
		return item{}, j.explain(err)
	}
	text, end := bytes.Clone(value), int(j.parser.InputOffset()-j.given.bytes)

	// A comma or a bracket follows every nested value, also in a file that has lost its beginning.
	j.input.renew()
	following := j.parser.PeekKind()
	space := leadingSpace(j.unused[end:])
	rest, lineEnd := j.unused[end+len(space):], bytes.IndexByte(space, '\n')
	switch {
	case len(rest) > 0 && bytes.ContainsAny(rest[:1], ",]}"):
		return item{}, j.malformed(errors.New("a comma or bracket after it makes it look like a part of a larger value"))
	case len(rest) > 0 && lineEnd < 0:
		return item{}, j.malformed(errors.New("the line goes on after the value's end"))
	case lineEnd < 0 && following == 0:
		lineEnd = len(space) - 1
	}
	it := j.take(end + lineEnd + 1)
	it.parse = func() (record.Doc, error) {
		if text[0] == '[' {
			return nil, invalid("this is a JSON array; if it is the whole input, add --format json")
		}
		return j.decode(text)
	}
	return it, nil
}

// blankLine returns the size of the next line if it has been read and is blank, or else 0.
func (j *jsonLines) blankLine() int {
	if line, _, whole := bytes.Cut(j.unused, []byte{'\n'}); whole && len(leadingSpace(line)) == len(line) {
		return len(line) + 1
	}
	return 0
}

func leadingSpace(text []byte) []byte { return text[:len(text)-len(bytes.TrimLeft(text, jsonSpace))] }

// take returns an item for some bytes, which end a line or the input.
func (j *jsonLines) take(size int) item {
	it := item{lines: int64(bytes.Count(j.unused[:size-1], []byte{'\n'})) + 1, bytes: int64(size)}
	j.unused = j.unused[size:]
	j.given.extend(it)
	return it
}

func (j *jsonLines) explain(err error) error {
	if syntax, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return j.malformed(syntax.Err)
	} else if errors.Is(err, errTooLong) {
		return fmt.Errorf("line %d: %w", j.given.lines+1, errTooLong)
	}
	return err
}

// malformed also names the likely reason.
func (j *jsonLines) malformed(why error) error {
	var hint string
	switch line, _, _ := bytes.Cut(j.unused, []byte{'\n'}); {
	case bytes.Contains(line, []byte{0}):
		hint = "; the input is no UTF-8 text, so unpack it or save it as UTF-8"
	case bytes.Contains(line, []byte("}\r{")):
		hint = "; its lines end in CR alone, so save it with LF or CRLF"
	case bytes.HasPrefix(line, []byte("--")), bytes.HasPrefix(line, []byte("/*")):
		hint = "; it looks like SQL, which import does not read, so write the table's rows with COPY or SELECT INTO OUTFILE"
	case !bytes.ContainsAny(line, "{}[]") && bytes.ContainsAny(line, ",;\t"):
		hint = "; if the input is CSV, add --format csv"
	}
	return fmt.Errorf("the JSON that begins on line %d is malformed: %w%s", j.given.lines+1, why, hint)
}

// lineReader gives a line as soon as it has come, and keeps a copy. It turns a byte order mark
// at the start of a line into spaces, since each of several files that were joined may have one.
type lineReader struct {
	input *bufio.Reader
	tee   *[]byte
	// rest is what is left of the last part of a line that was read, and midLine says that the line goes on after it.
	rest    []byte
	midLine bool
	err     error
	// unindents leaves out the spaces that begin a line.
	unindents bool
}

// Read joins the short lines of an indented value that have already come. After each read the parser moves what it has of the value
// onto itself, which under the race detector takes time in proportion to that.
func (r *lineReader) Read(into []byte) (int, error) {
	n, err := r.readLine(into)
	for err == nil && r.unindents && n < len(into) && r.hasLine() {
		more, _ := r.readLine(into[n:]) // That line is in the buffer.
		n += more
	}
	return n, err
}

func (r *lineReader) hasLine() bool {
	buffered, _ := r.input.Peek(r.input.Buffered())
	return r.err == nil && bytes.IndexByte(buffered, '\n') >= 0
}

func (r *lineReader) readLine(into []byte) (int, error) {
	if len(r.rest) == 0 && r.err == nil {
		r.rest, r.err = r.input.ReadSlice('\n')
		if !r.midLine && bytes.HasPrefix(r.rest, []byte(byteOrderMark)) {
			copy(r.rest, "   ")
		}
		if text := bytes.TrimLeft(r.rest, " \t"); r.unindents && !r.midLine && len(text) > 0 {
			r.rest = text
		}
		if r.midLine = errors.Is(r.err, bufio.ErrBufferFull); r.midLine {
			r.err = nil
		}
	}
	if len(r.rest) == 0 {
		return 0, r.err
	}
	n := copy(into, r.rest)
	*r.tee, r.rest = append(*r.tee, r.rest[:n]...), r.rest[n:]
	return n, nil
}
