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

// jsonArray reads the elements of one JSON array, each of which counts as a line.
// It stops for good where the array is malformed, since what follows may be parts of records.
type jsonArray struct {
	input    bounded
	parser   *jsontext.Decoder
	decode   decoder
	elements int64
}

func beginsWithArray(text *bufio.Reader) bool {
	start, _ := text.Peek(text.Size()) // Whoever reads on meets the error again.
	return bytes.HasPrefix(bytes.TrimLeft(start, jsonSpace), []byte("["))
}

func newJSONArray(text io.Reader, decode decoder) Source {
	a := &jsonArray{input: bounded{input: text}, decode: decode}
	a.parser = newParser(&a.input)
	_, _ = a.parser.ReadToken() // It is the bracket that beginsWithArray has seen.
	return a
}

func (*jsonArray) Unit() string { return "record" }

func (a *jsonArray) next() (item, error) {
	a.input.renew()
	if a.parser.PeekKind() == ']' && a.parser.StackDepth() > 0 {
		if _, err := a.parser.ReadToken(); err != nil {
			return item{}, fmt.Errorf("the array's end is malformed: %w", err)
		}
	}
	ended := a.parser.StackDepth() == 0
	text, err := a.parser.ReadValue()
	switch {
	case ended && errors.Is(err, io.EOF):
		return item{}, io.EOF
	case ended:
		return item{}, errors.Join(errors.New("the input goes on after the array's end"), err)
	case err != nil:
		return item{}, fmt.Errorf("record %d of the array is malformed: %w", a.elements+1, err)
	}
	a.elements++
	text = bytes.Clone(text)
	return item{lines: 1, bytes: int64(len(text)), parse: func() (record.Doc, error) { return a.decode(text) }}, nil
}
