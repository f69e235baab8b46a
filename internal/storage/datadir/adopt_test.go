package datadir

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAdoptingAWrongPathMakesNoStore(t *testing.T) {
	dir := t.TempDir()
	for _, path := range []string{dir, filepath.Join(dir, "missing")} {
		if _, err := Adopt(path); err == nil || !strings.Contains(err.Error(), "holds no store") {
			t.Errorf("adopting %s ends with %v", path, err)
		}
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		t.Errorf("it has left %v", entries)
	}
}
