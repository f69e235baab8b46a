package dynamo

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/network/lookback"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/record"
)

// An item can move between the values that a SELECT reads of a global index, while those are queried in turn. So the
// queries look back, and also return the items that have just left. Each item is put where it now belongs, once.

const maxValuesAtOnce = 8

// selection is the rows of one such page, in the making.
type selection struct {
	read    *reading
	index   *schema.Index
	queries []*api.QueryRequest
	plans   []*schema.Plan
	// The page ends with the row that brings it to either bound.
	limit, maxBytes int

	rows []selected // in order
	// end, unless nil, is the place after which rows have been left out.
	end *selected
	lag *uint32
}

// selected is a row with its place: the number of its query, and its entry's key.
// Without a key, it is the place before all the rows of its query, and its row is empty.
type selected struct {
	query int
	key   []byte
	row   record.Doc
}

// movesBetweenValues is false of an index over a list, where an item has a row of its own under each element.
func (r *reading) movesBetweenValues() bool { return r.global() && r.index.Definition.Each == "" }

// rowsOfValues returns what reads all the rows of a page at once.
func (c *call) rowsOfValues(s *selection) nextRows {
	read, queries := s.read, s.queries
	return func(limit, maxBytes uint32) (rows, error) {
		s.limit, s.maxBytes = int(limit), int(maxBytes)
		s.index = schema.NewIndex(read.table.Table, read.index.Definition)
		for _, q := range queries {
			q.Full, q.Tokens = read.whole(), c.takeTokens(&paging{})
			p, err := s.index.Plan(q)
			if err != nil {
				return rows{}, err
			}
			s.plans = append(s.plans, p)
		}
		err := lookback.Insist(c.ctx, func() error {
			return lookback.Read(c.ctx, lookback.Quick, func(try *lookback.Try) error { return c.fillSelection(s, try) })
		})
		if asError(err).GetReason() == api.Error_NEEDS_UPGRADE { // Before data format 5 no shard looks back.
			err = c.fillSelection(s, nil)
		}
		return s.part(), err
	}
}

func (c *call) fillSelection(s *selection, try *lookback.Try) error {
	deadline, _ := c.ctx.Deadline()
	s.rows, s.end, s.lag = nil, nil, new(uint32)
	var ahead []lookup
	for at := 0; at < len(s.queries) && (s.end == nil || s.end.query >= at); at++ {
		if at > 0 && len(ahead) == 0 && time.Until(deadline) < dataTimeout/2 {
			s.endAt(selected{query: at, row: record.Doc{}})
			break
		}
		if len(ahead) == 0 {
			ahead = c.lookUp(s.nextLookups(at, try.Ms()))
		}
		for ; len(ahead) > 0 && ahead[0].query == at; ahead = ahead[1:] {
			l := ahead[0]
			if asError(l.err).GetCode() == api.Error_OVERLOADED && at > 0 { // What has been read may be just what leaves no room.
				s.endAt(selected{query: at, row: record.Doc{}})
				return c.settleOwners(s)
			}
			if l.err == nil {
				c.turns.Do(l.reply.SizeVT(), func() { l.err = s.take(at, l.reply) })
			}
			if l.err != nil {
				return l.err
			}
			if l.request.LookBackMs > 0 {
				try.Note(l.request.LookBackMs, l.reply)
			}
		}
	}
	return c.settleOwners(s)
}

// lookup is one call for one of the queries.
type lookup struct {
	query   int
	request *api.QueryRequest
	reply   *api.QueryReply
	err     error
}

// nextLookups returns the calls from some query on. A unique value has one row, so several of those are read side by side.
// The first value goes alone, so that the others cannot take its memory.
func (s *selection) nextLookups(at int, lookBackMs uint32) (all []lookup) {
	limit, maxBytes := s.limit, s.maxBytes
	for _, r := range s.rows {
		if r.query < at {
			limit, maxBytes = limit-1, maxBytes-len(r.row)
		}
	}
	values, windows := 1, []uint32{lookBackMs}
	if s.read.index.Definition.Unique { // Only a plain lookup is sure to find a new owner.
		values, windows = min(at+1, limit, maxValuesAtOnce), slices.Compact([]uint32{0, lookBackMs})
	}
	for query := at; query < min(at+values, len(s.queries)); query++ {
		for _, ms := range windows {
			q := s.queries[query].CloneVT()
			q.Limit, q.MaxBytes, q.LookBackMs = uint32(limit), uint32(maxBytes), ms
			all = append(all, lookup{query: query, request: q})
		}
	}
	return all
}

func (c *call) lookUp(all []lookup) []lookup {
	var calls sync.WaitGroup
	for i := range all {
		calls.Go(func() {
			defer contain.Panic(contain.As(&all[i].err))
			all[i].reply, all[i].err = c.backend.Query(c.ctx, all[i].request)
		})
	}
	calls.Wait()
	return all
}

