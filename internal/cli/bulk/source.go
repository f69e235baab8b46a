package bulk

import (
	"bufio"
	"errors"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/ledgerline/ledgerline/record"
)

// A source cuts a text of one format into items. Begun after any item, it must give the same ones from there on.
type source interface {
	// next returns io.EOF at the end.
	next() (item, error)
}

// An item is one or more whole lines. They hold a record, or are refused, or else are blank.
type item struct {
	lines, bytes int64
	doc          record.Doc
	refusal      error
}

func (it *item) extend(by item) { it.lines, it.bytes = it.lines+by.lines, it.bytes+by.bytes }

// TextAfter returns the text of a whole input from a position on, in UTF-8. A byte order mark may say that the input
// is in UTF-16. So a position is no place in the file, and the lines before it are read again.
func TextAfter(input io.Reader, at Position) (io.Reader, error) {
	text := bufio.NewReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	for lines := at.Lines; lines > 0; {
		switch _, err := text.ReadSlice('\n'); {
		case err == nil, errors.Is(err, io.EOF) && lines == 1:
			lines--
		case errors.Is(err, io.EOF):
			return nil, errMisfit
		case !errors.Is(err, bufio.ErrBufferFull):
			return nil, err
		}
	}
	return text, nil
}
