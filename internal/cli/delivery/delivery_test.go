package delivery

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

func connected(t *testing.T, socket bool) (r, w *os.File) {
	var ends [2]int
	var err error
	if socket {
		ends, err = syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	} else {
		err = syscall.Pipe2(ends[:], syscall.O_CLOEXEC)
	}
	if err != nil {
		t.Fatal(err)
	}
	return os.NewFile(uintptr(ends[0]), "reader"), os.NewFile(uintptr(ends[1]), "writer")
}

// The reader has a buffer of its own, and dies with some line in its hands. In half of the runs it only hands lines on to
// a later stage, which dies with it. What the cursor has passed must have been dealt with, or come again in the next run.
func TestNoLineThatAReaderHasYetToDealWithIsLost(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r, w := connected(t, seed%2 == 0)
		dealtWith, lines := rng.IntN(200), bufio.NewReaderSize(r, 16<<rng.IntN(12))
		taken := dealtWith + 1 + rng.IntN(2)*rng.IntN(200)
		go func() {
			defer r.Close()
			for range taken {
				_, _ = lines.ReadString('\n')
			}
		}()
		var kept memo
		out, err := To(w, &kept)
		const mostLines = 20
		var written []string
		passed := 0
		for err == nil {
			from := len(written)
			for range rng.IntN(mostLines) {
				written = append(written, fmt.Sprintln("change", len(written)))
			}
			through := len(written)
			err = out.Deliver(t.Context(), []byte(strings.Join(written[from:], "")), func() error {
				passed = through
				return nil
			})
		}
		if w.Close(); passed > taken {
			t.Fatalf("seed %d: the cursor has passed %d lines, and the reader has asked for only %d", seed, passed, taken)
		}
		if owed := strings.Join(written[min(dealtWith, passed):passed], ""); !strings.HasSuffix(string(kept.lines), owed) || passed < dealtWith-2*mostLines {
			t.Fatalf("seed %d: the cursor has passed %d lines, %d were dealt with, and %d bytes are kept", seed, passed, dealtWith, len(kept.lines))
		}
		if want := string(kept.lines); runInto(t, &kept, true, "") != want {
			t.Fatalf("seed %d: the next run does not deliver what was kept", seed)
		}
	}
}

type memo struct {
	lines   []byte
	unended string
}

func (m *memo) Load() ([]byte, error)     { return m.lines, nil }
func (m *memo) Append(lines []byte) error { return m.Save(slices.Concat(m.lines, lines)) }
func (m *memo) Unended() string           { return m.unended }

func (m *memo) Save(lines []byte) error {
	m.lines = bytes.Clone(lines)
	return nil
}

func (m *memo) SetUnended(pipe string) error {
	m.unended = pipe
	return nil
}

// caughtUp stands among the pages where the run has no more for now.
const caughtUp = "caught up"

// runInto delivers pages to a pipe whose reader takes all that comes, and returns that.
func runInto(t *testing.T, kept *memo, finishes bool, pages ...string) string {
	r, w := connected(t, false)
	read := make(chan []byte)
	go func() {
		defer r.Close()
		text, _ := io.ReadAll(r)
		read <- text
	}()
	out, _ := To(w, kept)
	out.(*pipe).stay = 0
	out, err := Resume(out, kept)
	passed := 0
	for _, page := range pages {
		if page == caughtUp {
			passed, err = passed+1, errors.Join(err, out.CaughtUp())
			continue
		}
		err = errors.Join(err, out.Deliver(t.Context(), []byte(page), func() error {
			passed++
			return nil
		}))
	}
	if finishes {
		err = errors.Join(err, out.Finish(t.Context()))
	}
	if w.Close(); err != nil || passed != len(pages) {
		t.Errorf("the cursor has passed %d of %d pages, with %v", passed, len(pages), err)
	}
	return string(<-read)
}

func TestLinesThatMayNotHaveBeenDealtWithAreDeliveredAgain(t *testing.T) {
	var kept memo
	for i, run := range []struct {
		page, want string
		finishes   bool
	}{{"a\nb\n", "a\nb\n", false}, {"", "a\nb\n", false}, {"c\n", "b\nc\n", false}, {"", "b\nc\n", true}, {"", "", true}} {
		if got := runInto(t, &kept, run.finishes, run.page, ""); got != run.want {
			t.Fatalf("run %d delivered %q", i, got)
		}
	}
}

