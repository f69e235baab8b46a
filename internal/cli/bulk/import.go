package bulk

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// maxLineBytes leaves room for the largest record with every byte escaped.
	maxLineBytes = 8 * record.MaxBytes
	// A batch ends at either size. An import that resumes repeats at most one.
	batchLines = 4096
	batchBytes = 8 << 20
	// writers is how many writes are in flight at once.
	writers = 1024
)

// Position is a place in the input, before which every line is dealt with.
type Position struct {
	Offset   int64 `json:"offset"`
	Lines    int64 `json:"lines"`
	Imported int64 `json:"imported"`
	Refused  int64 `json:"refused"`
}

// Import puts each line into a table, as an ordinary write. Of lines with the
// same key the last one wins. Of lines near each other that share a unique value,
// any one may win.
type Import struct {
	Cluster Cluster
	Table   *api.Table
	// Refused hears of each line that is malformed or breaks a unique index, in order.
	Refused func(line int64, reason error)
	// Reached hears of each position from which the import could resume.
	Reached func(Position)
}

type line struct {
	number  int64
	doc     record.Doc
	refusal error
}

// Run imports the input, which has been read up to the given position.
func (im Import) Run(ctx context.Context, input io.Reader, at Position) (Position, error) {
	reader := bufio.NewReaderSize(input, maxLineBytes)
	for {
		lines, next, err := readBatch(reader, at)
		if err != nil || next.Offset == at.Offset {
			return at, err
		}
		if err := im.write(ctx, lines); err != nil {
			return at, err
		}
		for _, l := range lines {
			if l.refusal == nil {
				next.Imported++
			} else {
				next.Refused++
				im.Refused(l.number, l.refusal)
			}
		}
		at = next
		im.Reached(at)
	}
}

func readBatch(reader *bufio.Reader, from Position) (lines []*line, at Position, err error) {
	for at = from; len(lines) < batchLines && at.Offset-from.Offset < batchBytes; {
		text, err := reader.ReadSlice('\n')
		size, tooLong := len(text), false
		for errors.Is(err, bufio.ErrBufferFull) {
			text, err = reader.ReadSlice('\n')
			size, tooLong = size+len(text), true
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return nil, from, err
		}
		if size == 0 {
			break
		}
		if at.Offset == 0 {
			text = bytes.TrimPrefix(text, []byte("\ufeff"))
		}
		at.Offset += int64(size)
		at.Lines++
		if tooLong {
			lines = append(lines, &line{number: at.Lines, refusal: api.Errorf(api.Error_INVALID, "the line is too long: a record may have 400 KB at most")})
		} else if len(bytes.TrimSpace(text)) > 0 {
			doc, err := record.FromJSON(text)
			lines = append(lines, &line{number: at.Lines, doc: doc, refusal: err})
		}
	}
	return lines, at, nil
}

// write puts the lines of each key in order, and different keys side by side.
func (im Import) write(ctx context.Context, lines []*line) error {
	var runs [][]*line
	runOf := map[string]int{}
	for _, l := range lines {
		if l.refusal != nil {
			continue
		}
		var key []byte
		if key, l.refusal = schema.Key(im.Table, l.doc); l.refusal != nil {
			continue
		}
		if i, seen := runOf[string(key)]; seen {
			runs[i] = append(runs[i], l)
		} else {
			runOf[string(key)] = len(runs)
			runs = append(runs, []*line{l})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(writers)
	for _, run := range runs {
		group.Go(func() error {
			for _, l := range run {
				if err := im.put(ctx, l); err != nil {
					return fmt.Errorf("line %d: %w", l.number, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// put returns an error only if the import cannot go on.
func (im Import) put(ctx context.Context, l *line) error {
	req := &api.WriteRequest{Table: im.Table.Name, Fields: l.doc}
	err := persist(ctx, func() error {
		// An id is kept only while its outcome is unknown: a refusal may be logged under it.
		if !req.Retry {
			req.RequestId = client.NewRequestID()
		}
		_, err := im.Cluster.Write(ctx, req)
		req.Retry = errors.Is(err, client.ErrOutcomeUnknown)
		return err
	})
	if errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrDuplicate) {
		l.refusal, err = err, nil
	}
	return err
}
