package bulk

import (
	"context"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
)

// An offline table has no other writer, no unique index and no feed. So its lines need no request ids, and a batch may be
// sent any number of times, as long as the next one waits for it. Each shard gets its part as sorted tables.

const (
	// A batch for an offline table grows until it has about so many bytes for each shard, within these bounds. Its end
	// must not depend on the run, since a try of a killed run may still arrive, and must then bring nothing older.
	loadBytesPerShard, leastLoadBytes, mostLoadBytes = 1 << 20, 32 << 20, 128 << 20
	mostLoadLines                                    = 1 << 19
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
	_, l.refusal = r.offline.CheckLoaded(l.doc)
	for _, x := range r.offline.Locals {
		if l.refusal == nil {
			l.refusal = x.CheckTypes(nil, l.doc)
		}
	}
}

// load deals with every line of a batch.
func (r *importer) load(ctx context.Context, b *batch) error {
	r.at.Offline = true
	if err := r.Reached(r.at); err != nil {
		return err
	}
	load := client.Load{Table: r.Table.Id, Replaces: true, Records: make([][]byte, 0, len(b.lines))}
	load.Loaded = func(token string, doc []byte) { r.addWitness(&line{doc: doc}, token) }
	for _, l := range b.lines {
		if l.open() && l.refusal == nil {
			load.Records = append(load.Records, l.doc)
		}
	}
	// It goes on for as long as some of the records get through.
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
	for _, l := range b.lines {
		if l.open() {
			if l.refusal == nil {
				l.mark = written
			}
			r.count(l)
		}
	}
	r.at.Witnesses = r.written.list()
	return nil
}
