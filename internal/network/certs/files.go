package certs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// create writes a file that must not exist yet.
func create(path string, data []byte, mode fs.FileMode) error {
	return place(path, data, mode, os.Link)
}

// replace writes a file whether it exists or not.
func replace(path string, data []byte, mode fs.FileMode) error {
	return place(path, data, mode, os.Rename)
}

// place gives a file its name only once it is whole and durable.
func place(path string, data []byte, mode fs.FileMode, name func(from, to string) error) error {
	parent := filepath.Dir(path)
	if err := os.MkdirAll(parent, 0o700); err != nil {
		return err
	}
	temp, err := os.CreateTemp(parent, ".partial-*")
	if err != nil {
		return err
	}
	defer os.Remove(temp.Name())
	_, err = temp.Write(data)
	if err := errors.Join(err, temp.Chmod(mode), temp.Sync(), temp.Close()); err != nil {
		return err
	}
	if err := name(temp.Name(), path); err != nil {
		return err
	}
	dir, err := os.Open(parent)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
