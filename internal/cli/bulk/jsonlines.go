package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// maxLineBytes leaves room for the largest record with every byte escaped.
const maxLineBytes = 8 * record.MaxBytes

const jsonSpace = " \t\r\n"

// jsonLines reads JSON objects that each begin on a line of their own. One may be indented over several lines.
//
// A line can be a sound object and yet be part of a larger value, such as an item of an order. To put it would
// overwrite the record that happens to have its key. So the input is first cut into whole values by its brackets,
// and each is taken or refused as one. A parser cannot do that, since it stops for good at the first bad line.
type jsonLines struct {
	input  *bufio.Reader
	decode decoder
	text   []byte
	// blank has the blank lines that were read to see what follows the last value. Very many are joined.
	blank []item
}

func newJSONLines(input io.Reader, decode decoder) Source {
	return &jsonLines{input: bufio.NewReaderSize(input, maxLineBytes), decode: decode}
}

func (*jsonLines) Unit() string { return "line" }

func (j *jsonLines) next() (it item, err error) {
	if len(j.blank) > 0 {
		it, j.blank = j.blank[0], j.blank[1:]
		return it, nil
	}
	j.text = nil // The last item has kept its text.
	var value nesting
	for {
		if err := j.readLine(&it, &value); err != nil {
			return item{}, err
		} else if it.bytes == 0 {
			return item{}, io.EOF
		} else if value.last == 0 {
			return it, nil
		}
		first, indented, err := j.peekLine()
		if err != nil && !errors.Is(err, io.EOF) {
			return item{}, err
		}
		if err != nil || !value.goesOnWith(first, indented) {
			whole, text := it, j.text
			it.parse = func() (record.Doc, error) { return j.parse(whole, text, &value) }
			return it, nil
		}
		for _, blank := range j.blank {
			it.extend(blank)
		}
		j.blank = nil
	}
}

// readLine adds a line to an item. It follows the brackets of one that is too long, but does not keep its text.
func (j *jsonLines) readLine(it *item, value *nesting) error {
	for {
		part, err := j.input.ReadSlice('\n')
		begins := it.bytes == 0
		if it.bytes += int64(len(part)); begins {
			part = bytes.TrimPrefix(part, []byte("\ufeff")) // Each of several files that were joined may have one.
		}
		if value.scan(part); it.bytes <= maxLineBytes {
			j.text = append(j.text, part...)
		}
		if err == nil || errors.Is(err, io.EOF) {
			it.lines++
			return nil
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
	}
}

// peekLine passes over blank lines, and returns the first byte of the next line that is no space.
func (j *jsonLines) peekLine() (first byte, indented bool, err error) {
	for n := 1; ; n++ {
		ahead, err := j.input.Peek(n)
		switch {
		case errors.Is(err, bufio.ErrBufferFull):
			return ',', true, nil // What is indented so far is no record of its own.
		case err != nil:
			return 0, false, err
		case ahead[n-1] == '\n':
			if len(j.blank) < batchLines {
				j.blank = append(j.blank, item{})
			}
			j.blank[len(j.blank)-1].extend(item{lines: 1, bytes: int64(n)})
			_, _ = j.input.Discard(n) // They are in the buffer.
			n = 0
		case !oneOf(ahead[n-1], jsonSpace):
			return ahead[n-1], n > 1, nil
		}
	}
}

func (j *jsonLines) parse(it item, whole []byte, value *nesting) (record.Doc, error) {
	var why string
	switch text := bytes.Trim(whole, jsonSpace); {
	case bytes.HasPrefix(text, []byte("[")):
		why = "this is a JSON array; if it is the whole input, add --format json"
	case it.lines > 1 && (value.objects > 0 || value.arrays > 0):
		why = "a value that begins here is never closed, so the lines after it may be parts of it"
	case it.bytes > maxLineBytes:
		why = "the line is too long: a record may have 400 KB at most"
	default:
		doc, err := j.decode(whole)
		if err == nil {
			return doc, nil
		}
		refusal, ok := errors.AsType[*api.Error](err)
		if !ok {
			return nil, err
		}
		why = refusal.Message + hintFor(text, value)
	}
	if it.lines > 1 {
		why += fmt.Sprintf(" (%d lines are left out)", it.lines)
	}
	return nil, api.Errorf(api.Error_INVALID, "%s", why)
}

// hintFor names the likely reason why a text is malformed.
func hintFor(text []byte, value *nesting) string {
	switch {
	case bytes.Contains(text, []byte{0}):
		return "; the input is no UTF-8 text, so unpack it or save it as UTF-8"
	case bytes.Contains(text, []byte("}\r{")):
		return "; its lines end in CR alone, so save it with LF or CRLF"
	case !bytes.ContainsAny(text, "{}[]") && bytes.ContainsAny(text, ",;\t"):
		return "; if the input is CSV, add --format csv"
	case value.stray:
		return "; a comma or bracket between records makes them look like parts of a larger value"
	}
	return ""
}

func oneOf(b byte, set string) bool { return strings.IndexByte(set, b) >= 0 }
