package bulk

import (
	"errors"
	"fmt"
	"io"

	"github.com/ledgerline/ledgerline/record"
)

// maxValueBytes leaves room for a reply of DynamoDB's streams that has a megabyte of the smallest values, and for an event
// that has the largest record twice. Indentation does not count, since it can make such a reply hundreds of times longer.
const maxValueBytes = 32 << 20

// EachJSON passes on the values of an input of JSON lines, each with the number of its first line, for a caller that decodes them itself.
func EachJSON(input io.Reader, use func(line int64, text []byte) error) error {
	values := newJSONLines(asText(input), func(text []byte) (record.Doc, error) { return text, nil })
	values.input.limit, values.lines.unindents = maxValueBytes, true
	for line := int64(1); ; {
		it, err := values.next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if errors.Is(err, errTooLong) {
			return fmt.Errorf("line %d is too long: a value may have %d MB at most", line, maxValueBytes>>20)
		} else if err != nil {
			return err
		}
		if it.parse != nil {
			if it = it.parsed(); it.refusal != nil {
				return invalid("line %d is an array; give each change a line of its own", line)
			}
			if err := use(line, it.doc); err != nil {
				return err
			}
		}
		line += it.lines
	}
}
