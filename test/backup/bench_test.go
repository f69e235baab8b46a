package backup_test

import (
	"flag"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/lab/quillmart"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

var (
	rows  = flag.Int64("rows", 20_000_000, "records for the benchmark, of which a tenth are accounts")
	nodes = flag.Int("nodes", 9, "nodes for the benchmark")
)

// BenchmarkRestoreAndBackup makes up a backup of the shop, since to write so many records one by one takes several
// times as long.
//
//	go test ./test/backup -run '^$' -bench . -benchtime 1x -timeout 0
func BenchmarkRestoreAndBackup(b *testing.B) {
	r, ctx, binary := rig{TB: b}, b.Context(), filepath.Join(b.TempDir(), "ledgerline")
	r.check(exec.CommandContext(ctx, "go", "build", "-o", binary, "../../cmd/ledgerline").Run())
	cluster, err := local.Start(ctx, local.Config{Binary: binary, Dir: b.TempDir(), Nodes: *nodes, OwnCPUs: true})
	r.check(err)
	defer cluster.Stop()
	r.Client, err = client.Dial(ctx, client.Config{Addresses: cluster.Addresses()})
	r.check(err)
	defer r.Close()
	made := r.makeUpBackup()

	began, step := time.Now(), ""
	progress := func(next string, _, _ int64) {
		if next != step {
			step = next
			b.Logf("%5.1f s: %s", time.Since(began).Seconds(), step)
		}
	}
	r.check(r.restore(made, backup.RestoreOptions{Progress: progress}))
	b.Logf("restored %d records in %.1f s", *rows, time.Since(began).Seconds())
	b.ReportMetric(float64(*rows)/time.Since(began).Seconds(), "restored/s")

	began = time.Now()
	again, err := backup.Open(ctx, r.Client, r.folder(), backup.Options{})
	r.check(err)
	r.check(again.Cut(ctx))
	b.ReportMetric(float64(*rows)/time.Since(began).Seconds(), "backed-up/s")
	if copies := again.Manifest().Copies; copies[0].Records+copies[1].Records != *rows {
		b.Errorf("the backup has %d and %d records", copies[0].Records, copies[1].Records)
	}
}

// makeUpBackup backs up the empty shop, and adds the files that it would have if it were full.
func (r rig) makeUpBackup() store.Store {
	place, size := r.folder(), quillmart.OneMachine
	size.Accounts, size.Orders = *rows/10, *rows-*rows/10
	data := quillmart.NewData(size, 1)
	r.check(quillmart.Shop{Cluster: r.Client}.Create(r.Context(), quillmart.FullLayout))
	empty := r.open(place)
	r.check(empty.Cut(r.Context()))
	for _, c := range empty.Manifest().Copies {
		r.check(r.Table(c.Table).Drop(r.Context()))
		if c.Table == quillmart.Orders {
			r.makeUpFiles(place, c, size.Orders, func(id int64) record.Doc { return data.Order(id).Doc() })
		} else {
			r.makeUpFiles(place, c, size.Accounts, func(id int64) record.Doc { return data.Account(id).Doc() })
		}
	}
	r.check(empty.Manifest().Save(r.Context(), place))
	return place
}

func (r rig) makeUpFiles(place store.Store, c *archive.Copy, count int64, doc func(id int64) record.Doc) {
	table, bySegment := c.Schemas[0].Table.Table, map[uint64][]int64{}
	for id := range count {
		key, err := schema.ExactKey(table, record.Doc{}.With("id", record.Int(id+1)))
		if err != nil {
			r.Fatal(err)
		}
		first := schema.SegmentAt(schema.RecordHash(table, key), table.CreatedShards).First
		bySegment[first] = append(bySegment[first], id+1)
	}
	var writers errgroup.Group
	writers.SetLimit(backup.DefaultWorkers)
	files := make(chan archive.File, count/1000+schema.MaxShards)
	for _, ids := range bySegment {
		writers.Go(func() error {
			var buffer archive.Buffer
			for i, id := range ids {
				if buffer.Add(&api.Change{Record: doc(id), Version: 1}); buffer.Size() < 8<<20 && i < len(ids)-1 {
					continue
				}
				file, err := buffer.Write(r.Context(), place, c.Table, archive.Records)
				if err != nil {
					return err
				}
				files <- file
				buffer = archive.Buffer{}
			}
			return nil
		})
	}
	r.check(writers.Wait())
	close(files)
	for file := range files {
		c.Files = append(c.Files, file)
	}
}
