package datadir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/sys/durable"
)

// The log and the data may be volumes of their own, and be mounted or restored in the wrong place.
// Another node's log would have this one act as that node's replicas, and another cluster's data
// would pass for this one's. So each holds a label: an empty file that is named after the store.
const labelPrefix = fingerprint.LabelPrefix

func (f *Dir) label() string { return fmt.Sprintf("%s%016x", labelPrefix, f.Store) }

// LabelParts labels the log and the data, once they exist and before anything is put in them.
func (f *Dir) LabelParts() error {
	for _, part := range []string{f.LogDir(), f.DataDir()} {
		err := os.WriteFile(filepath.Join(part, f.label()), nil, 0o600)
		if errors.Is(err, fs.ErrNotExist) {
			continue // A test keeps it on another file system.
		} else if err != nil {
			return err
		}
		if err := durable.SyncDir(part); err != nil {
			return err
		}
	}
	return nil
}

// checkLabels refuses a part that is another store's. It is left as it is, for it may be that store's only copy.
func (f *Dir) checkLabels() error {
	for _, part := range []string{f.LogDir(), f.DataDir()} {
		entries, _ := os.ReadDir(part) // A part that is missing is damage, which the node repairs.
		for _, e := range entries {
			if strings.HasPrefix(e.Name(), labelPrefix) && e.Name() != f.label() {
				return fmt.Errorf("%s belongs to another store (%s, not %s); put this node's own back, or move it aside to have it rebuilt",
					part, e.Name(), f.label())
			}
		}
	}
	return nil
}
