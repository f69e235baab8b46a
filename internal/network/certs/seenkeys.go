package certs

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/ledgerline/ledgerline/api"
)

// A program that revokes a key by the API writes nothing to the operator's directory. So that also has
// a file for each key that it has seen in a cluster, and one that is no longer there counts as revoked.

const seenKeysDir = "seen-keys"

// SeenKeys is what a directory has seen of its clusters' API keys.
type SeenKeys struct {
	dir     string
	records []os.DirEntry
}

// ReadSeenKeys must come before the keys for Update are fetched, or one that is made in between could pass for revoked.
func ReadSeenKeys(dir string) SeenKeys {
	records, _ := os.ReadDir(filepath.Join(dir, seenKeysDir)) // If it cannot be read, Update fails to write to it.
	return SeenKeys{dir, records}
}

// Update takes all the keys that a cluster has now.
func (s SeenKeys) Update(cluster uint64, keys []*api.APIKey) error {
	gone := map[string]bool{}
	for _, r := range s.records {
		if strings.HasPrefix(r.Name(), api.ClusterName(cluster)+"-") {
			gone[r.Name()] = true
		}
	}
	for _, key := range keys {
		if name := nameOfRecord(cluster, key); gone[name] {
			delete(gone, name)
		} else if err := replace(filepath.Join(s.dir, seenKeysDir, name), nil, 0o644); err != nil {
			return err
		}
	}
	for name := range gone {
		if err := replace(filepath.Join(s.dir, RevokedKeysDir, name), nil, 0o644); err != nil {
			return err
		}
		if err := os.Remove(filepath.Join(s.dir, seenKeysDir, name)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}
