package workload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/lab/history"
	"github.com/ledgerline/ledgerline/internal/network/grpcutil"
)

// Followers read the accounts' change feed, and back up the whole cluster, while the faults go on. The orders have no
// feed, so they keep their changes for the backup alone. A restored table goes into the history as a scan of
// its original that lasted as long as the backup's cut, which is just what a cut promises.
type Followers struct {
	*Workload
	place   store.Store
	running sync.WaitGroup
	stop    context.CancelFunc
	readers []*feedReader
	stream  *streamReader
	// troubles is the backup's until it has stopped.
	troubles error
	restores int
}

type feedReader struct {
	history.Feed
	req *api.ChangesRequest
	err error
}

// cut is a call of backup.Cut that succeeded.
type cut struct {
	history.Call
	atUs int64
}

// Follow must be called before the first write. The backup goes into a folder.
func (w *Workload) Follow(ctx context.Context, folder string) (*Followers, error) {
	place, err := store.Open(folder)
	if err == nil {
		feed := &api.SetChanges{Table: w.Accounts, Retention: &api.ChangeRetention{KeepS: 300 * 24 * 3600}}
		err = w.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: feed}})
	}
	if err != nil {
		return nil, err
	}
	f := &Followers{Workload: w, place: place}
	if f.stream, err = w.openStream(ctx); err != nil {
		return nil, err
	}
	ctx, f.stop = context.WithCancel(ctx)
	f.running.Go(func() { f.stream.follow(ctx) })
	for name, read := range map[string]func(context.Context, *feedReader){"an iterator": f.watch, "pages from any node": f.page} {
		r := &feedReader{Feed: history.Feed{Table: w.Accounts, Reader: name}, req: &api.ChangesRequest{Table: w.Accounts}}
		f.readers = append(f.readers, r)
		f.running.Go(func() { read(ctx, r) })
	}
	f.running.Go(func() { f.backUp(ctx) })
	return f, nil
}

func (f *Followers) take(r *feedReader, page *api.ChangesReply) {
	if r.req.Cursor == "" {
		r.Started = f.now()
	}
	r.Add(page.Changes, f.now())
	r.req.Cursor = page.Cursor
}

func (f *Followers) watch(ctx context.Context, r *feedReader) {
	for page, err := range f.Admin().Watch(ctx, r.req.CloneVT()) {
		if err == nil {
			f.take(r, page)
		} else if ctx.Err() == nil {
			r.err = err
		}
	}
}

// page begins late, with a snapshot.
func (f *Followers) page(ctx context.Context, r *feedReader) {
	r.Snapshot, r.req.Start, r.req.Limit, r.req.WaitMs = true, client.FromSnapshot, 200, 100
	Sleep(ctx, 5*time.Second)
	for n := 0; r.err == nil && Sleep(ctx, 200*time.Millisecond); n++ {
		call, cancel := context.WithTimeout(ctx, 2*time.Second)
		page, err := api.NewRecordsClient(f.nodes[n%len(f.nodes)]).Changes(call, r.req)
		if cancel(); err == nil {
			f.take(r, page)
		} else if refusal := grpcutil.FromStatus(err); refusal != nil && !errors.Is(refusal, client.ErrUnavailable) && !errors.Is(refusal, client.ErrOverloaded) {
			r.err = refusal
		}
	}
}

// backUp begins each cut as a new process would, and gives some up half way.
func (f *Followers) backUp(ctx context.Context) {
	for n := 0; f.troubles == nil && Sleep(ctx, 2*time.Second); n++ {
		call, cancel := context.WithTimeout(ctx, []time.Duration{time.Second, time.Minute, time.Minute}[n%3])
		made, err := f.cut(call)
		if cancel(); err != nil {
			f.Note("a cut of the backup has failed: %v", err)
		} else if n%3 == 1 {
			f.troubles = f.restore(context.WithoutCancel(ctx), f.tables()[n/3%len(f.tables())], made)
		} else if n%3 == 2 { // The next restore then begins from folded records, and a file that has changes on both sides.
			_, f.troubles = backup.Prune(context.WithoutCancel(ctx), f.place, time.UnixMicro(made.atUs).Add(-time.Second))
		}
	}
}

