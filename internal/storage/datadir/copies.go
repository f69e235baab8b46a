package datadir

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/ledgerline/ledgerline/internal/storage/reread"
)

// The identity and the view are each kept twice. No other node can say which store a directory
// holds, and a view from elsewhere could be older than the one by which a replica was deleted.
const copySuffix = ".copy"

// replaceTwice writes the original first, so that it is never the older of the two.
func (f *Dir) replaceTwice(name string, data []byte) error {
	if err := f.replace(name, data); err != nil {
		return err
	}
	return f.replace(name+copySuffix, data)
}

// readEither offers a file's copy to accept, then the file, and if need be the copy again. It then makes the two the same.
// A bad sector in one is like any other damage to it: nothing was done by a version that only one of them has.
func (f *Dir) readEither(name string, accept func([]byte) bool) error {
	original, originalErr := os.ReadFile(f.path(name))
	second, secondErr := os.ReadFile(f.path(name + copySuffix))
	for _, err := range []error{originalErr, secondErr} {
		if err != nil && !errors.Is(err, os.ErrNotExist) && !reread.IsIOError(err) {
			return err // A file that cannot be read may be sound, and the later of the two.
		}
	}
	secondSound := secondErr == nil && accept(second)
	switch {
	case originalErr == nil && accept(original):
		if !secondSound {
			f.Damage = append(f.Damage, fmt.Errorf("%s is damaged or missing, and is restored from the original", f.path(name+copySuffix)))
		}
		if bytes.Equal(original, second) {
			return nil
		}
		return f.replace(name+copySuffix, original)
	case secondSound && accept(second):
		f.Damage = append(f.Damage, fmt.Errorf("%s is damaged or missing, and is restored from its copy", f.path(name)))
		return f.replace(name, second)
	}
	for _, err := range []error{originalErr, secondErr} {
		if reread.IsIOError(err) {
			return err // The storage may be away, and come back with both.
		}
	}
	return fmt.Errorf("both %s and its copy are corrupt or missing; %s", name, remedy)
}