func TestTheKeptLinesAreBoundedAndWholeAndGoToAnyOutlet(t *testing.T) {
	var kept memo
	var pages []string
	for i := range 9 {
		pages = append(pages, strings.Repeat(fmt.Sprint(i), TailBytes*2/5)+"\n")
	}
	if runInto(t, &kept, false, pages...); len(kept.lines) > 2*TailBytes {
		t.Errorf("%d bytes are kept", len(kept.lines))
	}
	kept.lines = append(kept.lines, "cut by a cra"...)
	var got strings.Builder
	out, err := Resume(Plain{&got}, &kept)
	err = errors.Join(err, out.Deliver(t.Context(), []byte("next\n"), func() error { return nil }))
	if err != nil || got.String() != strings.Join(pages[6:], "")+"next\n" || len(kept.lines) > 0 {
		t.Errorf("%d bytes were delivered and %d are still kept, with %v", got.Len(), len(kept.lines), err)
	}
}

func TestALineIsNotLostWithAReaderThatDiesAfterTheRunHasEnded(t *testing.T) {
	var kept memo
	var lost error
	if runInto(t, &kept, true, "a\n"); len(kept.lines) == 0 {
		lost = errors.New("nothing is kept of a line that the reader has only taken")
	}
	xfail.Known(t, "a reader that dies after `watch --exit` has ended loses its lines", lost)
}

// Each run ends with its readers' death, while a later stage of their pipeline still holds the first line.
func TestALineIsNotLostWithALaterStageOfAPipeline(t *testing.T) {
	for bug, runs := range map[string][]string{
		"a later stage that dies twice before the run has caught up loses lines": {"a\nb\n", ""},
		"a later stage that dies over a MiB behind loses its lines":              {"a\n" + strings.Repeat("b", TailBytes) + "\n"},
	} {
		var kept memo
		for _, page := range runs {
			runInto(t, &kept, false, page)
		}
		var lost error
		if !strings.HasPrefix(runInto(t, &kept, true, ""), "a\n") {
			lost = errors.New("the next run lacks the first line")
		}
		xfail.Known(t, bug, lost)
	}
}

type journal []string

func (j *journal) Write(b []byte) (int, error) { return len(b), j.note("write") }
func (j *journal) Sync() error                 { return j.note("sync") }

func (j *journal) note(event string) error {
	*j = append(*j, event)
	return nil
}

func TestAFileIsSyncedFirstAndACutLineIsEnded(t *testing.T) {
	path := filepath.Join(t.TempDir(), "changes")
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	fmt.Fprint(file, "whole\ncu")
	out, err := To(file, nil)
	if text, _ := os.ReadFile(path); err != nil || out != (synced{file}) || string(text) != "whole\ncu\n" {
		t.Fatalf("got %T and %v, and the file has %q", out, err, text)
	}
	var j journal
	err = synced{&j}.Deliver(t.Context(), []byte("a\n"), func() error { return j.note("safe") })
	if err != nil || !slices.Equal(j, journal{"write", "sync", "safe"}) {
		t.Errorf("got %v and %v", j, err)
	}
}

func TestAPageIsSafeOnlyIfItsCommandSucceeds(t *testing.T) {
	for page, want := range map[string]bool{"good\n": true, "bad\n": false} {
		safe := false
		err := Command{"grep good", io.Discard, io.Discard}.Deliver(t.Context(), []byte(page), func() error {
			safe = true
			return nil
		})
		if safe != want || (err == nil) != want {
			t.Errorf("page %q: safe is %v, with %v", page, safe, err)
		}
	}
}

// shortRun delivers the kept lines to a reader that ends after so many, and returns those.
func shortRun(t *testing.T, kept *memo, most int) (dealtWith []string) {
	r, w := connected(t, false)
	var run sync.WaitGroup
	run.Go(func() {
		defer w.Close()
		out, _ := To(w, kept)
		out, _ = Resume(out, kept)
		_ = out.Deliver(t.Context(), nil, func() error { return nil })
	})
	lines := bufio.NewScanner(r)
	for n := 0; lines.Scan() && n < most; n++ {
		dealtWith = append(dealtWith, lines.Text())
	}
	r.Close()
	run.Wait()
	return dealtWith
}

