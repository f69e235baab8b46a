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
)

// scanPart is what one shard has of a span.
type scanPart struct {
	span  *api.HashSpan
	shard api.ShardID
	// unread is what is left of the shard's last reply, which had replyBytes.
	unread     []scanRow
	replyBytes int
	// Once the shard has been asked, more rows may lie after end, unless that is empty.
	end   []byte
	asked bool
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
	// The rows are complete only up to the earliest end of a part that has more.
	var horizon []byte
	for _, p := range s.parts {
		if len(p.end) > 0 && (horizon == nil || bytes.Compare(p.end, horizon) < 0) {
			horizon = p.end
		}
	}
	for _, row := range takeThrough(s.parts, horizon) {
		if s.full() {
			return false, nil
		}
		s.add(row)
	}
	s.at.after = horizon
	return horizon == nil, nil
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
	if s.shared != nil {
		s.shared.take(row.key)
		return
	}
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
	rows, size := min(rows/len(empty)+spareRows, rows), max(s.bytes/len(empty), 1)
	for parts := range slices.Chunk(empty, maxScanCalls) {
		if err := s.charge(ctx); err != nil {
			return err
		}
		if err := s.askAll(ctx, parts, rows, size); err != nil {
			return err
		}
	}
	return nil
}

func (s *scan) askAll(ctx context.Context, parts []*scanPart, rows, size int) error {
	replies, errs := make([]*api.ScanReply, len(parts)), make([]error, len(parts))
	var calls sync.WaitGroup
	for i, p := range parts {
		calls.Go(func() {
			defer contain.Panic(contain.As(&errs[i]))
			replies[i], errs[i] = s.ask(ctx, p, rows, size)
		})
	}
	calls.Wait()
	if err := cmp.Or(errs...); err != nil {
		return err
	}
	for i, reply := range replies {
		p := parts[i]
		p.asked, p.end, p.replyBytes = true, reply.GetCursor(), reply.SizeVT()
		p.unread = make([]scanRow, len(reply.GetKeys()))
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
