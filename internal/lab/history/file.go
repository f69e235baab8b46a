package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/ledgerline/ledgerline/internal/sys/parallel"
)

const format = 1

// line is one line of a saved history, with one field set.
type line struct {
	Table *Table `json:"table,omitempty"`
	Index *Index `json:"index,omitempty"`
	Op    *Op    `json:"op,omitempty"`
	Event *Event `json:"event,omitempty"`
	Feed  *Feed  `json:"feed,omitempty"`
	Rise  *Rise  `json:"rise,omitempty"`

	Remake      *Remake      `json:"remake,omitempty"`
	Downtime    *Downtime    `json:"downtime,omitempty"`
	FailedBuild *FailedBuild `json:"failed_build,omitempty"`
	// End holds the format, and says that no call is still open. Without it a
	// write may be missing, and every record that it wrote would look invented.
	End int `json:"end,omitempty"`
}

// Recorder saves a history as JSON Lines while it happens. It may be used from
// many goroutines, and keeps its first error for End.
type Recorder struct {
	mu  sync.Mutex
	out *bufio.Writer
	err error
}

// NewRecorder starts a history.
func NewRecorder(w io.Writer) *Recorder { return &Recorder{out: bufio.NewWriter(w)} }

// Table records a table.
func (r *Recorder) Table(t Table) { r.write(line{Table: &t}) }

// Index records an index.
func (r *Recorder) Index(x Index) { r.write(line{Index: &x}) }

// Op records a finished call.
func (r *Recorder) Op(op *Op) { r.write(line{Op: op}) }

// Event records a line of the timeline.
func (r *Recorder) Event(e Event) { r.write(line{Event: &e}) }

// Feed records all that a reader has got.
func (r *Recorder) Feed(f *Feed) { r.write(line{Feed: f}) }

// Rise records when the data format rose.
func (r *Recorder) Rise(rise Rise) { r.write(line{Rise: &rise}) }

// Remakes records that indexes may have been made again.
func (r *Recorder) Remakes(remakes []Remake) {
	for _, remake := range remakes {
		r.write(line{Remake: &remake})
	}
}

// Downtime records one that has ended.
func (r *Recorder) Downtime(d Downtime) { r.write(line{Downtime: &d}) }

// FailedBuild records why a build failed.
func (r *Recorder) FailedBuild(f FailedBuild) { r.write(line{FailedBuild: &f}) }

// End completes the history. Every call must have been recorded by then.
func (r *Recorder) End() error {
	r.write(line{End: format})
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Join(r.err, r.out.Flush())
}

func (r *Recorder) write(l line) {
	text, err := json.Marshal(l)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		_, err = r.out.Write(append(text, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

// Read reads what a Recorder saved.
func Read(r io.Reader) (*History, error) {
	h := &History{}
	var rise *Rise
	lines, err := readLines(r)
	if err != nil {
		return nil, err
	}
	for n, l := range lines {
		switch {
		case l.Op != nil:
			h.Ops = append(h.Ops, l.Op)
		case l.Event != nil:
			h.Events = append(h.Events, *l.Event)
		case l.Feed != nil:
			h.Feeds = append(h.Feeds, l.Feed)
		case l.Table != nil:
			h.Tables = append(h.Tables, *l.Table)
		case l.Index != nil:
			h.Indexes = append(h.Indexes, *l.Index)
		case l.FailedBuild != nil:
			h.FailedBuilds = append(h.FailedBuilds, *l.FailedBuild)
		case l.Remake != nil:
			h.Remakes = append(h.Remakes, *l.Remake)
		case l.Downtime != nil:
			h.Downtimes = append(h.Downtimes, *l.Downtime)
		case l.Rise != nil:
			rise = l.Rise
		case l.End == format:
			for _, op := range h.Ops {
				op.rise = rise
			}
			return h, nil
		default:
			return nil, fmt.Errorf("line %d is not of format %d", n+1, format)
		}
	}
	return nil, errors.New("the history has no end: its recorder did not finish")
}

// readLines decodes on all cores, since a run at full load has a million.
func readLines(r io.Reader) ([]line, error) {
	text, err := io.ReadAll(r)
	if err != nil {
		return nil, err
	}
	texts := slices.Collect(bytes.Lines(text))
	lines, errs := make([]line, len(texts)), make([]error, len(texts))
	parallel.For(len(texts), func(i int) { errs[i] = json.Unmarshal(texts[i], &lines[i]) })
	if n := slices.IndexFunc(errs, func(err error) bool { return err != nil }); n >= 0 {
		return nil, fmt.Errorf("line %d: %w", n+1, errs[n])
	}
	return lines, nil
}
