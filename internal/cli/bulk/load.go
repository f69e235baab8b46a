package bulk

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/fifo"
)

// An offline table has no other writer, no unique index and no feed. So its lines need no request ids, and a batch may be
// sent any number of times, as long as the next one waits for it. Each shard gets its part as sorted tables.
//
// Only lines with one key need that order. So the shards are divided among some streams, each of which goes on to the
// next batch as soon as it has ended the last. Otherwise the whole cluster would wait for each batch's slowest shard.

const (
	// A batch for an offline table grows until it has about so many bytes for each shard, within these bounds. Its end
	// must not depend on the run, since a try of a killed run may still arrive, and must then bring nothing older.
	loadBytesPerShard, leastLoadBytes, mostLoadBytes = 1 << 20, 32 << 20, 128 << 20
	mostLoadLines                                    = 1 << 19
	loadStreams                                      = 16
)

// Loader takes the records of an offline table.
type Loader interface {
	Load(context.Context, client.Load) (left [][]byte, _ error)
	CheckLoaded(_ context.Context, _ api.TableID, partition []byte, token string) error
}

func loadBatchSize(table *api.Table, after int64) (lines, bytes int64) {
	lines = min(max(after, batchLines), mostLoadLines)
	return lines, min(max(int64(table.CreatedShards)*loadBytesPerShard, leastLoadBytes), mostLoadBytes)
}

// checkLoaded leaves out the lines that a shard would refuse, since it would refuse all that come with them.
func (r *importer) checkLoaded(l *line) {
	var key []byte
	if key, l.refusal = r.offline.CheckLoaded(l.doc); l.refusal == nil {
		l.stream = uint8(topology.Locate(r.Table.Ranges, schema.RecordHash(r.Table, key)) * loadStreams / len(r.Table.Ranges))
	}
	for _, x := range r.offline.Locals {
		if l.refusal == nil {
			l.refusal = x.CheckTypes(nil, l.doc)
		}
	}
}

// loading is a batch that is on its way.
type loading struct {
	batch
	// Each stream's channel is closed once it has all of its part. After a failure it stays open.
	loaded [loadStreams]chan struct{}
	// done is closed once err is known.
	done chan struct{}
	err  error
}

// loadAll has at most two batches under way. The position stays before the earlier.
func (r *importer) loadAll(ctx context.Context, ahead *reading) error {
	ctx, cancel := context.WithCancel(ctx)
	var open []*loading
	defer func() {
		cancel()
		for _, l := range open {
			<-l.done
		}
	}()
	for more := true; more || len(open) > 0; {
		var done <-chan struct{}
		var read <-chan batch
		if len(open) > 0 {
			done = open[0].done
		}
		if more && len(open) < 2 {
			read = ahead.next
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-done:
			if err := r.endLoad(fifo.Pop(&open)); err != nil {
				return err
			}
		case b := <-read:
			if b.err = ahead.take(&b); b.err != nil || len(b.lines) == 0 {
				b.lines, b.last = nil, true // It fails in its turn, once the batch before it is counted.
			} else if !r.at.Offline {
				r.at.Offline = true
				if err := r.Reached(r.at); err != nil {
					return err
				}
			}
			more, open = !b.last, append(open, r.beginLoad(ctx, b, open))
		}
	}
	return nil
}

func (r *importer) beginLoad(ctx context.Context, b batch, earlier []*loading) *loading {
	l := &loading{batch: b, done: make(chan struct{})}
	var parts [loadStreams][][]byte
	for _, line := range b.lines {
		if line.open() && line.refusal == nil {
			parts[line.stream] = append(parts[line.stream], line.doc)
		}
	}
	streams, ctx := errgroup.WithContext(ctx)
	for i, records := range parts {
		l.loaded[i] = make(chan struct{})
		var after <-chan struct{}
		if len(earlier) > 0 {
			after = earlier[0].loaded[i]
		}
		streams.Go(func() error {
			if after != nil {
				select {
				case <-after:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			err := r.load(ctx, records)
			if err == nil {
				close(l.loaded[i])
			}
			return err
		})
	}
	go func() {
		l.err = cmp.Or(b.err, streams.Wait())
		close(l.done)
	}()
	return l
}

// load goes on for as long as some of the records get through.
func (r *importer) load(ctx context.Context, records [][]byte) error {
	load := client.Load{Table: r.Table.Id, Replaces: true, Records: records}
	load.Loaded = func(token string, doc []byte) { r.addWitness(&line{doc: doc}, token) }
	for len(load.Records) > 0 {
		left := len(load.Records)
		err := persist(ctx, func() (err error) {
			load.Records, err = r.Loader.Load(ctx, load)
			return err
		})
		if err != nil && (len(load.Records) == left || !mayPass(err) || ctx.Err() != nil) {
			return err
		}
	}
	return nil
}

func (r *importer) endLoad(l *loading) error {
	if l.err != nil || len(l.lines) == 0 {
		return l.err
	}
	for _, line := range l.lines {
		if line.open() {
			if line.refusal == nil {
				line.mark = written
			}
			r.count(line)
		}
	}
	r.at.Witnesses = r.written.list()
	if err := r.pass(&l.batch); err != nil {
		return err
	}
	return r.Reached(r.at)
}
