package node

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestALeaderRestsLongerAfterEachCrash(t *testing.T) {
	dir := t.TempDir()
	open := func(program string, later time.Duration) *crashes {
		return openCrashes(dir, program, time.Now().Add(later), slog.New(slog.DiscardHandler))
	}
	for _, want := range []time.Duration{0, 30, 60, 120, 240, 480, 960, 1800, 1800} {
		open("this", 0).NoteLeading(7)
		if c := open("this", 0); c.Rest(7) > want*time.Second || c.Rest(7) < want*time.Second/2 || c.Rest(8) != 0 || c.Repeated(7) {
			t.Fatalf("it rests for %v, want %d s; another for %v; closed: %v", c.Rest(7), int(want), c.Rest(8), c.Repeated(7))
		}
	}
	if rest := open("this", time.Hour).Rest(7); rest != 0 {
		t.Errorf("an hour later it rests for %v", rest)
	}
	if rest := open("another", 0).Rest(7); rest != 0 {
		t.Errorf("under another program it rests for %v", rest)
	}
	open("this", 25*time.Hour).NoteLeading(7)
	if rest := open("this", 0).Rest(7); rest != 0 {
		t.Errorf("after the first crash of another day it rests for %v", rest)
	}
}

func TestABuildThatIsInstalledAgainIsTheSameProgram(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ledgerline")
	install := func(content string, at time.Time) string {
		if err := errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chtimes(path, at, at)); err != nil {
			t.Fatal(err)
		}
		return programAt(path)
	}
	first, again, other := install("one", time.Unix(1, 0)), install("one", time.Unix(2, 0)), install("two", time.Unix(2, 0))
	if first != again || first == other {
		t.Errorf("one build is %s and %s, and another %s", first, again, other)
	}
}
