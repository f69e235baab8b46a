package cli

import (
	"errors"
	"path/filepath"
	"testing"
)

func TestKeptLinesCountOnlyWithTheirCursorAndForm(t *testing.T) {
	for cursor, want := range map[string]string{"before": "a\n", "after": "a\n", "later": "", "": ""} {
		place := watchPlace{filepath.Join(t.TempDir(), "cursor"), true}
		if err := errors.Join(place.advance("before"), place.Save([]byte("a\n")), place.advance("after")); err != nil {
			t.Fatal(err)
		}
		if _, err := (watchPlace{place.cursorFile, false}).Load(); err == nil {
			t.Error("lines of JSON pass for text")
		}
		moved := saveCursor(place.cursorFile, cursor)
		if lines, err := place.Load(); string(lines) != want || errors.Join(moved, err) != nil {
			t.Errorf("with the cursor %q it keeps %q: %v", cursor, lines, err)
		}
	}
}
