package archive

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/ledgerline/internal/backup/store"
)

// counted is a store in memory that counts its reads.
type counted struct {
	store.Store
	files map[string][]byte
	reads atomic.Int64
}

func (c *counted) Put(_ context.Context, name string, data []byte) error {
	c.files[name] = data
	return nil
}

func (c *counted) Get(_ context.Context, name string, _ int64) ([]byte, error) {
	if c.reads.Add(1); c.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	return c.files[name], nil
}

func TestALongBackupStaysCheapToCutAndToFollow(t *testing.T) {
	const cuts, everyUs = 3 * listedFiles * listedFiles, 500_000
	ctx, s, c := t.Context(), &counted{files: map[string][]byte{}}, &Copy{Table: "t"}
	m := &Manifest{Copies: []*Copy{c}}
	var names []string
	for cut := int64(1); cut <= cuts; cut++ {
		f := File{Kind: Changes, LastUs: cut * everyUs}
		if err := f.put(ctx, s, c.Table, fmt.Append(nil, cut)); err != nil {
			t.Fatal(err)
		}
		c.Files, c.LastUs, c.ThroughUs, m.ThroughUs, names = append(c.Files, f), f.LastUs, f.LastUs, f.LastUs, append(names, f.Name)
		err := c.shorten(ctx, s, true)
		before := s.reads.Load()
		unused, _ := m.Unused(ctx, s, []string{f.Name})
		latest, _ := c.ChangesAfter(ctx, s, f.LastUs-everyUs)
		if reads := s.reads.Load() - before; err != nil || len(unused) > 0 || !slices.Equal(latest, []File{f}) || reads > 6 {
			t.Fatalf("cut %d took %d reads, and has %v unused and %v as its changes: %v", cut, reads, unused, latest, err)
		}
	}
	all, err := c.AllFiles(ctx, s)
	if !slices.EqualFunc(all, names, func(f File, name string) bool { return f.Name == name }) || len(c.Lists) >= listedFiles {
		t.Fatalf("%d lists have %d files: %v", len(c.Lists), len(all), err)
	}
	if unused, err := m.Unused(ctx, s, slices.Collect(maps.Keys(s.files))); err != nil || len(unused) > 0 {
		t.Fatalf("a prune would delete %d files: %v", len(unused), err)
	}
}
