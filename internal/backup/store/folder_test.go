package store

import (
	"errors"
	"io/fs"
	"syscall"
	"testing"
	"testing/fstest"
)

// unlistable fails to list its folder "b".
type unlistable struct {
	fstest.MapFS
	err error
}

func (u unlistable) ReadDir(name string) ([]fs.DirEntry, error) {
	if name == "b" {
		return nil, u.err
	}
	return u.MapFS.ReadDir(name)
}

func TestAListingThatTheDiskCutsShortIsAnError(t *testing.T) {
	files := fstest.MapFS{"manifest": {}, "a/1": {}, "b/2": {}}
	if sizes, err := listSubfolders(unlistable{files, syscall.EIO}); !errors.Is(err, syscall.EIO) {
		t.Errorf("got %v and %v", sizes, err)
	}
	if sizes, err := listSubfolders(unlistable{files, syscall.EACCES}); err != nil || len(sizes) != 1 {
		t.Errorf("beside another user's folder, got %v and %v", sizes, err)
	}
}
