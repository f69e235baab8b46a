package dispatch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/parallel"
)

const (
	// loadBytes is what one command adds to a shard. A lane has only a few under way, and each takes a round of the log.
	// So smaller ones leave it idle, while larger ones hold up its lookups as they are copied.
	loadBytes = 512 << 10
	// A node refuses a message with many more fields than this.
	maxLoadRecords = 4096
	// One load calls on so many shards at a time.
	loadedShards = 128
)

// Load is records for a table that does not serve yet. Of those with one key the last counts.
type Load struct {
	Table   api.TableID
	Records [][]byte
	// Replaces has them take the place of those that earlier loads have brought. Otherwise a key that has one keeps it.
	Replaces bool
	// Loaded, unless nil, is given the token of each command, and one of its records. Its calls may overlap.
	Loaded func(token string, record []byte)
}

type loadRow struct {
	key, doc []byte
	hash     uint64
}

// Load gives each shard its records in key order. With an error it returns those that may not have arrived. They may be
// sent again, whatever became of them.
func (d *Dispatcher) Load(ctx context.Context, load Load) (left [][]byte, _ error) {
	table, err := d.loadedTable(ctx, load.Table)
	if err != nil {
		return load.Records, err
	}
	// An older node would tell no version, and then keep the earlier records.
	if refusal := version.Require(d.View().Format, version.TableLoads, "an import into an offline table"); refusal != nil && load.Replaces {
		return load.Records, refusal
	}
	shards, err := rowsByShard(table, load.Records)
	if err != nil {
		return load.Records, err
	}
	return sendAll(shards, loadedShards, func(rows []loadRow) ([][]byte, error) { return d.loadShard(ctx, load, inKeyOrder(rows)) })
}

func (d *Dispatcher) loadShard(ctx context.Context, load Load, rows []loadRow) (left [][]byte, err error) {
	// A try that comes late must not undo a later load. So each replaces only what was there before the first was sent.
	var through api.LSN
	if load.Replaces {
		var reply *api.WriteReply
		reply, err = d.sendLoad(ctx, spanOf(rows), &api.LoadRequest{Table: load.Table})
		through = reply.GetVersion()
	}
	if err != nil {
		left = docsOf(rows)
	} else {
		left, err = sendAll(commandsOf(rows), api.LoadsAtOnce, func(rows []loadRow) ([][]byte, error) {
			req := &api.LoadRequest{Table: load.Table, Records: docsOf(rows), ReplacesThrough: through}
			reply, err := d.sendLoad(ctx, spanOf(rows), req)
			if err != nil {
				return docsOf(rows), err
			} else if load.Loaded != nil {
				load.Loaded(reply.GetToken(), rows[0].doc)
			}
			return nil, nil
		})
	}
	if load.Records = left; errors.Is(err, errResharded) {
		return d.Load(ctx, load)
	}
	return left, err
}

// commandsOf cuts a shard's rows into requests.
func commandsOf(rows []loadRow) (commands [][]loadRow) {
	for len(rows) > 0 {
		n := 0
		for size := 0; n < min(len(rows), maxLoadRecords) && size < loadBytes; n++ {
			size += len(rows[n].doc)
		}
		commands, rows = append(commands, rows[:n]), rows[n:]
	}
	return commands
}

// sendAll sends groups of rows in turn, so many at a time. After the first failure it only gathers the records that are left.
func sendAll(groups [][]loadRow, atOnce int, send func([]loadRow) (left [][]byte, _ error)) (left [][]byte, err error) {
	var mu sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(atOnce)
	for _, rows := range groups {
		calls.Go(func() error {
			mu.Lock()
			failure := err
			mu.Unlock()
			var unsent [][]byte
			if failure == nil {
				unsent, failure = send(rows)
			} else {
				unsent = docsOf(rows)
			}
			mu.Lock()
			defer mu.Unlock()
			left, err = append(left, unsent...), cmp.Or(err, failure)
			return nil
		})
	}
	_ = calls.Wait() // None fails.
	return left, err
}

