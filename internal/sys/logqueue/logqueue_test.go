package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"
)

func TestAReaderThatHangsHoldsUpNobodyAndIsToldWhatItHasMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		var w *Writer
		w = New(pipe, func(lines int64) { fmt.Fprintln(w, "dropped", lines) })
		defer close(w.lines)
		const written = 2 * maxLines
		for i := range written {
			fmt.Fprintln(w, i)
		}
		read, dropped := 0, 0
		for lines := bufio.NewScanner(reader); dropped == 0 && lines.Scan(); {
			if lines.Text() == fmt.Sprint(read) {
				read++
			} else if _, err := fmt.Sscanf(lines.Text(), "dropped %d", &dropped); err != nil {
				t.Fatalf("line %d is %q", read, lines.Text())
			}
		}
		if read < maxLines || read+dropped != written {
			t.Errorf("%d lines were read and %d dropped, of %d", read, dropped, written)
		}
	})
}
