package cli

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/cli/bulk"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// importInput is what an import reads, and the flags that say how.
type importInput struct {
	format   string
	types    []string
	ifAbsent bool
	// These are nil unless their flags were given.
	quotes, escapes *bool
	null            *string
	columns         []string

	// name is empty for standard input.
	name   string
	stream io.Reader
	// file is what the stream reads, or nil if that cannot be read again.
	file *os.File
}

// options spells the flags, which a resumed import must repeat.
func (in *importInput) options() string {
	var flags []string
	if in.format != "" {
		flags = append(flags, "--format "+in.format)
	}
	for _, text := range slices.Sorted(slices.Values(in.types)) {
		flags = append(flags, fmt.Sprintf("--type %q", text))
	}
	flags = append(flags, in.dialect()...)
	if in.ifAbsent {
		flags = append(flags, "--if-absent")
	}
	return strings.Join(flags, " ")
}

// dialect spells the flags that say how CSV is written.
func (in *importInput) dialect() (flags []string) {
	if in.quotes != nil {
		flags = append(flags, fmt.Sprint("--quotes=", *in.quotes))
	}
	if in.escapes != nil {
		flags = append(flags, fmt.Sprint("--escapes=", *in.escapes))
	}
	if in.null != nil {
		flags = append(flags, fmt.Sprintf("--null=%q", *in.null))
	}
	if in.columns != nil {
		flags = append(flags, fmt.Sprintf("--columns=%q", strings.Join(in.columns, ",")))
	}
	return flags
}

// open reads a whole file, or copies a pipe.
func (in *importInput) open(ctx context.Context, table *api.Table, held heldKinds, at bulk.Position) (bulk.Source, error) {
	var items bulk.Source
	if err := unlessBlocked(ctx, func() (err error) {
		items, err = in.openFormat(table, held, at)
		return err
	}); err != nil {
		return nil, err
	}
	return items, nil
}

type heldKinds = func(fields []string) (bulk.Held, error)

func (in *importInput) openFormat(table *api.Table, held heldKinds, at bulk.Position) (bulk.Source, error) {
	format, err := bulk.FormatOf(in.format, in.name)
	switch {
	case err != nil:
		return nil, err
	case format == bulk.CSV:
		return in.openCSV(table, held, at)
	case len(in.types) > 0:
		return nil, errors.New("--type is only for CSV, since the other formats have their own kinds of values")
	case in.dialect() != nil:
		flag, _, _ := strings.Cut(in.dialect()[0], "=")
		return nil, fmt.Errorf("%s is only for CSV; add --format csv if that is what the input is", flag)
	case in.file != nil: // A file that is malformed anywhere is refused before anything is written.
		items, err := in.openJSON(format, table, at)
		if err == nil {
			err = bulk.Check(items)
		}
		if err != nil {
			return nil, err
		}
	}
	return in.openJSON(format, table, at)
}

func (in *importInput) openJSON(format bulk.Format, table *api.Table, at bulk.Position) (bulk.Source, error) {
	input, err := in.fromStart()
	if err != nil {
		return nil, err
	}
	items, err := bulk.OpenJSON(input, format, in.name, at)
	if err == nil && (in.file != nil || topology.Offline(table)) { // Somebody may be waiting for a stream's lines in a table that serves.
		items = bulk.ReadAhead(items)
	}
	return items, err
}

func (in *importInput) openCSV(table *api.Table, held heldKinds, at bulk.Position) (bulk.Source, error) {
	kinds := map[string]string{}
	for _, text := range in.types {
		sign := strings.LastIndexByte(text, '=')
		if sign < 0 {
			return nil, fmt.Errorf("%q is not a column's kind, such as postcode=text", text)
		}
		kinds[text[:sign]] = text[sign+1:]
	}
	if in.file == nil {
		if err := in.copyStream(); err != nil {
			return nil, fmt.Errorf("CSV is read twice, and copying it to a temporary file failed: %w", err)
		}
	}
	options := bulk.CSVOptions{Kinds: kinds, Quotes: in.quotes, Escapes: in.escapes, Null: in.null, Columns: in.columns, Held: held}
	return bulk.OpenCSV(in.fromStart, table, options, at)
}

// copyStream makes a file without a name, which goes with the process, however that ends.
func (in *importInput) copyStream() (err error) {
	if in.file, err = os.CreateTemp("", "ledgerline-import-"); err != nil {
		return err
	}
	if err := os.Remove(in.file.Name()); err != nil {
		return err
	}
	_, err = io.Copy(in.file, in.stream)
	in.stream = in.file
	return err
}

// fromStart returns the whole input, unpacked. For a stream it may be called only once.
func (in *importInput) fromStart() (io.Reader, error) {
	input := in.stream
	if in.file != nil {
		if _, err := in.file.Seek(0, io.SeekStart); err != nil {
			return nil, err
		}
	}
	if !strings.HasSuffix(strings.ToLower(in.name), ".gz") {
		return input, nil
	}
	unpacked, err := gzip.NewReader(input)
	if err != nil {
		return nil, fmt.Errorf("cannot unpack %s: %w", in.name, err)
	}
	return unpacked, nil
}

// bytesRead is for the progress bar. Of a stream only the import's position tells.
func (in *importInput) bytesRead(at bulk.Position) int64 {
	if in.file == nil {
		return at.Offset
	}
	offset, _ := in.file.Seek(0, io.SeekCurrent) // After an error the bar stays at 0.
	return offset
}

// unchanged reads a file only while it has the size and the time with which its import began. The end of a file that is
// being written again would otherwise pass for the end of the input, even in the middle of a value.
type unchanged struct {
	file           *os.File
	size, modified int64
}

func (u unchanged) Read(into []byte) (int, error) {
	n, err := u.file.Read(into)
	info, failure := u.file.Stat()
	if failure != nil {
		return 0, failure
	} else if info.Size() != u.size || info.ModTime().UnixNano() != u.modified {
		return 0, fmt.Errorf("%s has changed during the import", u.file.Name())
	}
	return n, err
}
