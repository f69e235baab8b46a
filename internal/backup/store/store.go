// Package store is where a backup's files lie: a folder, or a bucket of S3-compatible storage.
//
// It promises that a file appears whole or not at all, and is durable once Put has returned. All calls of one Store go to
// the same place, or fail.
package store

import (
	"context"
	"errors"
	"net/url"
	"path/filepath"
	"strings"
)

// ErrChanged says that somebody else has replaced a file since the caller read it.
var ErrChanged = errors.New("another backup or prune has written to the same place meanwhile")

// Store is safe for concurrent use. Names are relative, and have slashes.
type Store interface {
	Put(ctx context.Context, name string, data []byte) error
	// Get returns fs.ErrNotExist for a file that is not there.
	Get(ctx context.Context, name string) ([]byte, error)
	// Swap is Put if the file still holds old, or is still missing if old is nil. Otherwise it returns ErrChanged.
	Swap(ctx context.Context, name string, old, data []byte) error
	// List returns the sizes of the files whose names have one slash.
	List(ctx context.Context) (map[string]int64, error)
	// Delete succeeds for a file that is not there.
	Delete(ctx context.Context, name string) error
	// String names the place, without any secret.
	String() string
}

// Open takes a path, a file:// URL or an s3:// URL. It touches nothing yet.
func Open(place string) (Store, error) {
	if strings.Contains(place, "://") {
		switch u, err := url.Parse(place); {
		case err == nil && u.Scheme == "s3":
			return openBucket(u)
		case err == nil && u.Scheme == "file" && u.Host == "":
			place = u.Path
		default: // The error of Parse would repeat the URL, which may hold a secret.
			return nil, errors.New("a backup's place is a folder, file:///FOLDER or s3://BUCKET/PREFIX")
		}
	}
	if place == "" {
		return nil, errors.New("name a folder or a bucket for the backup")
	}
	path, err := filepath.Abs(place)
	return &folder{path: path}, err
}
