package chaos

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/klauspost/compress/gzip"

	"github.com/ledgerline/ledgerline/internal/lab/checker"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// mixDemands is what a run of the mix must show. Faults are in force for about
// three quarters of it, and many of them take a majority.
var mixDemands = checker.Options{MinAnswered: 0.3, Audited: true, RealBounds: true, ExactWalks: true}

// record saves the history of a run in a new file, even if the run fails.
func record(path string, run func(*history.Recorder) error) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	recorder := history.NewRecorder(packed)
	return errors.Join(run(recorder), recorder.End(), packed.Close(), file.Close())
}

func load(path string) (*history.History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	return history.Read(packed)
}

// Check holds saved histories, taken together, to every promise. Uncertainty is
// how far any recorder's clock may have been from the true time. It writes
// timeline.txt beside the first history.
func Check(out io.Writer, paths []string, uncertainty time.Duration) error {
	return judge(out, paths, uncertainty, mixDemands)
}

func judge(out io.Writer, paths []string, uncertainty time.Duration, demands checker.Options) error {
	var parts []*history.History
	for _, path := range paths {
		h, err := load(path)
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		parts = append(parts, h)
	}
	h := history.Merge(uncertainty, parts...)
	report := checker.History(h, demands)
	fmt.Fprintf(out, "%v\n%d calls, %d violations\n", report, len(h.Ops), len(report.Violations))
	timeline := filepath.Join(filepath.Dir(paths[0]), "timeline.txt")
	return errors.Join(report.Err(), os.WriteFile(timeline, tell(h, report), 0o644))
}

// tell lists a run's events and violations, and each second's calls.
func tell(h *history.History, report *checker.Report) []byte {
	type second struct{ wrote, read, failed int }
	var seconds []second
	for _, op := range h.Ops {
		at := int((op.Done - report.Start) / time.Second)
		seconds = append(seconds, make([]second, max(0, at+1-len(seconds)))...)
		switch s := &seconds[at]; {
		case !op.Answered():
			s.failed++
		case op.IsWrite():
			s.wrote++
		default:
			s.read++
		}
	}
	events := slices.Clone(h.Events)
	for i, s := range seconds {
		text := fmt.Sprintf("%60s%5d writes %5d reads %5d failures", "", s.wrote, s.read, s.failed)
		events = append(events, history.Event{At: report.Start + time.Duration(i+1)*time.Second, Text: text})
	}
	for _, v := range report.Violations {
		events = append(events, history.Event{At: v.At, Text: fmt.Sprintf("VIOLATION of %s: %s", v.Promise, v.Text)})
	}
	slices.SortStableFunc(events, func(a, b history.Event) int { return cmp.Compare(a.At, b.At) })
	var text bytes.Buffer
	for _, e := range events {
		fmt.Fprintf(&text, "%s %8.3fs  %s\n", time.Unix(0, int64(e.At)).UTC().Format("15:04:05.000"), (e.At - report.Start).Seconds(), e.Text)
	}
	return text.Bytes()
}