func (f *Followers) cut(ctx context.Context) (cut, error) {
	call := history.Call{Client: "backup", Sent: f.now()}
	b, err := backup.Open(ctx, f.Admin(), f.place, backup.Options{FileBytes: 16 << 10})
	if err == nil {
		err = b.Cut(ctx)
	}
	if call.Done = f.now(); err != nil {
		return cut{}, err
	}
	return cut{call, b.Manifest().ThroughUs}, nil
}

// restore is run again until it succeeds, as an operator would do.
func (f *Followers) restore(ctx context.Context, table string, made cut) error {
	f.restores++
	name := fmt.Sprint("restored", f.restores, "_", table)
	options := backup.RestoreOptions{At: time.UnixMicro(made.atUs), Tables: []string{table}, As: name, Shards: 2}
	var failedBuild error
	err := Await(ctx, func(ctx context.Context) error {
		restored, err := backup.Restore(ctx, f.Admin(), f.place, options)
		if restored.At.IsZero() {
			return err
		}
		failedBuild = err
		return nil
	})
	var pages []*api.ScanReply
	if err == nil {
		err = Await(ctx, func(context.Context) (err error) {
			pages, err = f.Caller("restore").scanPages(&api.ScanRequest{Table: name, Limit: 1000})
			return err
		})
	}
	if err == nil {
		err = f.giveOldVersions(ctx, table, made.atUs, pages)
	}
	if err != nil {
		return fmt.Errorf("restore %s: %w", name, err)
	}
	f.Note("restored %s", name)
	scan := history.Scan(made.Call, table, pages, nil)
	scan.Restored = true
	f.recorder.Op(scan)
	return errors.Join(f.checkBuilds(ctx, table, name, failedBuild), f.Alter(ctx, &api.AlterRequest{Change: &api.AlterRequest_DropTable{DropTable: name}}))
}

// checkBuilds wants every index ready but those that the mix builds and drops, whose values need not be unique.
func (f *Followers) checkBuilds(ctx context.Context, table, name string, failures error) error {
	for _, x := range f.FirstIndexes() {
		if failures != nil && x.Name.Table == table {
			if err := f.Admin().Table(name).Index(x.Name.Index).AwaitReady(ctx, nil); err != nil {
				return fmt.Errorf("restore %s: %w", name, err)
			}
		}
	}
	return nil
}

// giveOldVersions looks up each restored record in the backup, since the checker knows it by the version that it had.
func (f *Followers) giveOldVersions(ctx context.Context, table string, atUs int64, pages []*api.ScanReply) error {
	m, err := archive.Load(ctx, f.place)
	if err != nil {
		return err
	}
	_, copies, err := m.Choose(f.place, atUs, []string{table})
	if err != nil {
		return err
	}
	files, err := copies[0].AllFiles(ctx, f.place)
	versions := map[string]api.LSN{}
	for _, file := range files {
		changes, failure := file.Read(ctx, f.place)
		for _, c := range changes {
			if c.TimeUs <= atUs {
				versions[string(c.Record)] = max(versions[string(c.Record)], c.Version)
			}
		}
		err = errors.Join(err, failure)
	}
	for _, page := range pages {
		for i, doc := range page.Records {
			if page.Versions[i] = versions[string(doc)]; page.Versions[i] == 0 {
				err = errors.Join(err, fmt.Errorf("the backup does not have %v", history.Decode(doc)))
			}
		}
	}
	return err
}

// Stop is called once the faults are healed, and returns when no restore is under way.
func (f *Followers) Stop() {
	f.stop()
	f.running.Wait()
}

// Finish is called after the audit. It reads the feeds to their ends, and restores the last cut.
func (f *Followers) Finish(ctx context.Context) error {
	err := errors.Join(f.troubles, f.stream.finish(ctx))
	f.recorder.Feed(&f.stream.Feed)
	for _, r := range f.readers {
		for r.err == nil && r.Ended == 0 {
			asked := f.now()
			page, failure := f.Admin().Changes(ctx, r.req)
			if r.err = failure; failure == nil {
				if f.take(r, page); !page.More {
					r.Ended = asked
				}
			}
		}
		if f.recorder.Feed(&r.Feed); r.err != nil {
			err = errors.Join(err, fmt.Errorf("the feed, read by %s: %w", r.Reader, r.err))
		}
	}
	last, failure := f.cut(ctx)
	if failure != nil {
		return errors.Join(err, fmt.Errorf("the last cut of the backup: %w", failure))
	}
	return errors.Join(err, f.restore(ctx, f.Accounts, last), f.restore(ctx, f.Orders, last))
}
