package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// Changes passes on every change that a backup has after a moment, a table at a time, and each key's in order. Where it has
// no unbroken run of a table's changes from then on, the table's records come first, without a time, and warn is told.
// The calls of emit do not overlap.
func Changes(ctx context.Context, s store.Store, afterUs int64, emit func(table string, c *api.Change) error, warn func(error)) error {
	m, err := archive.Load(ctx, s)
	if err == nil {
		err = m.Complete(s)
	}
	if err != nil {
		return err
	}
	if afterUs > m.ThroughUs {
		return fmt.Errorf("the backup ends at %s, before %s", archive.Moment(m.ThroughUs), archive.Moment(afterUs))
	}
	for _, c := range m.Copies {
		if c.GoneUs > afterUs {
			warn(fmt.Errorf("table %s was dropped by %s", c.Table, archive.Moment(c.GoneUs)))
		}
		if c.ThroughUs <= afterUs {
			continue
		}
		if slices.ContainsFunc(c.Schemas, func(d archive.Schema) bool { return d.FromUs > max(afterUs, c.FromUs) }) {
			warn(fmt.Errorf("the indexes or settings of table %s changed after that moment", c.Table))
		}
		table := c.SchemaAt(c.ThroughUs)
		withKey := func(change *api.Change) (err error) {
			if len(change.Key) == 0 {
				change.Key, err = keyDocument(table, change.Record)
			}
			return cmp.Or(err, emit(c.Table, change))
		}
		if c.FromUs > afterUs {
			warn(fmt.Errorf("the backup has the changes of table %s only from %s on, so all its records of that moment are listed first, without a time",
				c.Table, archive.Moment(c.FromUs)))
			if err := eachRecord(ctx, s, c, withKey); err != nil {
				return err
			}
		}
		if err := eachChange(ctx, s, c, max(afterUs, c.FromUs), c.ThroughUs, withKey); err != nil {
			return err
		}
	}
	return nil
}

func keyDocument(t *api.Table, record []byte) ([]byte, error) {
	key, err := schema.Key(t, record)
	if err != nil {
		return nil, err
	}
	return keys.Document(t.Key, key), nil
}

func eachRecord(ctx context.Context, s store.Store, c *archive.Copy, emit func(*api.Change) error) error {
	r, err := newReplay(ctx, s, c, c.FromUs)
	if err != nil {
		return err
	}
	var mu sync.Mutex
	return r.run(ctx, func(_ context.Context, records []*api.Change) error {
		mu.Lock()
		defer mu.Unlock()
		for _, record := range records {
			if err := emit(record); err != nil {
				return err
			}
		}
		return nil
	})
}

// eachChange relies on the order of the files, in which each segment's changes are as they were read.
func eachChange(ctx context.Context, s store.Store, c *archive.Copy, afterUs, throughUs int64, emit func(*api.Change) error) error {
	files, err := c.ChangesAfter(ctx, s, afterUs)
	if err != nil {
		return err
	}
	for _, f := range files {
		if f.FirstUs > throughUs {
			continue
		}
		changes, err := f.Read(ctx, s)
		if err != nil {
			return err
		}
		for _, change := range changes {
			if change.TimeUs <= afterUs || change.TimeUs > throughUs {
				continue
			}
			if err := emit(change); err != nil {
				return err
			}
		}
	}
	return nil
}
