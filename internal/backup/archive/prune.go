package archive

import (
	"context"
	"path"
	"slices"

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
	var kept []*Copy
	for _, c := range m.Copies {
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
	for _, c := range m.Copies {
		files, err := c.AllFiles(ctx, s)
		if err != nil {
			return nil, err
		}
		for _, f := range append(files, c.Lists...) {
			used[path.Base(f.Name)] = true // A file system that ignores case may spell the table's folder otherwise.
		}
	}
	keep := func(name string) bool { return used[path.Base(name)] || !fileName.MatchString(name) }
	return slices.DeleteFunc(slices.Clone(names), keep), nil
}
