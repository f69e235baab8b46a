package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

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

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAFailedExportLeavesTheEarlierFileAsItWas(t *testing.T) {
	t.Chdir(t.TempDir())
	must(t, os.MkdirAll("volume/deep", 0o700))
	for link, target := range map[string]string{"link": "volume/backup", "chain": "link", "into": "volume/deep", "back": "into/../backup"} {
		must(t, os.Symlink(target, link))
	}
	export := func(path, text string, failure error) error {
		return writeWhole(path, func(w io.Writer) error {
			_, err := io.WriteString(w, text)
			return errors.Join(err, failure)
		})
	}
	for _, path := range []string{"link", "chain", "back", "into/../backup", "volume/backup"} { // The first leads nowhere yet.
		must(t, export(path, path, nil))
		if export(path, "half", io.ErrUnexpectedEOF) == nil {
			t.Errorf("%s: the failure was not reported", path)
		}
		text, _ := os.ReadFile("volume/backup")
		if files, _ := os.ReadDir("volume"); string(text) != path || len(files) != 2 {
			t.Errorf("%s: the backup holds %q, in %v", path, text, files)
		}
	}

	// As in `export t /dev/stdout >> file`.
	open, err := os.OpenFile("volume/backup", os.O_WRONLY|os.O_APPEND, 0)
	must(t, err)
	defer open.Close()
	must(t, export(fmt.Sprint("/dev/fd/", open.Fd()), " and more", nil))
	if text, _ := os.ReadFile("volume/backup"); string(text) != "volume/backup and more" {
		t.Errorf("an open file holds %q", text)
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
