package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/internal/backup/store"
)

// Every cut stores the manifest, and a standby reads it several times a second. So it names only the latest files itself.

const listReaders = 16

// shorten moves a copy's files into a list if they are many, and perhaps its lists into another.
func (c *Copy) shorten(ctx context.Context, s store.Store, mayNest bool) error {
	if len(c.Files) >= listedFiles {
		list, err := c.putList(ctx, s, c.Files)
		if err != nil {
			return err
		}
		c.Lists, c.Files = append(c.Lists, list), nil
	}
	if mayNest && len(c.Lists) >= listedFiles {
		list, err := c.putList(ctx, s, c.Lists)
		if err != nil {
			return err
		}
		c.Lists = []File{list}
	}
	return nil
}

// putList returns a list whose LastUs is not 0, and no earlier than any of its files'.
func (c *Copy) putList(ctx context.Context, s store.Store, files []File) (File, error) {
	text, err := json.Marshal(files)
	if err != nil {
		return File{}, err
	}
	list := File{Kind: List, LastUs: max(c.LastUs, c.ThroughUs, 1)}
	err = list.put(ctx, s, c.Table, text)
	return list, err
}

// AllFiles returns a copy's files of records and of changes.
func (c *Copy) AllFiles(ctx context.Context, s store.Store) ([]File, error) {
	all, err := c.filesAndLists(ctx, s, 0)
	return slices.DeleteFunc(all, func(f File) bool { return f.Kind == List }), err
}

// ChangesAfter returns the files that have changes after a moment, in the order in which they were stored.
func (c *Copy) ChangesAfter(ctx context.Context, s store.Store, afterUs int64) ([]File, error) {
	all, err := c.filesAndLists(ctx, s, afterUs)
	return slices.DeleteFunc(all, func(f File) bool { return f.Kind != Changes || f.LastUs <= afterUs }), err
}

// filesAndLists does not open the lists that are known to end by some time.
func (c *Copy) filesAndLists(ctx context.Context, s store.Store, afterUs int64) ([]File, error) {
	return withListed(ctx, s, slices.Concat(c.Lists, c.Files), afterUs)
}

// withListed puts the files of each list after it.
func withListed(ctx context.Context, s store.Store, files []File, afterUs int64) (all []File, _ error) {
	listed := make([][]File, len(files))
	var readers errgroup.Group
	readers.SetLimit(listReaders)
	for i, f := range files {
		if f.Kind != List || cmp.Or(f.LastUs, math.MaxInt64) <= afterUs {
			continue
		}
		readers.Go(func() error {
			text, err := f.get(ctx, s)
			if err != nil {
				return err
			}
			if err := json.Unmarshal(text, &listed[i]); err != nil {
				return damaged(s, f.Name, err.Error())
			}
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	for i, f := range files {
		if all = append(all, f); listed[i] == nil {
			continue
		}
		inner, err := withListed(ctx, s, listed[i], afterUs)
		if err != nil {
			return nil, err
		}
		all = append(all, inner...)
	}
	return all, nil
}
