package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	// initFile is an operator's permission to bootstrap one cluster. Joining any cluster uses it up.
	initFile = "INIT"
	// haltFile says why the store must not be served. It outlasts the process, or a
	// supervisor's restarts would each serve it for a moment.
	haltFile = "HALTED"
)

// Init permits the node of a data directory to bootstrap a cluster. The node may be running.
func Init(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, viewFile)); err == nil {
		return fmt.Errorf("%s already belongs to a cluster", dir)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, initFile), nil, 0o600)
}

// Initialized reports whether Init's permission is still there.
func (f *Dir) Initialized() bool { return f.has(initFile) }

// UseUpInit durably takes that permission away.
func (f *Dir) UseUpInit() error { return f.remove(initFile) }

// Halt durably notes why the store must not be served.
func (f *Dir) Halt(why error) error { return f.replace(haltFile, []byte(why.Error())) }

// Halted returns the reason that Halt has noted, or nil.
func (f *Dir) Halted() error {
	why, err := os.ReadFile(f.path(haltFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.New(string(why))
}

// Resume undoes Halt.
func (f *Dir) Resume() error { return f.remove(haltFile) }

func (f *Dir) remove(name string) error {
	err := os.Remove(f.path(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return syncDir(f.dir)
}