// settleOwners keeps a unique value that has changed hands meanwhile from having two owners in one page.
// It reads the rows again at one instant, beginning with those rivals, and puts each where it then belongs.
func (c *call) settleOwners(s *selection) error {
	for rival := s.firstRival(); rival >= 0; rival = s.firstRival() {
		from := max(0, min(rival, len(s.rows)-api.MaxTransaction))
		to := min(from+api.MaxTransaction, len(s.rows))
		req := &api.TransactGetRequest{}
		for _, r := range s.rows[from:to] {
			req.Gets = append(req.Gets, &api.GetRequest{Table: s.read.table.Name, Key: keys.Document(s.read.table.Key, s.index.RecordKey(r.key))})
		}
		reply, err := c.backend.TransactGet(c.ctx, req)
		if err != nil {
			return err
		}
		current := &api.QueryReply{LagMs: s.lag}
		for i, result := range reply.Results {
			if result.Error != nil && !absent(result.Error) {
				return result.Error
			}
			key, item := s.rows[from+i].key, result.Reply.GetRecord()
			if entry, _ := s.index.Current(item, key, len(key)-len(s.index.RecordKey(key))); entry.Key != nil {
				current.Records = append(current.Records, item)
			}
		}
		s.rows = slices.Delete(s.rows, from, to)
		if err := s.take(0, current); err != nil {
			return err
		}
	}
	return nil
}

// firstRival returns -1 unless two rows have one unique value. Then it sorts the rows by value, and returns the place of the first.
func (s *selection) firstRival() int {
	if !s.read.index.Definition.Unique {
		return -1
	}
	byValue := slices.SortedFunc(slices.Values(s.rows), func(a, b selected) int { return bytes.Compare(a.key, b.key) })
	for i := 1; i < len(byValue); i++ {
		if bytes.Equal(s.index.ValueOf(byValue[i-1].key), s.index.ValueOf(byValue[i].key)) {
			s.rows = byValue
			return i - 1
		}
	}
	return -1
}

// take adds the reply to one of the queries.
func (s *selection) take(at int, reply *api.QueryReply) error {
	if reply.LagMs == nil || s.lag != nil && *reply.LagMs > *s.lag {
		s.lag = reply.LagMs
	}
	for _, row := range reply.Records {
		key, err := s.index.KeyOf(s.read.placeOf(row))
		if err != nil {
			return err
		}
		if query := s.queryOf(key, row); query >= 0 {
			s.rows = append(s.rows, selected{query, key, row})
		}
	}
	slices.SortStableFunc(s.rows, s.compare)
	seen := make(map[string]bool, len(s.rows))
	s.rows = slices.DeleteFunc(s.rows, func(r selected) (again bool) {
		id := string(s.index.RecordKey(r.key))
		again, seen[id] = seen[id], true
		return again || s.end != nil && s.compare(r, *s.end) > 0
	})
	if reply.Cursor != "" {
		folded, err := s.index.RowAt(s.queries[at], reply.Cursor)
		var place record.Doc
		for name, v := range folded.All() {
			// A cursor has the spelling of the record's key, which tells rows apart, but not that of the value.
			spelled, matched := record.Doc(s.queries[at].Match).Get(string(name))
			if matched && !slices.Contains(s.read.table.Key, string(name)) {
				v = spelled
			}
			place = place.With(string(name), v)
		}
		key, bad := s.index.KeyOf(place)
		if err := first(err, bad); err != nil {
			return err
		}
		s.endAt(selected{at, key, place})
	}
	size := 0
	for i, r := range s.rows {
		if size += len(r.row); i+1 == s.limit || size >= s.maxBytes {
			s.endAt(r)
			break
		}
	}
	return nil
}

// queryOf returns the number of the query in whose range a row lies, or -1.
// The queries for two spellings of a value find the same rows. Each row belongs to that of its own.
func (s *selection) queryOf(key []byte, row record.Doc) int {
	for at, p := range s.plans {
		inRange := bytes.Compare(p.Lo, key) <= 0 && bytes.Compare(key, p.Hi) < 0
		if inRange && hasExactly(s.read.placeOf(row), s.queries[at].Match) {
			return at
		}
	}
	return -1
}

func (s *selection) compare(a, b selected) int {
	if s.queries[0].Descending && a.key != nil && b.key != nil {
		a.key, b.key = b.key, a.key
	}
	return cmp.Or(cmp.Compare(a.query, b.query), bytes.Compare(a.key, b.key))
}

// endAt ends the page no later than a place.
func (s *selection) endAt(place selected) {
	if s.end == nil || s.compare(place, *s.end) < 0 {
		s.end = &place
		s.rows = slices.DeleteFunc(s.rows, func(r selected) bool { return s.compare(r, place) > 0 })
	}
}

// queryAtEnd returns the number of the query in which a page of the selection has ended.
func (s *selection) queryAtEnd(pg page) int {
	if pg.passed {
		return s.end.query
	}
	return s.rows[pg.scanned-1].query
}

func (s *selection) part() rows {
	part := rows{more: s.end != nil, lag: s.lag}
	for _, r := range s.rows {
		part.records = append(part.records, r.row)
	}
	if part.more {
		part.passed = s.end.row
	}
	return part
}
