package bulk

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/record"
)

// A consistent export follows each segment's changes from before it scans that segment until all have been scanned. It
// then chooses a cut among the last changes (cut.go), and writes each record as the cut has it.
//
// The cut is at the end, because leaders keep the changes only in memory. A segment that loses some, in a failover or a
// split, is just scanned again, while the others are still followed.

const (
	// An export fails rather than scan one segment more often than this.
	maxScans = 20
	// A cut needs one round on a quiet table and three on a busy one. Only wrong clocks can make it need more.
	maxRounds = 64
	// followPause lies between two calls for a segment that had nothing more.
	followPause = 20 * time.Millisecond
	// followBytes is small enough that the changes of all readers pass a slow link within a call's timeout.
	followBytes = 256 << 10
	// The lines are written so many bytes at a time.
	outputBytes = 256 << 10
)

type consistentExport struct {
	cluster  Cluster
	table    *api.Table
	scan     scanner
	spool    spool
	segments []*exportedSegment

	counted struct {
		sync.Mutex
		records  int64
		progress func(records int64)
	}
}

type exportedSegment struct {
	number int
	// These belong to whoever scans the segment.
	rows    []spooled
	records int64
	scans   int

	// mu is held through each call for changes.
	mu     sync.Mutex
	reader uint64
	// from is nil while the segment needs a new scan, and lost then says why, unless it is the first.
	from    []*api.FollowPosition
	lost    error
	changes []spooled
}

// ExportConsistent writes every record of a table, with each transaction whole or not at all, and one owner for each
// unique value. It has every write that was acknowledged before it began. It needs data format 5.
//
// It writes nothing until it has read everything, which it keeps in a directory meanwhile. It tells progress how many
// records it has read, and at last how many it has written.
func ExportConsistent(
	ctx context.Context, cluster Cluster, table *api.Table, segments int, dir string, out io.Writer, progress func(records int64),
) error {
	e := &consistentExport{cluster: cluster, table: table, scan: newScanner(cluster), spool: spool{dir: dir, room: spoolMemoryBytes}}
	defer e.spool.close()
	e.counted.progress = progress
	for number := range segments {
		e.segments = append(e.segments, &exportedSegment{number: number, reader: rand.Uint64()})
	}
	for e.needsScans() {
		if err := e.scanBesideFollowing(ctx); err != nil {
			return err
		}
		if err := e.cut(ctx); err != nil {
			return err
		}
	}
	var records int64
	buffered := bufio.NewWriterSize(out, outputBytes)
	for _, s := range e.segments {
		if err := e.eachLine(s, func(line []byte) error {
			records++
			_, err := buffered.Write(line)
			return cmp.Or(err, ctx.Err())
		}); err != nil {
			return err
		}
	}
	progress(records)
	return buffered.Flush()
}

// needsScans may be called only while no segment is being read.
func (e *consistentExport) needsScans() bool {
	return slices.ContainsFunc(e.segments, func(s *exportedSegment) bool { return s.from == nil })
}

func (e *consistentExport) eachSegment(ctx context.Context, do func(context.Context, *exportedSegment) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxReaders)
	for _, s := range e.segments {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return do(ctx, s)
		})
	}
	return group.Wait()
}

// scanBesideFollowing scans the segments that need it. It ends with a round of calls for changes that began after that.
func (e *consistentExport) scanBesideFollowing(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	scanned := make(chan struct{})
	group.Go(func() error {
		err := e.eachSegment(ctx, e.scanIfNeeded)
		if err == nil {
			close(scanned)
		}
		return err
	})
	group.Go(func() (err error) {
		for err == nil {
			select {
			case <-scanned:
				return e.eachSegment(ctx, e.catchUp)
			case <-time.After(followPause):
				err = e.eachSegment(ctx, e.catchUp)
			}
		}
		return err
	})
	return group.Wait()
}

func (e *consistentExport) scanIfNeeded(ctx context.Context, s *exportedSegment) error {
	if began, err := e.beginFollowing(ctx, s); !began {
		return err
	}
	e.count(s, -s.records)
	s.rows = nil
	return e.scan.segment(ctx, e.table.Name, s.number, len(e.segments), func(page *api.ScanReply) (err error) {
		keys := make([][]byte, len(page.Records))
		for i, doc := range page.Records {
			if keys[i], err = schema.Key(e.table, doc); err != nil {
				return err
			}
		}
		kept, err := e.spool.add(keys, jsonLinesOf(page.Records))
		s.rows = append(s.rows, kept)
		e.count(s, int64(len(keys)))
		return err
	})
}

func (e *consistentExport) count(s *exportedSegment, records int64) {
	e.counted.Lock()
	defer e.counted.Unlock()
	s.records, e.counted.records = s.records+records, e.counted.records+records
	e.counted.progress(e.counted.records)
}

