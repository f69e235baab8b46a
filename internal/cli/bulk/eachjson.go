package bulk

import (
	"errors"
	"io"

	"github.com/ledgerline/ledgerline/record"
)

// EachJSON passes on the values of an input of JSON lines, each with the number of its first line, for a caller that decodes them itself.
func EachJSON(input io.Reader, use func(line int64, text []byte) error) error {
	values := newJSONLines(asText(input), func(text []byte) (record.Doc, error) { return text, nil })
	for line := int64(1); ; {
		it, err := values.next()
		if errors.Is(err, io.EOF) {
			return nil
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
