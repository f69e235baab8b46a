package delivery

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"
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

// The reader has a buffer of its own, and dies with some line in its hands.
func TestNoLineThatAReaderHasYetToDealWithPassesForSafe(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		r, w := connected(t, seed%2 == 0)
		dealtWith, lines := rng.IntN(200), bufio.NewReaderSize(r, 16<<rng.IntN(12))
		go func() {
			defer r.Close()
			for range dealtWith + 1 {
				_, _ = lines.ReadString('\n')
			}
		}()
		out, err := To(w, new(memo))
		if p, isPipe := out.(*pipe); isPipe {
			p.stay = time.Hour
		}
		const mostLines = 20
		written, safe := 0, 0
		for err == nil {
			n := rng.IntN(mostLines)
			written += n
			through := written
			err = out.Deliver(t.Context(), bytes.Repeat([]byte("a change\n"), n), func() error {
				safe = through
				return nil
			})
		}
		if w.Close(); safe > dealtWith || safe < dealtWith-2*mostLines {
			t.Fatalf("seed %d: %d lines pass for safe, and the reader has dealt with %d", seed, safe, dealtWith)
		}
	}
}

type memo []byte

func (m *memo) Load() ([]byte, error) { return *m, nil }

func (m *memo) Save(line []byte) error {
	*m = line
	return nil
}

// Each run's reader takes all that comes. The first may still be at work on its last line when the cursor passes that.
func TestALineThatMayNotHaveBeenDealtWithIsDeliveredAgain(t *testing.T) {
	var kept memo
	for i, run := range []struct {
		page, want string
		finishes   bool
	}{{"a\nb\n", "a\nb\n", false}, {"", "b\n", false}, {"c\n", "b\nc\n", false}, {"", "c\n", true}, {"", "", true}} {
		r, w := connected(t, false)
		read := make(chan []byte)
		go func() {
			defer r.Close()
			text, _ := io.ReadAll(r)
			read <- text
		}()
		out, err := To(w, &kept)
		out.(*pipe).stay = 0
		passed := false
		pass := func() error {
			passed = true
			return nil
		}
		err = errors.Join(err, out.Deliver(t.Context(), []byte(run.page), pass), out.Deliver(t.Context(), nil, pass))
		if run.finishes {
			err = errors.Join(err, out.Finish(t.Context()))
		}
		w.Close()
		if got := <-read; err != nil || !passed || string(got) != run.want {
			t.Fatalf("run %d delivered %q, and ended with %v; the cursor has passed: %v", i, got, err, passed)
		}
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
