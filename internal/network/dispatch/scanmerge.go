package dispatch

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
)

const (
	// spareRows is what each of several shards is asked for beyond its even part of a page.
	spareRows = 4
	// maxScanCalls bounds the calls that one scan has under way, and so the replies that it is not yet charged for.
	maxScanCalls = 16
	// Once the replies have this size, they lose the rows that cannot be in the page.
	trimBytes = 3 * scanPageBytes
)

// scanPart is what one shard has of a span.
type scanPart struct {
	// follow is nil unless the scan asks for changes.
	follow *api.Follow

	span  *api.HashSpan
	shard api.ShardID
	// unread is what is left of the shard's last reply, which had replyBytes.
	unread     []scanRow
	replyBytes int
	// Once the shard has been asked, more rows may lie after end, unless that is empty.
	end   []byte
	asked bool
	// stoppedEarly says that the last reply ended at a limit on work.
	stoppedEarly bool
	// widest is that of the last reply.
	widest uint32
}

type scanRow struct {
	key, record []byte
	version     api.LSN
}

// readMerged adds the next rows of a span that has several shards, in the order of their keys.
func (s *scan) readMerged(ctx context.Context) (spanEnded bool, _ error) {
	if err := s.refill(ctx); err != nil {
		return false, err
	}
	horizon := earliestEnd(s.parts)
	for _, row := range takeThrough(s.parts, horizon) {
		if s.full() {
			return false, nil
		}
		s.add(row)
	}
	s.at.after = horizon
	return horizon == nil, nil
}

// earliestEnd returns the key up to which the parts' rows are complete, or nil if no part has more.
func earliestEnd(parts []*scanPart) (horizon []byte) {
	for _, p := range parts {
		if p.endsBefore(horizon) {
			horizon = p.end
		}
	}
	return horizon
}

// pageEnd returns the key of the unread row that would fill the page, or nil if they all fit.
func (s *scan) pageEnd() []byte {
	var rows []scanRow
	for _, p := range s.parts {
		rows = append(rows, p.unread...)
	}
	slices.SortFunc(rows, func(a, b scanRow) int { return bytes.Compare(a.key, b.key) })
	size := 0
	for i, row := range rows {
		if size += len(row.record); i+1 >= min(s.rows, schema.MaxLimit) || size >= s.bytes {
			return row.key
		}
	}
	return nil
}

// trim drops the rows that cannot be in the page, once the replies take much memory. Each shard sends at least one row,
// so hundreds of shards may send far more than a page holds. A row shares its memory with its reply, so the rest are copied.
func (s *scan) trim() {
	held := 0
	for _, p := range s.parts {
		held += p.replyBytes
	}
	if held <= trimBytes {
		return
	}
	end := bytes.Clone(s.pageEnd())
	for _, p := range s.parts {
		var kept []scanRow
		p.replyBytes, p.end = 0, bytes.Clone(p.end)
		for _, row := range p.unread {
			if end != nil && bytes.Compare(row.key, end) > 0 {
				p.end = end
				break
			}
			kept = append(kept, scanRow{bytes.Clone(row.key), bytes.Clone(row.record), row.version})
			p.replyBytes += len(row.key) + len(row.record)
		}
		p.unread = kept
	}
}

// takeThrough returns the unread rows up to a key, or all if that is nil, in order.
func takeThrough(parts []*scanPart, horizon []byte) (rows []scanRow) {
	for _, p := range parts {
		for len(p.unread) > 0 && (horizon == nil || bytes.Compare(p.unread[0].key, horizon) <= 0) {
			rows, p.unread = append(rows, p.unread[0]), p.unread[1:]
		}
	}
	slices.SortFunc(rows, func(a, b scanRow) int { return bytes.Compare(a.key, b.key) })
	// An index shard that checks a row returns it where it is now, which may be on another shard as well.
	return slices.CompactFunc(rows, func(a, b scanRow) bool { return bytes.Equal(a.key, b.key) })
}

func (s *scan) add(row scanRow) {
	s.at.after = row.key
	s.rows--
	if s.req.Count {
		s.page.Count++
		return
	}
	s.bytes -= len(row.record)
	s.page.Records = append(s.page.Records, row.record)
	if row.version != 0 {
		s.page.Versions = append(s.page.Versions, row.version)
	}
}

// refill asks the shards whose rows have run out. Those include the one that had the earliest end.
func (s *scan) refill(ctx context.Context) error {
	empty := slices.DeleteFunc(slices.Clone(s.parts), func(p *scanPart) bool {
		return len(p.unread) > 0 || p.asked && len(p.end) == 0
	})
	rows := min(s.rows, schema.MaxLimit)
	return s.askInTurns(ctx, empty, min(rows/len(empty)+spareRows, rows), max(s.bytes/len(empty), 1))
}

func (s *scan) askInTurns(ctx context.Context, all []*scanPart, rows, size int) error {
	for parts := range slices.Chunk(all, maxScanCalls) {
		if err := s.charge(ctx); err != nil {
			return err
		}
		if err := s.askAll(ctx, parts, rows, size); err != nil {
			return err
		}
		s.trim()
	}
	return nil
}

// together makes so many calls side by side, and returns the first one's error.
func together(n int, call func(i int) error) error {
	errs := make([]error, n)
	var calls sync.WaitGroup
	for i := range n {
		calls.Go(func() {
			defer contain.Panic(contain.As(&errs[i]))
			errs[i] = call(i)
		})
	}
	calls.Wait()
	return cmp.Or(errs...)
}

func (s *scan) askAll(ctx context.Context, parts []*scanPart, rows, size int) error {
	replies := make([]*api.ScanReply, len(parts))
	s.lookBackMs = s.try.Ms()
	if err := together(len(parts), func(i int) (err error) {
		replies[i], err = s.ask(ctx, parts[i], rows, size)
		return err
	}); err != nil {
		return err
	}
	for i, reply := range replies {
		p := parts[i]
		p.asked, p.end, p.replyBytes, p.stoppedEarly = true, reply.GetCursor(), reply.SizeVT(), reply.GetStoppedEarly()
		p.unread, p.widest = make([]scanRow, len(reply.GetKeys())), reply.GetWidest()
		for at := range p.unread {
			p.unread[at] = scanRow{reply.Keys[at], itemAt(reply.Records, at), itemAt(reply.Versions, at)}
		}
		s.noteLag(reply)
	}
	return nil
}

func itemAt[T any](list []T, at int) (item T) {
	if at < len(list) {
		return list[at]
	}
	return item
}
