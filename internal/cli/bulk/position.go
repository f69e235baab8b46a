package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

var errMisfit = errors.New("the place to resume from does not fit the input")

// Position is how far an import has got. Every line before Offset is dealt with.
type Position struct {
	Offset int64 `json:"offset"`
	Lines  int64 `json:"lines"`
	Batch  Batch `json:"batch"`
	// Offline says that any of the lines after it may have been loaded too, since the table was offline.
	Offline bool `json:"offline,omitempty"`
	// These count the lines of the batch too.
	Imported int64 `json:"imported"`
	Refused  int64 `json:"refused"`
	Skipped  int64 `json:"skipped"`
	InDoubt  int64 `json:"in_doubt"`
	// Witnesses stand for all the lines that are known to be written, and for the records that made others be skipped.
	Witnesses []Witness `json:"witnesses,omitempty"`
}

// Batch is what has become of the lines after a position's offset. It is empty if none has been sent.
type Batch struct {
	// Marks has a byte for each line.
	Marks string `json:"marks"`
	// Millis and Seed give each line that is marked as sent its request id.
	Millis int64  `json:"millis"`
	Seed   uint64 `json:"seed,string"`
	// Redrawn has the lines, by their numbers, that have since got another id.
	Redrawn map[int64]Draw `json:"redrawn,omitempty"`
	// Before has tokens of writes that were made before any of those ids was sent.
	Before []string `json:"before,omitempty"`
	// Runs cannot be worked out again, since the table's records and indexes may have changed. Version 0.1.0 saved none.
	Runs *Runs `json:"runs,omitempty"`
}

// Draw gives a line an id.
type Draw struct {
	Millis int64  `json:"millis"`
	Seed   uint64 `json:"seed,string"`
}

type mark = byte

const (
	// unwritten has not taken effect under any id, and cannot.
	unwritten mark = '.'
	// sent may have taken effect under the id that its batch has for it, and under no other.
	sent mark = '?'
	// written is also the mark of a blank line.
	written mark = '+'
	// leftOut has been reported as refused, or as in doubt.
	leftOut mark = '-'
)

func (b Batch) drawOf(l *line) Draw { return cmp.Or(b.Redrawn[l.number], Draw{b.Millis, b.Seed}) }

func (b Batch) requestID(l *line) []byte {
	d := b.drawOf(l)
	return schema.NewRequestID(time.UnixMilli(d.Millis), d.Seed+uint64(l.number)).Bytes()
}

// newestOf returns the time of the newest id that some lines have.
func (b Batch) newestOf(lines []*line) time.Time {
	var millis int64
	for _, l := range lines {
		millis = max(millis, b.drawOf(l).Millis)
	}
	return time.UnixMilli(millis)
}

func (b Batch) restore(lines []*line) error {
	if b.Marks == "" {
		return nil
	}
	if len(b.Marks) != len(lines) || strings.Trim(b.Marks, string([]byte{unwritten, sent, written, leftOut})) != "" {
		return errMisfit
	}
	if b.Runs != nil && !b.Runs.valid() {
		return errMisfit
	}
	for i, l := range lines {
		if l.mark = b.Marks[i]; l.mark == leftOut {
			l.refusal = nil
		}
	}
	return nil
}

// Written lists the later lines that are known to be written, as in "3-7, 9", or is empty.
func (p Position) Written() string { return p.list(written) }

// Unsettled lists the lines that may have been written, and about which a resumed import will ask.
func (p Position) Unsettled() string { return p.list(sent) }

func (p Position) list(m mark) string {
	var spans []string
	for i, marks := 0, p.Batch.Marks; i < len(marks); i++ {
		if marks[i] != m {
			continue
		}
		span, first := fmt.Sprint(p.Lines+int64(i)+1), i
		for i+1 < len(marks) && marks[i+1] == m {
			i++
		}
		if i > first {
			span += fmt.Sprint("-", p.Lines+int64(i)+1)
		}
		spans = append(spans, span)
	}
	return strings.Join(spans, ", ")
}
