package cli

import (
	"encoding/json"
	"io"
	"os"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/cli/bulk"
)

// bookmark is the place that an import has reached. One without a path keeps nothing.
type bookmark struct {
	path string
	// Job tells this import from one of another file, or into another table.
	Job struct {
		Cluster        uint64
		Table          api.TableID
		Size, Modified int64
	}
	At bulk.Position
}

// findBookmark moves the file to where an earlier run of the same import stopped.
func findBookmark(file *os.File, cluster uint64, table *api.Table, restart bool) (*bookmark, error) {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return &bookmark{}, err
	}
	mark := &bookmark{path: file.Name() + ".resume"}
	mark.Job.Cluster, mark.Job.Table = cluster, table.Id
	mark.Job.Size, mark.Job.Modified = info.Size(), info.ModTime().UnixNano()
	var saved bookmark
	if text, err := os.ReadFile(mark.path); err == nil && !restart && json.Unmarshal(text, &saved) == nil && saved.Job == mark.Job {
		mark.At = saved.At
	}
	_, err = file.Seek(mark.At.Offset, io.SeekStart)
	return mark, err
}

// save gives up for good at its first failure.
func (b *bookmark) save(at bulk.Position) error {
	b.At = at
	if b.path == "" {
		return nil
	}
	err := writeWhole(b.path, func(w io.Writer) error { return json.NewEncoder(w).Encode(b) })
	if err != nil {
		b.path = ""
	}
	return err
}

func (b *bookmark) remove() {
	if b.path != "" {
		_ = os.Remove(b.path) // There is none if the input was empty.
	}
}
