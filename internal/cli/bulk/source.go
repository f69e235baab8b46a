package bulk

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// Format is how an input spells its records.
type Format string

// These are the formats. Unnamed is JSON, of which the user has not said where it comes from.
const (
	Unnamed   Format = ""
	JSONLines Format = "jsonl"
	JSON      Format = "json"
	CSV       Format = "csv"
	DynamoDB  Format = "dynamodb"
	Mongo     Format = "mongo"
)

// A decoder makes a record of one JSON value.
type decoder func(text []byte) (record.Doc, error)

var decoders = map[Format]decoder{
	Unnamed: fromUnnamedJSON, JSONLines: record.FromJSON, JSON: record.FromJSON, DynamoDB: fromDynamoDB, Mongo: fromMongo,
}

// FormatOf returns the format that the user has named, or else the one that a file's name shows.
func FormatOf(named, file string) (Format, error) {
	format := Format(named)
	switch extension := filepath.Ext(strings.TrimSuffix(strings.ToLower(file), ".gz")); {
	case format == Unnamed && (extension == ".csv" || extension == ".tsv"):
		return CSV, nil
	case format != CSV && decoders[format] == nil:
		return "", fmt.Errorf("there is no format %q: name jsonl, json, csv, dynamodb or mongo", named)
	}
	return format, nil
}

// A Source cuts an input into items. Opened at any item's end, it gives the same ones from there on.
type Source interface {
	// next returns io.EOF at the end.
	next() (item, error)
	// Unit says what a Position's lines are: "line", or "record" for the elements of an array.
	Unit() string
}

// An item is one or more whole lines. They hold a record, or are refused, or else are blank.
type item struct {
	lines, bytes int64
	doc          record.Doc
	refusal      error
	// parse, unless nil, has yet to work out those two. It may run on any goroutine, while the source goes on.
	parse func() (record.Doc, error)
	// confirm, unless nil, must pass once this item's batch is written.
	// It is repeated after each batch until it is settled.
	confirm   func() (settled bool, _ error)
	endsBatch bool
}

// parsed returns the item with its record or its refusal.
func (it item) parsed() item {
	if it.parse != nil {
		it.doc, it.refusal = it.parse()
	}
	if it.refusal != nil {
		it.doc = nil // A decoder may return the document that it has found fault with.
	}
	return it
}

func (it *item) extend(by item) { it.lines, it.bytes = it.lines+by.lines, it.bytes+by.bytes }

// OpenJSON reads a whole input of any format but CSV from a position on.
// A position is no place in the file, so what comes before it is read again.
func OpenJSON(input io.Reader, format Format, file string, at Position) (Source, error) {
	text := asText(input)
	// A file of lines that begins with an array may be one that has lost its beginning, whose elements are no records.
	named := strings.HasSuffix(strings.TrimSuffix(strings.ToLower(file), ".gz"), ".json")
	if mayBeArray := format != JSONLines && (format != Unnamed || named); mayBeArray && beginsWithArray(text) {
		items := newJSONArray(text, decoders[format])
		return items, skipItems(items, at)
	}
	items := newJSONLines(text, decoders[format])
	items.given.lines = at.Lines
	return items, skipLines(text, at)
}

// Check reads a source to its end, and returns what would stop an import of it.
func Check(items Source) error {
	if plain, ok := items.(*plainLines); ok {
		plain.onlyChecked = true
	}
	for {
		if _, err := items.next(); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

func skipLines(text *bufio.Reader, to Position) error {
	for lines := to.Lines; lines > 0; {
		switch _, err := text.ReadSlice('\n'); {
		case err == nil, errors.Is(err, io.EOF) && lines == 1:
			lines--
		case errors.Is(err, io.EOF):
			return errMisfit
		case !errors.Is(err, bufio.ErrBufferFull):
			return err
		}
	}
	return nil
}

func skipItems(items Source, to Position) error {
	for lines := to.Lines; lines > 0; {
		it, err := items.next()
		if lines -= it.lines; errors.Is(err, io.EOF) || lines < 0 {
			return errMisfit
		} else if err != nil {
			return err
		}
	}
	return nil
}

func invalid(format string, args ...any) error { return api.Errorf(api.Error_INVALID, format, args...) }

var errTooLong = errors.New("it is too long: a record may have 400 KB at most")

// bounded keeps a parser from holding more than one record's text in memory. Its owner renews it for each record.
type bounded struct {
	input io.Reader
	read  int
	// limit, unless 0, replaces maxLineBytes.
	limit int
}

func (b *bounded) renew() { b.read = 0 }

func (b *bounded) Read(into []byte) (int, error) {
	if b.read > cmp.Or(b.limit, maxLineBytes) {
		return 0, errTooLong
	}
	n, err := b.input.Read(into)
	b.read += n
	return n, err
}
