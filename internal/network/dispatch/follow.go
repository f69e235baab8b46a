package dispatch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// follow asks each shard of a scan's segment for its latest changes, until the page is full.
func (s *scan) follow(ctx context.Context) (*api.ScanReply, error) {
	req, from := s.req, s.req.Follow.From
	plain := &api.ScanRequest{Table: req.Table, Segment: req.Segment, Segments: req.Segments, MaxBytes: req.MaxBytes, Follow: req.Follow}
	if !req.EqualVT(plain) {
		return nil, api.Errorf(api.Error_INVALID, "a scan that follows a table takes only a segment and max_bytes")
	}
	s.at.table = req.Follow.Table
	if err := s.resolve(ctx, s.Deadline(ctx, time.Now()), func(view *topology.View) (err error) {
		s.table, _, err = s.source(view)
		return err
	}); err != nil {
		return nil, WithCause(ctx, err)
	}
	for _, span := range schema.SplitSpan(s.table, s.segment) {
		shard, _ := schema.SpanShard(s.table, span)
		s.parts = append(s.parts, &scanPart{span: span, shard: shard, follow: &api.Follow{Reader: req.Follow.Reader}})
	}
	resharded := api.Errorf(api.Error_CURSOR_EXPIRED, "table %q has been resharded", req.Table)
	if len(from) > 0 && !slices.EqualFunc(from, s.parts, func(at *api.FollowPosition, p *scanPart) bool { return at.Shard == p.shard }) {
		return nil, resharded
	}
	page := &api.Followed{}
	for i, p := range s.parts {
		if len(from) > 0 {
			if p.follow.From = from[i : i+1]; s.bytes <= 0 {
				page.To, page.More = append(page.To, from[i:]...), true
				break
			}
		}
		if err := s.charge(ctx); err != nil {
			return nil, err
		}
		reply, err := s.ask(ctx, p, 0, s.bytes)
		if errors.Is(err, errResharded) {
			return nil, resharded
		} else if err != nil {
			return nil, err
		}
		got := reply.GetFollowed()
		page.Changes, page.To = append(page.Changes, got.GetChanges()...), append(page.To, got.GetTo()...)
		page.More = page.More || got.GetMore()
		for _, c := range got.GetChanges() {
			p.replyBytes += c.SizeVT()
		}
		s.bytes -= p.replyBytes
	}
	return &api.ScanReply{Followed: page}, nil
}
