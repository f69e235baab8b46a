package cli

import (
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// Exports and bookmarks are both written by writeWhole.
func TestWrittenFilesArePrivateThroughout(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0))
	for _, name := range []string{"new", "old", "link"} {
		dir := t.TempDir()
		if name != "new" {
			_ = os.WriteFile(filepath.Join(dir, "old"), nil, 0o666)
			_ = os.Symlink("old", filepath.Join(dir, "link"))
		}
		path := filepath.Join(dir, name)
		private := func(info os.FileInfo, err error) error {
			if err == nil && info.Mode().Perm() != 0o600 {
				t.Errorf("%s: %s has mode %v", name, info.Name(), info.Mode())
			}
			return err
		}
		if err := writeWhole(path, func(w io.Writer) error { return private(w.(*os.File).Stat()) }); err != nil {
			t.Fatal(err)
		}
		if err := private(os.Stat(path)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestParseExpiry(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	for text, hours := range map[string]float64{
		"12h": 12, "2d": 48, "2030-01-02": 24, "2030-01-01T05:00:00+02:00": 3,
		"0d": 0, "-1d": 0, "d": 0, "-1h": 0, "2029-12-31": 0, "soon": 0, "90": 0,
	} {
		if at, err := parseExpiry(text, now); (err != nil) != (hours == 0) || err == nil && at.Sub(now).Hours() != hours {
			t.Errorf("%s: got %v, %v", text, at, err)
		}
	}
}
