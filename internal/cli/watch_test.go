package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoCursorPassesLinesThatNobodyHasConfirmed(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	defer w.Close()
	fresh, old := filepath.Join(t.TempDir(), "cursor"), filepath.Join(t.TempDir(), "cursor")
	if err := os.WriteFile(old+".last", []byte("a\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ command, cursorFile, refusal string }{
		{"", "", ""}, {"cat", fresh, ""}, {"", fresh, "--exec"}, {"cat", old, old + ".last"},
	} {
		_, err := (&remote{printer: printer{out: w}}).watchOutlet(t.Context(), c.command, c.cursorFile)
		if (err != nil) != (c.refusal != "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