// CheckLoaded returns INVALID if a table that does not serve yet has lost the load of a token. The partition is that of one of its records.
func (d *Dispatcher) CheckLoaded(ctx context.Context, id api.TableID, partition []byte, token string) error {
	table, err := d.loadedTable(ctx, id)
	if err != nil {
		return err
	}
	hashed := &api.Table{Key: table.Key[:cmp.Or(int(table.PartitionFields), len(table.Key))]}
	key, err := schema.Key(hashed, partition)
	if err == nil {
		hash := schema.RecordHash(hashed, key)
		_, err = d.sendLoad(ctx, &api.HashSpan{First: hash, Last: hash}, &api.LoadRequest{Table: id, Tokens: []string{token}})
	}
	return err
}

func (d *Dispatcher) sendLoad(ctx context.Context, span *api.HashSpan, req *api.LoadRequest) (reply *api.WriteReply, _ error) {
	err := d.loads.Do(ctx, func(ctx context.Context) error {
		k := d.newCall()
		k.request.Load = req
		answer, err := k.doAtSpan(ctx, span, func(view *topology.View) (*api.Table, error) { return undropped(view, req.Table) })
		reply = answer.GetWrite()
		return err
	})
	return reply, err
}

func (d *Dispatcher) loadedTable(ctx context.Context, id api.TableID) (table *api.Table, _ error) {
	if err := d.resolve(ctx, d.Deadline(ctx, time.Now()), func(view *topology.View) (err error) {
		table, err = undropped(view, id)
		return err
	}); err != nil {
		return nil, WithCause(ctx, err)
	}
	return table, nil
}

func undropped(view *topology.View, id api.TableID) (*api.Table, error) {
	if table := view.Table(id); table != nil && !table.Dropping {
		return table, nil
	}
	return nil, &api.Error{Code: api.Error_NOT_FOUND, Reason: api.Error_NO_TABLE, Message: "the table has been dropped"}
}

// rowsByShard leaves out the shards that get nothing.
func rowsByShard(table *api.Table, records [][]byte) ([][]loadRow, error) {
	rows, places := make([]loadRow, len(records)), make([]int, len(records))
	parallel.For(len(records), func(i int) {
		if key, err := schema.Key(table, records[i]); err == nil {
			rows[i] = loadRow{key, records[i], schema.RecordHash(table, key)}
			places[i] = topology.Locate(table.Ranges, rows[i].hash)
		}
	})
	counts, shards := make([]int, len(table.Ranges)), make([][]loadRow, len(table.Ranges))
	for _, at := range places {
		counts[at]++
	}
	for i, at := range places {
		if rows[i].key == nil {
			_, err := schema.Key(table, records[i])
			return nil, err
		}
		shards[at] = append(slices.Grow(shards[at], counts[at]-len(shards[at])), rows[i])
	}
	return slices.DeleteFunc(shards, func(rows []loadRow) bool { return rows == nil }), nil
}

// inKeyOrder keeps the last row of each key. One shard's commands then have ranges of keys that lie apart.
func inKeyOrder(rows []loadRow) []loadRow {
	slices.SortStableFunc(rows, func(a, b loadRow) int { return bytes.Compare(a.key, b.key) })
	last := rows[:0]
	for i, row := range rows {
		if i+1 == len(rows) || !bytes.Equal(row.key, rows[i+1].key) {
			last = append(last, row)
		}
	}
	return last
}

func docsOf(rows []loadRow) [][]byte {
	docs := make([][]byte, len(rows))
	for i, row := range rows {
		docs[i] = row.doc
	}
	return docs
}

func spanOf(rows []loadRow) *api.HashSpan {
	span := &api.HashSpan{First: math.MaxUint64}
	for _, row := range rows {
		span.First, span.Last = min(span.First, row.hash), max(span.Last, row.hash)
	}
	return span
}
