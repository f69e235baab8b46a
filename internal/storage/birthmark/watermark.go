package birthmark

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// A snapshot of the volume reads the birthmark unseen. If the node crashes before the next renewal, and the snapshot's
// files are put over its own, the birthmark still fits. But such a restore takes nothing back unless it rewrites the
// segment to which the log was writing. So that segment has a watermark: a block that is reserved far beyond its end.
// No copy has the block, and whatever rewrites a file truncates or replaces it, which frees the block. A chown does not.
// An empty file says which segment must have one, and is made only once the block is durable.

// WatermarkPrefix begins the name of that file.
const WatermarkPrefix = "watermark-of-"

// The name must not end like a segment's.
func watermarkNote(segment string) string { return WatermarkPrefix + segment + ".note" }

// Watermark durably marks the segment that a log now writes to, given its path.
// The error is errors.ErrUnsupported if the file system cannot keep or show such a mark.
func Watermark(segment string) error {
	dir, note := filepath.Dir(segment), watermarkNote(filepath.Base(segment))
	if inMemory(dir) { // It has no snapshots, and no other machine reads it.
		return nil
	}
	if err := reserve(segment); err != nil {
		return err
	}
	if err := os.WriteFile(filepath.Join(dir, note), nil, 0o600); err != nil {
		return err
	}
	return removeOthers(dir, WatermarkPrefix, note)
}

// ForgetWatermarks has no segment in a directory need a watermark any more.
func ForgetWatermarks(dir string) error { return removeOthers(dir, WatermarkPrefix) }

// Rewritten reports whether a segment in a directory has lost its watermark.
func Rewritten(dir string) (bool, error) {
	notes, err := named(dir, WatermarkPrefix)
	for _, note := range notes {
		segment := strings.TrimSuffix(strings.TrimPrefix(note, WatermarkPrefix), filepath.Ext(note))
		if has, err := isReserved(filepath.Join(dir, segment)); !has && !errors.Is(err, fs.ErrNotExist) {
			return err == nil, err
		}
	}
	return false, err
}
