package backup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/idtime"
)

const (
	pageRows = 10_000
	// A segment that has less than this part of a file keeps it until the cut, to share a file with the others.
	keptPart = 64
)

// errLostPlace says that a table has gone, or no longer has the changes that its copy needs.
var errLostPlace = errors.New("the backup has lost its place; if that goes on, raise --keep")

// table is a copy that is being written.
type table struct {
	*archive.Copy
	// listed is the table as the round first read it, and definitions are its latest up to the round's cut.
	listed      *api.Table
	definitions []archive.Dated
	segments    []*segment
	// erasBefore is the digest of its shards' eras from before the round chose its cut.
	erasBefore uint64
	// lost is why it has lost its place, or nil.
	lost atomic.Pointer[error]
}

// segment is one of equal parts of a table: a shard, as the table was when its copy began.
// Its buffers have all between the cursor in the manifest and its own.
type segment struct {
	number           int
	cursor           string
	records, changes archive.Buffer
	// eras is from its last page.
	eras uint64
}

func newTable(c *archive.Copy) *table {
	t := &table{Copy: c}
	for i, cursor := range c.Cursors {
		t.segments = append(t.segments, &segment{number: i, cursor: cursor})
	}
	return t
}

// eras returns a digest that changes when a shard may have lost writes, or 0 before data format 6.
func (t *table) eras() (digest uint64) {
	for _, s := range t.segments {
		if s.eras == 0 {
			return 0
		}
		digest += s.eras
	}
	return digest
}

func (s *segment) size() int { return s.records.Size() + s.changes.Size() }

func (b *Backup) readSegment(ctx context.Context, t *table, s *segment, untilUs int64) error {
	for more := true; more; {
		page, err := b.readPage(ctx, t, s, untilUs)
		if err != nil {
			return err
		}
		for _, c := range page.Changes {
			if c.TimeUs == 0 {
				s.records.Add(c)
			} else {
				s.changes.Add(c)
			}
		}
		first := s.cursor == ""
		s.cursor, s.eras, more = page.Cursor, page.Eras, page.InSnapshot || page.More && untilUs != 0
		b.mu.Lock()
		b.manifest.ReachedUs = max(b.manifest.ReachedUs, page.NowUs)
		b.manifest.IDsAhead = idtime.Union(b.manifest.IDsAhead, page.DecidedIds)
		t.LastStampMs = max(t.LastStampMs, page.LastStampMs)
		if first && page.EarlierCalls == nil { // The cluster is below data format 7.
			t.EarlierCalls = nil
		} else if t.EarlierCalls != nil && page.EarlierCalls != nil {
			t.EarlierCalls = idtime.JoinCalls(t.EarlierCalls, page.EarlierCalls)
		}
		b.mu.Unlock()
		if s.size() >= b.FileBytes || !more && s.size() >= b.FileBytes/keptPart {
			if err := b.flush(ctx, t, s); err != nil {
				return err
			}
		}
	}
	return nil
}

func (b *Backup) readPage(ctx context.Context, t *table, s *segment, untilUs int64) (page *api.ChangesReply, _ error) {
	req := &api.ChangesRequest{
		Table: t.Table, Cursor: s.cursor, Start: api.ChangesRequest_SNAPSHOT, Segment: uint32(s.number),
		Segments: uint32(len(t.segments)),
		Limit:    uint32(min(pageRows, b.FileBytes)), Backup: &api.BackupRead{UntilUs: untilUs},
	}
	if b.newTables != nil { // The cluster has data format 5.
		req.Backup.Table = t.TableID
	}
	err := persist(ctx, func() error {
		return b.pages.Do(ctx, func(ctx context.Context) (err error) {
			page, err = b.client.Changes(ctx, req)
			return err
		})
	})
	if err == nil && s.cursor == "" {
		if cursor, _ := changefeed.ParseCursor(page.Cursor); cursor.Table != t.TableID {
			err = client.ErrNoTable // Another table has taken the name.
		}
	}
	// A table whose hold has lapsed says that it has no feed, which is "invalid".
	if errors.Is(err, client.ErrNoTable) || errors.Is(err, client.ErrCursorExpired) ||
		errors.Is(err, client.ErrInvalid) {
		return nil, fmt.Errorf("table %s: %w (%w)", t.Table, errLostPlace, err)
	}
	return page, err
}

// flush stores what some segments have, in as few files as may be. Only then does the manifest get their cursors.
func (b *Backup) flush(ctx context.Context, t *table, segments ...*segment) error {
	for len(segments) > 0 {
		all, n := segments[0], 1
		if len(segments) > 1 {
			for all, n = new(segment), 0; n < len(segments) && all.size() < b.FileBytes; n++ {
				all.records.Append(&segments[n].records)
				all.changes.Append(&segments[n].changes)
			}
		}
		var files []archive.File
		for kind, buffer := range map[archive.Kind]*archive.Buffer{archive.Records: &all.records, archive.Changes: &all.changes} {
			if buffer.Size() == 0 {
				continue
			}
			file, err := buffer.Write(ctx, b.store, t.Table, kind)
			if err != nil {
				return err
			}
			files = append(files, file)
		}
		if err := b.noteFiles(ctx, t, segments[:n], files); err != nil {
			return err
		}
		segments = segments[n:]
	}
	return nil
}

func (b *Backup) noteFiles(ctx context.Context, t *table, segments []*segment, files []archive.File) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, s := range segments {
		t.Cursors[s.number], s.records, s.changes = s.cursor, archive.Buffer{}, archive.Buffer{}
	}
	t.Files = append(t.Files, files...)
	for _, f := range files {
		if t.LastUs = max(t.LastUs, f.LastUs); f.Kind == archive.Records {
			t.Records += f.Rows
			b.Progress(b.records())
		}
	}
	if len(files) == 0 || time.Since(b.savedAt) < saveInterval {
		return nil
	}
	b.savedAt = time.Now()
	return b.manifest.Save(ctx, b.store)
}

func (b *Backup) records() (sum int64) {
	for _, t := range b.tables {
		sum += t.Records
	}
	return sum
}
