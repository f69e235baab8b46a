package fingerprint

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func TestNodesThatNoteTogetherKeepTheNotesBoundedWithoutAnError(t *testing.T) {
	const nodes = 8
	dir := t.TempDir()
	for i := range maxLeftNotes + 2*nodes {
		if err := os.WriteFile(filepath.Join(dir, fmt.Sprint("old", i)), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var noting sync.WaitGroup
	for i := range nodes {
		noting.Go(func() {
			if err := noteLeft(dir, fmt.Sprint("new", i)); err != nil {
				t.Error(err)
			}
		})
	}
	noting.Wait()
	if notes, err := os.ReadDir(dir); err != nil || len(notes) != maxLeftNotes {
		t.Errorf("%d notes are left: %v", len(notes), err)
	}
}
