package archive

import (
	"context"
	"errors"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/store"
)

// Fold is a copy's records as of a later moment, which take the place of its older files.
type Fold struct {
	// TableID and FromUs are the copy's.
	TableID api.TableID
	FromUs  int64
	Records []File
}

// FoldsInto reports whether the records as of a moment make the file needless.
func (f File) FoldsInto(atUs int64) bool { return f.LastUs <= atUs }

// Prune gives up the moments before one that the backup has reached. The folds are as of that moment.
func (m *Manifest) Prune(ctx context.Context, s store.Store, atUs int64, folds []Fold) error {
	m.PrunedUs = max(m.PrunedUs, atUs)
	m.Prunes++
	pruned := func(span Span) bool { return span.BeforeUs <= atUs }
	m.Unseen, m.Fast = slices.DeleteFunc(m.Unseen, pruned), slices.DeleteFunc(m.Fast, pruned)
	var kept []*Copy
	for _, c := range m.Copies {
		c.Doubts = slices.DeleteFunc(c.Doubts, pruned)
		switch {
		case c.ThroughUs >= atUs && c.FromUs < atUs:
			if err := c.beginAt(ctx, s, atUs, folds); err != nil {
				return err
			}
		case c.ThroughUs >= atUs, c.Cursors != nil:
		case c.GoneUs > atUs: // The table may still have existed, so a restore of all tables must not pass over it.
			c = &Copy{Table: c.Table, TableID: c.TableID, SinceUs: c.SinceUs, GoneUs: c.GoneUs}
		default:
			continue
		}
		kept = append(kept, c)
	}
	m.Copies = kept
	return nil
}

func (c *Copy) beginAt(ctx context.Context, s store.Store, atUs int64, folds []Fold) error {
	if at := slices.IndexFunc(folds, func(f Fold) bool { return f.TableID == c.TableID && f.FromUs == c.FromUs }); at >= 0 {
		files, err := c.AllFiles(ctx, s)
		if err != nil {
			return err
		}
		files = slices.DeleteFunc(files, func(f File) bool { return f.FoldsInto(atUs) })
		c.Lists, c.Files, c.BaseUs, c.Records = nil, slices.Concat(folds[at].Records, files), atUs, 0
		for _, f := range folds[at].Records {
			c.Records += f.Rows
		}
	}
	for len(c.Schemas) > 1 && c.Schemas[1].FromUs <= atUs {
		c.Schemas = c.Schemas[1:]
	}
	c.FromUs = atUs
	return nil
}

// Unused returns those of some names that are of a backup's files, but of none that the manifest has.
func (m *Manifest) Unused(ctx context.Context, s store.Store, names []string) ([]string, error) {
	used := map[string]bool{}
	unused := func() []string {
		keep := func(name string) bool { return used[fileID(name)] || !fileName.MatchString(name) }
		return slices.DeleteFunc(slices.Clone(names), keep)
	}
	// After most cuts the manifest itself names every new file, and after nearly all others its latest lists do.
	for _, afterUs := range []int64{math.MaxInt64, m.ThroughUs - time.Minute.Microseconds(), 0} {
		for _, c := range m.Copies {
			files, err := c.filesAndLists(ctx, s, afterUs)
			if err != nil {
				return nil, err
			}
			for _, f := range files {
				used[fileID(f.Name)] = true
			}
		}
		if len(unused()) == 0 {
			return nil, nil
		}
	}
	return unused(), nil
}

// fileID leaves out the table's folder, which a file system that ignores case may spell otherwise.
func fileID(name string) string { return path.Base(name) }

// Listing has the sizes of a store's files, as they were at some time. The zero Listing has none.
type Listing struct{ sizes map[string]int64 }

// NewListing takes what a store has listed.
func NewListing(sizes map[string]int64) Listing {
	l := Listing{make(map[string]int64, len(sizes))}
	for name, size := range sizes {
		l.sizes[strings.ToLower(name)] = size // A file system that ignores case may spell a folder otherwise.
	}
	return l
}

// Check returns a *Damage if the copy names a file which is not stored. It takes a listing's word for the files that have
// the right size in it, and reads the others, since the listing may be older than they are.
func (c *Copy) Check(ctx context.Context, s store.Store, listing Listing) error {
	files, err := c.AllFiles(ctx, s)
	for _, f := range files {
		if size, listed := listing.sizes[strings.ToLower(f.Name)]; err == nil && (!listed || size != f.Bytes) {
			_, err = f.get(ctx, s)
		}
	}
	return err
}

// Lacking checks each copy, and returns the *Damage of those that have any.
func (m *Manifest) Lacking(ctx context.Context, s store.Store, listing Listing) (map[*Copy]error, error) {
	lacking := map[*Copy]error{}
	for _, c := range m.Copies {
		err := c.Check(ctx, s, listing)
		if _, damaged := errors.AsType[*Damage](err); damaged {
			lacking[c] = err
		} else if err != nil {
			return nil, err
		}
	}
	return lacking, nil
}