// beginFollowing reports false if the segment is followed already.
func (e *consistentExport) beginFollowing(ctx context.Context, s *exportedSegment) (began bool, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.from != nil {
		return false, nil
	}
	if s.scans++; s.scans > maxScans {
		return false, fmt.Errorf("a part of the table was read %d times, and each time some of its changes were missed: %w; "+
			"try again at a quieter time, take a backup, or use --as-read", maxScans, s.lost)
	}
	page, err := e.askForChanges(ctx, s)
	s.from, s.changes = page.GetTo(), nil
	return s.from != nil, err
}

// askForChanges returns nil, and notes why, if the segment needs a new scan.
func (e *consistentExport) askForChanges(ctx context.Context, s *exportedSegment) (*api.Followed, error) {
	var reply *api.ScanReply
	err := persist(ctx, func() (err error) {
		reply, err = e.cluster.Scan(ctx, &api.ScanRequest{
			Table: e.table.Name, Segment: uint32(s.number), Segments: uint32(len(e.segments)), MaxBytes: followBytes,
			Follow: &api.Follow{Table: e.table.Id, Reader: s.reader, From: s.from},
		})
		return err
	})
	if errors.Is(err, client.ErrCursorExpired) {
		s.lost, err = err, nil
	}
	return reply.GetFollowed(), err
}

// readChanges passes on a segment's part of all that has committed by now, unless the segment needs a new scan.
func (e *consistentExport) readChanges(ctx context.Context, s *exportedSegment, keep func([]*api.FollowedChange) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for more := s.from != nil; more; {
		page, err := e.askForChanges(ctx, s)
		if err == nil {
			err = keep(page.GetChanges())
		}
		if err != nil {
			return err
		}
		s.from, more = page.GetTo(), page.GetMore()
	}
	return nil
}

func (e *consistentExport) catchUp(ctx context.Context, s *exportedSegment) error {
	return e.readChanges(ctx, s, func(changes []*api.FollowedChange) error { return e.keep(s, changes) })
}

func (e *consistentExport) keep(s *exportedSegment, changes []*api.FollowedChange) error {
	if len(changes) == 0 {
		return nil
	}
	var keys, docs [][]byte
	for _, c := range changes {
		keys, docs = append(keys, c.Key), append(docs, c.Record)
	}
	kept, err := e.spool.add(keys, jsonLinesOf(docs))
	s.changes = append(s.changes, kept)
	return err
}

// cut keeps the last changes that the export is to have. If a segment turns out to need a new scan, it keeps all that it
// has read, since a later cut must begin from there.
func (e *consistentExport) cut(ctx context.Context) error {
	c := newCut()
	for complete := false; !complete && !e.needsScans(); {
		if c.rounds == maxRounds {
			return errors.New("unique values changed hands too fast for the export to end; check the nodes' clocks, and try again")
		}
		round := make([][]*api.FollowedChange, len(e.segments))
		if err := e.eachSegment(ctx, func(ctx context.Context, s *exportedSegment) error {
			return e.readChanges(ctx, s, func(changes []*api.FollowedChange) error {
				round[s.number] = append(round[s.number], changes...)
				return nil
			})
		}); err != nil {
			return err
		}
		complete = c.addRound(round)
	}
	kept, abandoned := make([][]*api.FollowedChange, len(e.segments)), e.needsScans()
	for _, change := range c.all {
		if change.taken || abandoned {
			kept[change.segment] = append(kept[change.segment], change.FollowedChange)
		}
	}
	return e.eachSegment(ctx, func(_ context.Context, s *exportedSegment) error { return e.keep(s, kept[s.number]) })
}

// eachLine visits a segment's records: those that have not changed, and then the others as they were last.
func (e *consistentExport) eachLine(s *exportedSegment, visit func(line []byte) error) error {
	toCome := map[string]int{}
	if err := e.spool.each(s.changes, func(key, _ []byte) error {
		toCome[string(key)]++
		return nil
	}); err != nil {
		return err
	}
	ifLast := func(key, line []byte) error {
		if toCome[string(key)] > 0 || len(line) == 0 {
			return nil
		}
		return visit(line)
	}
	if err := e.spool.each(s.rows, ifLast); err != nil {
		return err
	}
	return e.spool.each(s.changes, func(key, line []byte) error {
		toCome[string(key)]--
		return ifLast(key, line)
	})
}

// jsonLinesOf returns a line of JSON for each record, and nothing for one that is absent.
func jsonLinesOf(docs [][]byte) [][]byte {
	lines := make([][]byte, len(docs))
	for i, doc := range docs {
		if len(doc) > 0 {
			lines[i] = append(record.Doc(doc).AppendJSON(make([]byte, 0, len(doc)*3/2)), '\n')
		}
	}
	return lines
}
