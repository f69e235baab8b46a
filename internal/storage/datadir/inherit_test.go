package datadir

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestInheritedFilesOutlastAPowerCut(t *testing.T) {
	files := vfs.NewCrashableMem()
	paths := []string{"/new/node/identity.json", "/new/node/log.end", "/new/node/log/1.log", "/new/node/data/2.sst"}
	for _, path := range paths {
		must(t, files.MkdirAll(filepath.Dir(path), 0o700))
		file, err := files.Create(path, vfs.WriteCategoryUnspecified)
		must(t, err)
		_, err = file.Write([]byte("copied"))
		must(t, err)
		must(t, file.Close())
	}
	must(t, syncInherited(files, "/new/node"))
	after := files.CrashClone(vfs.CrashCloneCfg{})
	for _, path := range paths {
		if info, err := after.Stat(path); err != nil || info.Size() == 0 {
			t.Errorf("%s is lost or empty: %v", path, err)
		}
	}
}

func TestADisownedStoreIsACopyUntilItIsAdopted(t *testing.T) {
	dir := t.TempDir()
	f, err := Open(dir, "a")
	must(t, err)
	_, err = f.OpenFingerprint()
	must(t, err)
	if _, err := Disown(dir); err == nil {
		t.Fatal("the store of a running node was disowned")
	}
	f.Close()
	if _, err = Disown(dir); err != nil || !IsCopy(dir) {
		t.Fatalf("it still passes for the node's own: %v", err)
	}
	if _, err = Adopt(dir); err != nil || IsCopy(dir) {
		t.Fatalf("it is still a copy: %v", err)
	}
}
