package fingerprint

import (
	"errors"
	"os"
	"path/filepath"
)

// One bad sector must not make a node's own directory count as a copy. So each fingerprint has a spare, which is replaced
// with it. The spare records its own identity, and then what the fingerprint says. It is read only if that is lost.
//
// Version 0.1.0 makes no spares. One of its backups, put over later files, would leave a spare that still fits.
// So a spare counts only in a store of data format 5. model/spare.pml checks that.

// SpareName is that of the spare.
const SpareName = Name + "-spare"

func (f *File) sparePath() string { return filepath.Join(filepath.Dir(f.path), SpareName) }

func (f *File) prepareSpare(mark content) error {
	return createTemp(f.sparePath(), func(temp string) ([]byte, error) {
		own, err := f.identify(temp)
		return append(content{Identity: own}.encode(), mark.encode()...), err
	})
}

// readSpare returns what the fingerprint said, if the spare is sound and is the very file that was made with it.
func (f *File) readSpare() (mark content, ok bool) {
	data, readErr := os.ReadFile(f.sparePath())
	actual, err := f.identify(f.sparePath())
	own, sound := decode(data[:len(data)/2])
	mark, ok = decode(data[len(data)/2:])
	fits := own.Identity == actual || own.Identity.fits(actual)
	return mark, ok && sound && fits && errors.Join(readErr, err) == nil
}
