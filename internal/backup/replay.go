package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

const (
	defaultMemoryBytes = 1 << 30
	// heldRowBytes is what a change takes in memory besides its own bytes.
	heldRowBytes = 100
)

// replay works out a table's records at a moment. A key's record is that of its last change up to then, or else the one
// in the files of records. The changes are held in memory, for one span of hashes at a time.
type replay struct {
	store store.Store
	table *api.Table
	files []archive.File
	// The changes after baseUs and up to atUs count.
	baseUs, atUs int64
	// onlyChanges has it pass on just the keys that have changed, the deleted ones too.
	onlyChanges bool
	// receipt, unless nil, is given each change that counts and has one, even if a later change replaces it. Its calls do not overlap.
	receipt func(key, receipt []byte)
	// Unless shares is 0, it passes on only the changed keys whose hashes leave share when divided by that (shares.go).
	share, shares uint64

	workers     int
	memoryBytes int64
	// progress is told how many rows have been read. Its calls do not overlap.
	progress func(done, total int64)
}

// useRows takes some rows of a backup. Its calls may overlap.
type useRows func(context.Context, []*api.Change) error

func newReplay(ctx context.Context, s store.Store, c *archive.Copy, atUs int64) (*replay, error) {
	files, err := c.AllFiles(ctx, s)
	return replayOf(s, c, files, atUs), err
}

func replayOf(s store.Store, c *archive.Copy, files []archive.File, atUs int64) *replay {
	return &replay{
		store: s, table: c.SchemaAt(atUs), baseUs: c.BaseUs, atUs: atUs,
		files:   slices.DeleteFunc(files, func(f archive.File) bool { return f.FirstUs > atUs }),
		workers: DefaultWorkers, memoryBytes: defaultMemoryBytes, progress: func(int64, int64) {},
	}
}

// newReplayAfter returns the replay that takes a table from one of a copy's moments to a later one.
func newReplayAfter(ctx context.Context, s store.Store, c *archive.Copy, afterUs, atUs int64) (*replay, error) {
	files, err := c.ChangesAfter(ctx, s, afterUs)
	r := replayOf(s, c, files, atUs)
	r.baseUs, r.onlyChanges = afterUs, true
	return r, err
}

// run passes on each record once, in no order.
func (r *replay) run(ctx context.Context, emit useRows) error {
	var held, rows, done int64
	for _, f := range r.files {
		if rows += f.Rows; f.Kind == archive.Changes {
			held += f.RawBytes/int64(max(r.shares, 1)) + f.Rows*heldRowBytes
		}
	}
	passes := held/r.memoryBytes + 1
	advance := func(more int64) {
		done += more
		r.progress(done/passes, rows)
	}
	advance(0)
	for i := range uint32(passes) {
		p := &pass{replay: r, span: schema.Segment(i,
			uint32(passes)), emit: emit, advance: advance, last: map[string]lastChange{}}
		if err := p.eachFile(ctx, archive.Changes, p.noteChanges); err != nil {
			return err
		}
		if err := p.eachFile(ctx, archive.Records, p.emitUnchanged); err != nil {
			return err
		}
		if err := p.emitChanged(ctx); err != nil {
			return err
		}
	}
	return nil
}

// pass replays the keys of one span.
type pass struct {
	*replay
	span *api.HashSpan
	emit useRows
	// advance counts rows that have been read. It needs mu.
	advance func(rows int64)

	mu   sync.Mutex
	last map[string]lastChange // by shortened key
	// unreported is half of the changes' rows. They count as they are passed on, so that a pass shows progress until its end.
	unreported int64
}

// shorten returns a digest in place of a long key, so that none takes more than heldRowBytes allows for.
func shorten(key []byte) []byte {
	if len(key) < sha256.Size {
		return key
	}
	digest := sha256.Sum256(key)
	return digest[:]
}

// lastChange has no record if it is a delete, and then a key.
type lastChange struct {
	timeUs      int64
	version     api.LSN
	key, record []byte
}

func (p *pass) eachFile(ctx context.Context, kind archive.Kind, use useRows) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(p.workers)
	for _, f := range interleaved(p.filesOf(kind), p.workers) {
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
			if kind == archive.Changes {
				p.unreported += f.Rows / 2
				f.Rows -= f.Rows / 2
			}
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
	// Not by the hash that places the record, since one partition may have nearly all the changes.
	if hash := schema.Hash(key); hash < p.span.First || hash > p.span.Last {
		return nil, nil
	}
	return key, nil
}

func (p *pass) noteChanges(_ context.Context, changes []*api.Change) (err error) {
	keys := make([][]byte, len(changes))
	for i, c := range changes {
		if keys[i], err = p.keyOf(c); err != nil {
			return err
		}
		if p.shares > 0 && schema.Hash(keys[i])%p.shares != p.share {
			c.Key, c.Record = nil, nil // As for a delete, this share only leaves the key's older record out.
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, c := range changes {
		key := keys[i]
		if key == nil || c.TimeUs <= p.baseUs || c.TimeUs > p.atUs {
			continue
		}
		if c.TimeUs > p.last[string(shorten(key))].timeUs {
			p.last[string(shorten(key))] = lastChange{c.TimeUs, c.Version, bytes.Clone(c.Key), bytes.Clone(c.Record)}
		}
		if p.receipt != nil && len(c.Receipt) > 0 {
			p.receipt(key, slices.Concat(c.Receipt, c.ReceiptEnd))
		}
	}
	return nil
}

func (p *pass) emitUnchanged(ctx context.Context, records []*api.Change) error {
	unchanged := records[:0]
	for _, c := range records {
		key, err := p.keyOf(c)
		if err != nil {
			return err
		}
		if _, changed := p.last[string(shorten(key))]; key != nil && !changed {
			unchanged = append(unchanged, c)
		}
	}
	return p.emit(ctx, unchanged)
}

func (p *pass) emitChanged(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(p.workers)
	emit := func(records []*api.Change) {
		workers.Go(func() error {
			err := p.emit(ctx, records)
			p.report(int64(len(records)) / 2)
			return err
		})
	}
	var records []*api.Change
	size := 0
	for _, c := range p.last {
		if len(c.record) > 0 || p.onlyChanges {
			records = append(records, &api.Change{Key: c.key, Record: c.record, Version: c.version})
			size += len(c.key) + len(c.record) + heldRowBytes
		}
		if size >= defaultFileBytes {
			emit(records)
			records, size = nil, 0
		}
	}
	emit(records)
	err := workers.Wait()
	p.report(p.unreported)
	return err
}

func (p *pass) report(rows int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	rows = min(rows, p.unreported)
	p.unreported -= rows
	p.advance(rows)
}

// interleaved orders files for some workers. A backup reads DefaultWorkers shards at a time, so neighbouring files come from so
// few, and more workers would only queue at them. Those take other stretches of the list. Each stays in order, and so do a shard's keys.
func interleaved(files []archive.File, workers int) (ordered []archive.File) {
	stretches := (workers + DefaultWorkers - 1) / DefaultWorkers
	length := (len(files) + stretches - 1) / stretches
	for first := range length {
		for at := first; at < len(files); at += length {
			ordered = append(ordered, files[at])
		}
	}
	return ordered
}
