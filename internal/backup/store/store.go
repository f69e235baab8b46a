// Package store is where a backup's files lie: a folder, or a bucket of S3-compatible storage.
//
// It promises that a file appears whole or not at all, and is durable once Put has returned.
package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
)

// Store is safe for concurrent use. Names are relative, and have slashes.
type Store interface {
	Put(ctx context.Context, name string, data []byte) error
	// Get returns fs.ErrNotExist for a file that is not there.
	Get(ctx context.Context, name string) ([]byte, error)
	// String names the place, without any secret.
	String() string
}

// Open takes a path, a file:// URL or an s3:// URL. It touches nothing yet.
func Open(place string) (Store, error) {
	if strings.Contains(place, "://") {
		switch u, err := url.Parse(place); {
		case err != nil:
			return nil, err
		case u.Scheme == "s3":
			return openBucket(u)
		case u.Scheme == "file" && u.Host == "":
			place = u.Path
		default:
			return nil, errors.New("a backup's place is a folder, file:///FOLDER or s3://BUCKET/PREFIX")
		}
	}
	if place == "" {
		return nil, errors.New("name a folder or a bucket for the backup")
	}
	path, err := filepath.Abs(place)
	return folder(path), err
}

// folder lets only its owner read what it is given.
type folder string

func (f folder) String() string { return string(f) }

func (f folder) path(name string) (string, error) {
	local, err := filepath.Localize(name)
	if err != nil {
		return "", fmt.Errorf("%q is no name for a file of a backup", name)
	}
	return filepath.Join(string(f), local), nil
}

func (f folder) Get(_ context.Context, name string) ([]byte, error) {
	path, err := f.path(name)
	if err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

func (f folder) Put(_ context.Context, name string, data []byte) error {
	path, err := f.path(name)
	if err != nil {
		return err
	}
	dir := filepath.Dir(path)
	if err := makeDir(dir); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, "*.partial")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncDir(dir)
}

// makeDir is os.MkdirAll, but syncs the parent of each folder that it makes.
func makeDir(dir string) error {
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := makeDir(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.Mkdir(dir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDir(filepath.Dir(dir))
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
