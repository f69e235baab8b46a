package pebblekv

import "github.com/cockroachdb/pebble/v2/vfs"

// strictFS reports a failed sync of a directory as it would any other failure of the disk. Pebble would panic at some of them.
type strictFS struct {
	vfs.FS
	engine *Engine
}

func (s strictFS) OpenDir(path string) (vfs.File, error) {
	dir, err := s.FS.OpenDir(path)
	if err != nil {
		return nil, err
	}
	return strictDirectory{dir, s.engine}, nil
}

// GetDiskUsage keeps a failure from stopping the node as a background error. Pebble only ranks compactions by the answer.
func (s strictFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := s.FS.GetDiskUsage(path)
	if err != nil {
		err = vfs.ErrUnsupported
	}
	return usage, err
}

type strictDirectory struct {
	vfs.File
	engine *Engine
}

func (d strictDirectory) Sync() error {
	d.engine.must(d.File.Sync())
	return nil
}