func TestRunsThatAreTooShortForTheKeptLinesGetThroughThemAll(t *testing.T) {
	const count, eachRun = 20_000, 8000
	var kept memo
	for i := range count {
		kept.lines = fmt.Appendln(kept.lines, i)
	}
	dealtWith := map[string]bool{}
	for range 7 { // Each drops half of what it has delivered.
		for _, line := range shortRun(t, &kept, eachRun) {
			dealtWith[line] = true
		}
	}
	if len(dealtWith) != count {
		t.Errorf("the reader has had %d of %d lines", len(dealtWith), count)
	}
}

func TestAnInterruptedRunEndsItsLine(t *testing.T) {
	r, w := connected(t, false)
	defer r.Close()
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	out, _ := To(w, new(memo))
	err := out.Deliver(ctx, []byte("a\n"), nil)
	w.Close()
	if text, _ := io.ReadAll(r); string(text) != "a\n" || err == nil {
		t.Errorf("the pipe has %q, with %v", text, err)
	}
}

// A kill can come at any of a run's waits for its reader, so the pipe must then have only whole lines.
func TestAPipeNeverHasALineInPart(t *testing.T) {
	r, w := connected(t, false)
	defer r.Close()
	out, _ := To(w, new(memo))
	go func() {
		defer w.Close()
		for _, size := range []int{1, 3000, 5000, 40_000, 200_000} {
			_ = out.Deliver(t.Context(), []byte(strings.Repeat(strings.Repeat("x", size)+"\n", 30)), func() error { return nil })
		}
	}()
	all := make([]byte, 1<<20)
	for n, err := r.Read(all); err == nil; n, err = r.Read(all) {
		if all[n-1] != '\n' {
			t.Fatalf("the pipe had %d bytes, which end within a line", n)
		}
	}
}

func TestALineThatNoPipeHoldsIsEndedByTheNextRun(t *testing.T) {
	r, w := connected(t, false)
	defer w.Close()
	var kept memo
	out, _ := To(w, &kept)
	go func() {
		_, _ = r.Read([]byte{0})
		r.Close()
	}()
	if out.Deliver(t.Context(), []byte(strings.Repeat("x", 3<<20)+"\n"), nil) == nil {
		t.Fatal("the line was delivered")
	}
	if kept.unended != out.(*pipe).name && !out.(*pipe).makeRoom(3<<20) {
		t.Fatal("the cut line has left no mark")
	}
	if got := runInto(t, &kept, true, "a\n"); got != "a\n" {
		t.Errorf("another pipe got %q", got)
	}

	reader, same := connected(t, false)
	defer reader.Close()
	out, _ = To(same, &kept)
	kept.unended = out.(*pipe).name
	_, err := To(same, &kept)
	same.Close()
	if text, _ := io.ReadAll(reader); string(text) != "\n" || kept.unended != "" {
		t.Errorf("the same pipe got %q, with %v", text, err)
	}
}

// Each run ends with its readers' death, while a later stage of their pipeline still holds the first line.
func TestRunsThatCatchUpKeepTheLinesThatTheyRepeat(t *testing.T) {
	var kept memo
	for _, page := range []string{"a\nb\n", "", "c\n", ""} {
		runInto(t, &kept, false, page, caughtUp)
	}
	if got := runInto(t, &kept, true, ""); got != "a\nb\nc\n" {
		t.Errorf("the last run delivered %q", got)
	}
}

// The reader of the first run deals with most of the kept lines, and then ends.
func TestAShortRunAdvancesByWhatItsReaderHasDealtWith(t *testing.T) {
	const count, dealtWith = 100_000, 80_000
	var kept memo
	for i := range count {
		kept.lines = fmt.Appendf(kept.lines, "%07d\n", i)
	}
	shortRun(t, &kept, dealtWith)
	var slow error
	if gained := count - strings.Count(runInto(t, &kept, true, ""), "\n"); gained < dealtWith*3/4 {
		slow = fmt.Errorf("the reader has dealt with %d lines, and the next run skips only %d", dealtWith, gained)
	}
	xfail.Known(t, "short runs of `watch` into a slow pipe advance at half the pace", slow)
}
