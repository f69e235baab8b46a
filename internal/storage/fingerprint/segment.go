package fingerprint

import (
	"os"
	"path/filepath"
)

// An empty file names the segment to which the log is writing. A backup that is put over later files leaves two such
// notes, which shows the mixture. An adopted store has none until its node writes, so whatever has changed its files
// before then is not held against it.

// SegmentNotePrefix begins the name of that file. It is the one that the backups of earlier releases have.
const SegmentNotePrefix = "watermark-of-"

// NoteSegment names the segment that a log now writes to, given its path. The renewal that must follow makes that durable.
func NoteSegment(segment string) error {
	dir, note := filepath.Dir(segment), SegmentNotePrefix+filepath.Base(segment)+".note" // It must not end like a segment.
	if err := os.WriteFile(filepath.Join(dir, note), nil, 0o600); err != nil {
		return err
	}
	return unlinkOthers(dir, SegmentNotePrefix, note)
}

// NotesSegment reports whether a directory has such a note.
func NotesSegment(dir string) (bool, error) {
	notes, err := named(dir, SegmentNotePrefix)
	return len(notes) > 0, err
}

// ForgetSegment durably deletes a directory's notes of segments.
func ForgetSegment(dir string) error { return removeOthers(dir, SegmentNotePrefix) }
