package delivery

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func TestPipesAndSocketsAreRefusedAndDevicesAreNot(t *testing.T) {
	r, w, noPipe := os.Pipe()
	ends, noSocket := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	device, noDevice := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err := errors.Join(noPipe, noSocket, noDevice); err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer syscall.Close(ends[1])
	for file, want := range map[*os.File]error{w: ErrPipe, os.NewFile(uintptr(ends[0]), "socket"): ErrPipe, device: nil} {
		if _, err := To(file); !errors.Is(err, want) {
			t.Errorf("%s gets %v", file.Name(), err)
		}
		file.Close()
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
	out, err := To(file)
	if text, _ := os.ReadFile(path); err != nil || out != (synced{file}) || string(text) != "whole\ncu\n" {
		t.Fatalf("got %T and %v, and the file has %q", out, err, text)
	}
	var j journal
	err = synced{&j}.Deliver(t.Context(), []byte("a\n"))
	if err != nil || !slices.Equal(j, journal{"write", "sync"}) {
		t.Errorf("got %v and %v", j, err)
	}
}

func TestAPageIsSafeOnlyIfEveryStageOfItsCommandSucceeds(t *testing.T) {
	for line, want := range map[string]bool{
		"grep good": true, "grep bad": false, "cat | grep good | cat": true, "grep bad | cat": false, "cat | grep bad | cat": false,
		"grep bad; echo done": false, "(grep bad | cat) | cat": false, "{ grep bad || true; } | cat": true,
		"x=2.5; echo $((x + 1))\necho done": false, "grep good # a comment": true, "grep good <<E\ngood\nE": true, "grep bad && true": false,
	} {
		out, err := ToCommand(t.Context(), line, io.Discard, io.Discard)
		if err != nil {
			t.Fatal(err)
		}
		if err := out.Deliver(t.Context(), []byte("good\n")); (err == nil) != want {
			t.Errorf("%q gets %v", line, err)
		}
	}
}

func TestALineIsRefusedIfTheShellWouldPassOverAFailureInIt(t *testing.T) {
	for line, want := range map[string]bool{
		"a && b": true, "a; b && c": true, "awk '$1 && $2 { x; y }'; b": true, "if a && b; then c; fi; d": true, "a && b || true; c": true,
		"while a && b; do c; done": true, "a 2>&1; b": true, "jq -c .record | ./load": true, "a || { echo no; exit 1; }": true,
		`export A=1; B="$C" a "${D:-e}" $((1 + 2)) <<<"$F"`: true, `[[ -e f ]]; x="$(a | b)"; c "$x"`: true, "set -u; . ./env; a": true,
		"a && b; c": false, "a && b\nc": false, "(a && b; c) | d": false, "{ a && b; }; c": false, "if a; then b && c; fi; d": false,
		"while read x; do a && b; done": false, "a &": false, "a & wait": false, "a 'b": false, "a &>log": false,
		"tee >(a) | b": false, "b <(a)": false, "b > >(a)": false, `b "$(a)"`: false, "b `a`": false, "export x=$(a)": false, "x=$(a) b": false,
		"x=$(a) y=$(b)": false, "x=$(a)$(b)": false, "b ${x:-$(a)}": false, "b ${x:$(a)}": false, "b ${x/y/$(a)}": false, "b $(($(a)))": false,
		"b <<E\n$(a)\nE": false, "for x in $(a); do b; done": false, "x=$(a; b)": false, "(a; b) && c": false, "{ a; b; } || c": false,
		"if a; b; then c; fi": false, "f() { a; b; }; f && c": false, "while read x; do a; done && b": false, "! a; b": false,
		"{ a; } >missing/file; b": false, "set +e; a; b": false, "eval 'a && b; c'": false, "coproc a": false,
	} {
		if _, err := ToCommand(t.Context(), line, nil, nil); (err == nil) != want {
			t.Errorf("%q gets %v", line, err)
		}
	}
}

// Each form has a hole for another. A failing reader goes into every nesting of three.
func TestNoAcceptedLineHidesAFailure(t *testing.T) {
	forms := []string{
		"%s; true", "true; %s", "%s && true", "true && %s", "%s | true", "true | %s", "{ %s; }", "( %s )", "x=$( %s )", `: "$( %s )"`,
		"if true; then %s; fi", `for x in 1 2; do [ $x = 2 ] || { %s; }; done`,
	}
	lines, accepted := []string{"false"}, 0
	for range 3 {
		var outer []string
		for _, form := range forms {
			for _, line := range lines {
				outer = append(outer, fmt.Sprintf(form, line))
			}
		}
		lines = outer
	}
	outlet, err := ToCommand(t.Context(), "", nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	shell := outlet.(command)
	for _, shell.line = range lines {
		if checkLine(shell.line) != nil {
			continue
		}
		if accepted++; shell.Deliver(t.Context(), nil) == nil {
			t.Errorf("%q succeeds", shell.line)
		}
	}
	if accepted < len(lines)/3 {
		t.Errorf("only %d of %d lines are accepted", accepted, len(lines))
	}
}

func TestAPipelineIsRefusedWhereNoShellReportsItsFailure(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	for line, want := range map[string]bool{"a": true, "a || b": true, "a | b": false} {
		if _, err := ToCommand(t.Context(), line, nil, nil); (err == nil) != want {
			t.Errorf("%q gets %v", line, err)
		}
	}
}
