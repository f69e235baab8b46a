// Package store is where a backup's files lie: a folder, or a bucket of S3-compatible storage.
//
// It promises that a file appears whole or not at all, and is durable once Put has returned. All calls of one Store go to
// the same place, or fail.
package store

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/url"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
)

// ErrChanged says that somebody else has replaced a file since the caller read it.
var ErrChanged = errors.New("another backup or prune has written to the same place meanwhile")

// ErrTooLarge says that a file has more bytes than its reader expects.
var ErrTooLarge = errors.New("the file is too large")

// transferTimeout is for one file, so that a server that trickles, or a mount that hangs, cannot stop a backup for good.
const transferTimeout = 5 * time.Minute

// Store is safe for concurrent use. Names are relative, and have slashes.
type Store interface {
	Put(ctx context.Context, name string, data []byte) error
	// Get returns fs.ErrNotExist for a file that is not there, and ErrTooLarge without reading one that has over maxBytes.
	Get(ctx context.Context, name string, maxBytes int64) ([]byte, error)
	// Swap is Put if the file still holds old, or is still missing if old is nil. Otherwise it returns ErrChanged.
	Swap(ctx context.Context, name string, old, data []byte) error
	// List returns the sizes of the files whose names have one slash.
	List(ctx context.Context) (map[string]int64, error)
	// Delete succeeds for a file that is not there.
	Delete(ctx context.Context, name string) error
	// String names the place, without any secret.
	String() string
	// Site is a digest of where the place is, which tells apart two of one name. It stays the same if the place is emptied.
	// One place may have several, as when it is used from several machines.
	Site() uint64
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
	return &folder{path: path, reads: semaphore.NewWeighted(maxFolderReads)}, err
}

// readWithin reads a file that is said to have some size. That may be wrong, or -1 if it is not known.
func readWithin(file io.Reader, size, maxBytes int64) ([]byte, error) {
	if size > maxBytes {
		return nil, ErrTooLarge
	}
	data := bytes.NewBuffer(make([]byte, 0, max(size, 0)+bytes.MinRead))
	if n, err := data.ReadFrom(io.LimitReader(file, maxBytes+1)); err != nil {
		return nil, err
	} else if n > maxBytes {
		return nil, ErrTooLarge
	}
	return data.Bytes(), nil
}

// Bounded returns a store that reads no file of over maxBytes, whatever a manifest says.
func Bounded(s Store, maxBytes int64) Store { return bounded{s, maxBytes} }

type bounded struct {
	Store
	maxBytes int64
}

func (b bounded) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	return b.Store.Get(ctx, name, min(maxBytes, b.maxBytes))
}
