package backup

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// A key's record at a moment is that of its last change up to then, or else the one in the snapshot. Only that one is
// loaded, so the order of loads does not matter. The changes are held in memory, for one span of hashes at a time.

const (
	defaultMemoryBytes = 1 << 30
	// heldRowBytes is what a change takes in memory besides its own bytes.
	heldRowBytes = 100
	// loadRows of the changed records are loaded by one worker.
	loadRows = 32 << 10
)

// pass restores the keys of one span.
type pass struct {
	*restore
	table *api.Table
	span  *api.HashSpan
	// advance counts rows that have been read. It needs mu.
	advance func(rows int64)

	mu   sync.Mutex
	last map[string]lastChange // by key
}

// lastChange has no record if it is a delete.
type lastChange struct {
	timeUs int64
	record []byte
}

func (r *restore) fill(ctx context.Context, t *target, table *api.Table) error {
	var held, rows, done int64
	for _, f := range t.files {
		if rows += f.Rows; f.Kind == archive.Changes {
			held += f.RawBytes + f.Rows*heldRowBytes
		}
	}
	passes := held/r.MemoryBytes + 1
	advance := func(more int64) {
		done += more
		r.Progress("Loading "+t.name, done/passes, rows)
	}
	advance(0)
	for i := range uint32(passes) {
		p := &pass{restore: r, table: table, span: schema.Segment(i, uint32(passes)), advance: advance, last: map[string]lastChange{}}
		if err := p.eachFile(ctx, t.files, archive.Changes, p.noteChanges); err != nil {
			return err
		}
		if err := p.eachFile(ctx, t.files, archive.Records, p.loadUnchanged); err != nil {
			return err
		}
		if err := p.loadChanged(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (p *pass) eachFile(ctx context.Context, files []archive.File, kind archive.Kind, use func(context.Context, []*api.Change) error) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(p.Workers)
	for _, f := range files {
		if f.Kind != kind {
			continue
		}
		workers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			rows, err := f.Read(ctx, p.store)
			if err == nil {
				err = use(ctx, rows)
			}
			p.mu.Lock()
			defer p.mu.Unlock()
			p.advance(f.Rows)
			return err
		})
	}
	return workers.Wait()
}

// keyOf returns nil for a key that is not this pass's.
func (p *pass) keyOf(c *api.Change) (key []byte, err error) {
	if len(c.Record) > 0 {
		key, err = schema.Key(p.table, c.Record)
	} else {
		key, err = schema.ExactKey(p.table, c.Key)
	}
	if err != nil {
		return nil, errors.Join(errors.New("a record of the backup does not fit its table"), err)
	}
	if hash := schema.RecordHash(p.table, key); hash < p.span.First || hash > p.span.Last {
		return nil, nil
	}
	return key, nil
}

func (p *pass) noteChanges(_ context.Context, changes []*api.Change) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range changes {
		key, err := p.keyOf(c)
		if err != nil {
			return err
		}
		if key != nil && c.TimeUs <= p.atUs && c.TimeUs > p.last[string(key)].timeUs {
			p.last[string(key)] = lastChange{c.TimeUs, bytes.Clone(c.Record)}
		}
	}
	return nil
}

func (p *pass) loadUnchanged(ctx context.Context, snapshot []*api.Change) error {
	records := make([][]byte, 0, len(snapshot))
	for _, c := range snapshot {
		key, err := p.keyOf(c)
		if err != nil {
			return err
		}
		if _, changed := p.last[string(key)]; key != nil && !changed {
			records = append(records, c.Record)
		}
	}
	return p.send(ctx, records)
}

func (p *pass) loadChanged(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(p.Workers)
	var records [][]byte
	send := func(records [][]byte) { workers.Go(func() error { return p.send(ctx, records) }) }
	for _, c := range p.last {
		if len(c.record) > 0 {
			records = append(records, c.record)
		}
		if len(records) == loadRows {
			send(records)
			records = nil
		}
	}
	send(records)
	return workers.Wait()
}

func (p *pass) send(ctx context.Context, records [][]byte) error {
	req := &api.LoadRequest{Table: p.table.Id, Records: records}
	if err := persist(ctx, func() (err error) {
		req.Records, err = p.client.Load(ctx, req)
		return err
	}); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.result.Records += int64(len(records))
	return nil
}
