package changefeed

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A shard gives a first position in one call, and its changes in the next. The oldest position is the shard's floor or
// near it, so any trim in between may expire it. A caller who has no cursor yet has lost nothing by that.

// divideStart replaces a part by several, if its answer has several first positions.
func (r *Reader) divideStart(p *part) {
	var parts []*part
	for _, start := range p.held.Starts {
		each := *p
		each.at = &api.FeedPosition{First: start.First, Last: start.Last}
		each.held = &api.ShardChangesReply{To: start, More: p.held.More, NowUs: p.held.NowUs}
		parts = append(parts, &each)
	}
	if len(parts) > 0 {
		at := slices.Index(r.parts, p)
		r.parts = slices.Replace(r.parts, at, at+1, parts...)
	}
}

// startAgain has a part whose position has expired ask for a new one, as if the call had come later. It reports false
// if that could leave a gap.
func (r *Reader) startAgain(p *part) bool {
	if r.placed || p.at.TimeUs == 0 || r.req.Start == api.ChangesRequest_NOW || !r.page.forget(Span(p.at)) {
		return false
	}
	*p = part{at: &api.FeedPosition{First: p.at.First, Last: p.at.Last}, nextAt: p.nextAt}
	return true
}

// awaitsOldest reports whether the first page waits for a part's oldest changes. A watch would otherwise give out the
// bare position, and could then not start again.
func (r *Reader) awaitsOldest(p *part) bool {
	return !r.placed && r.req.Start == api.ChangesRequest_OLDEST && p.starting && p.held == nil && p.failure == nil &&
		(!p.met || len(r.page.changes) == 0) // Those that it waits for may fill many pages.
}

// endsAt reports whether the request wants nothing beyond a first position, so that no second call is needed.
func (r *Reader) endsAt(first *api.FeedPosition) bool {
	return first.Snapshot == nil && r.untilUs() != 0 && r.untilUs() <= first.TimeUs
}

// forget takes the changes of some hashes out of the page. It reports false, and does nothing, if they have come in one
// answer with those of other hashes.
func (p *page) forget(span *api.HashSpan) bool {
	rest := *p
	rest.changes, rest.answers = nil, nil
	for _, a := range p.answers {
		switch {
		case a.To.Last < span.First || span.Last < a.To.First:
			rest.changes, rest.answers = append(rest.changes, a.Changes...), append(rest.answers, a)
		case a.To.First < span.First || span.Last < a.To.Last:
			return false
		default:
			rest.rows, rest.bytes = rest.rows+len(a.Changes), rest.bytes+a.SizeVT()
		}
	}
	*p = rest
	return true
}
