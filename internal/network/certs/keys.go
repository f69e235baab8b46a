package certs

import (
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/ledgerline/ledgerline/api"
)

// RevokedKeysDir has a file for each API key that was revoked with a directory of certificates.
// Several operators' records can so be joined by copying.
const RevokedKeysDir = "revoked-keys"

// NoteRevokedKey records the revocation of an API key.
func NoteRevokedKey(dir string, cluster uint64, key *api.APIKey) error {
	return replace(revokedKeyFile(dir, cluster, key), nil, 0o644)
}

// KeyIsRevoked reports whether a directory has that record, or one of the other operators' within it. A later key of the same name has another id.
func KeyIsRevoked(dir string, cluster uint64, key *api.APIKey) (bool, error) {
	admins, err := os.ReadDir(filepath.Join(dir, "admins"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	dirs := []string{dir}
	for _, admin := range admins {
		if !admin.Type().IsRegular() {
			dirs = append(dirs, filepath.Join(dir, "admins", admin.Name()))
		}
	}
	for _, dir := range dirs {
		if _, err := os.Stat(revokedKeyFile(dir, cluster, key)); !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, nil
}

func revokedKeyFile(dir string, cluster uint64, key *api.APIKey) string {
	return filepath.Join(dir, RevokedKeysDir, fmt.Sprintf("%s-%d-%.100s", api.ClusterName(cluster), key.Id, url.PathEscape(key.Name)))
}
