package schema

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/record"
)

// This file has what queries and scans share, and the parts of a plan that most queries do without.

const maxProjectedPaths = 256

// rowsRequest is a query or a scan.
type rowsRequest interface {
	GetLimit() uint32
	GetMaxBytes() uint32
	GetFull() bool
	GetCount() bool
	GetProject() []string
	GetLookBackMs() uint32
}

func (p *Plan) setRows(r rowsRequest, filter *api.Condition) error {
	p.Limit, p.MaxBytes = PageLimit(r.GetLimit()), int(min(cmp.Or(r.GetMaxBytes(), MaxPageBytes), MaxPageBytes))
	p.Whole = r.GetFull() || p.index.def.Unique || p.index.recordKey == nil
	p.LookBack = time.Duration(r.GetLookBackMs()) * time.Millisecond
	p.count, p.project, p.filter = r.GetCount(), r.GetProject(), filter
	if p.count && len(p.project) > 0 {
		return invalid("a count has no rows to project")
	}
	return cmp.Or(checkFieldList("project", p.project, 0, maxProjectedPaths), within("filter", expr.CheckCondition(p.filter)))
}

// ScanPlan checks one shard's part of a scan, whose cursor is an entry's key.
func (x *Index) ScanPlan(s *api.ScanRequest) (*Plan, error) {
	if len(s.Cursor) > x.maxKeyBytes {
		return nil, invalid("the cursor is damaged")
	}
	p := &Plan{Lo: []byte{}, Hi: []byte{0xff}, index: x} // No key begins with that byte.
	if span := s.Span; span != nil && (span.First > 0 || span.Last < math.MaxUint64) {
		p.span = span
	}
	if len(s.Cursor) > 0 {
		p.skipThrough(slices.Clone(s.Cursor))
	}
	if bytes.Compare(p.Lo, p.Hi) > 0 {
		p.Hi = p.Lo
	}
	p.MaxChecked = int(s.MaxChecked)
	return p, p.setRows(s, s.Filter)
}

// PartitionHash returns the hash by which an entry falls into a scan's segment.
func (x *Index) PartitionHash(key []byte) uint64 { return Hash(x.ValueOf(key)) }

// ValueOf returns the part of an entry's key that is its value.
func (x *Index) ValueOf(key []byte) []byte { return keys.Prefix(key, len(x.def.Partition)) }

// Spans reports whether an entry lies in a scan's span. In a query every one does.
func (p *Plan) Spans(key []byte) bool { return p.span == nil || p.inSpan(key) }

func (p *Plan) inSpan(key []byte) bool {
	hash := p.index.PartitionHash(key)
	return p.span.First <= hash && hash <= p.span.Last
}

// Spent reports whether the filter has done as much work as one page may take. The page should then end short.
func (p *Plan) Spent() bool { return p.work >= expr.MaxWork/4 }

// endOfValue is a byte with which no field of a key begins.
const endOfValue = 0xff

// EndOfValue returns a place in a scan that lies after all of a value's entries, and before those of the next.
func EndOfValue(value []byte) []byte { return append(slices.Clip(value), endOfValue) }

// EndsValue tells such a place from the key of an entry.
func (x *Index) EndsValue(place []byte) bool {
	value, ends := bytes.CutSuffix(place, []byte{endOfValue})
	fields, err := keys.Decode(value)
	return ends && err == nil && len(fields) == len(x.def.Partition)
}

// Match returns a value as a document of the partition fields.
func (x *Index) Match(value []byte) record.Doc { return keys.Document(x.def.Partition, value) }

// RecordKey returns the part of an entry's key that is its record's.
func (x *Index) RecordKey(key []byte) []byte { return key[len(keys.Prefix(key, len(x.indexed))):] }

// KeyOf checks a document that has a row's key and indexed fields and no others, and returns the key of its entry.
func (x *Index) KeyOf(row record.Doc) ([]byte, error) { return x.keyUnder(nil, row) }

// keyUnder is KeyOf for a row of a known value. Such a row may have its whole list, since the value names the element.
func (x *Index) keyUnder(value []byte, row record.Doc) ([]byte, error) {
	paths := slices.Concat(x.def.Partition, x.def.Sort, x.recordKey)
	row, err := flatten(row, slices.Compact(slices.Sorted(slices.Values(paths))))
	var key []byte
	for i := 0; i < len(paths) && err == nil; i++ {
		if v, _ := row.Get(paths[i]); value != nil && paths[i] == x.def.Each && v.Kind() >= record.KindList {
			key = append(key, keys.Prefix(value[len(keys.Prefix(value, i)):], 1)...)
			continue
		}
		key, err = appendFields(key, paths[i:i+1], row, x.textRule(i))
	}
	if len(key) > x.maxKeyBytes {
		err = invalid("too large: its size may be at most %d bytes", x.maxKeyBytes)
	}
	return key, within("after", err)
}

func (p *Plan) setAfter(row record.Doc) error {
	if len(row) == 0 {
		return nil
	}
	key, err := p.index.keyUnder(p.Value, row)
	switch {
	case err != nil:
		return err
	case !bytes.HasPrefix(key, p.Value):
		return invalid("after: the row does not agree with match")
	default:
		p.start = cursor{key: key}
		p.skipThrough(key)
	}
	return nil
}

func (p *Plan) setPrefix(fields record.Doc) error {
	if len(fields) == 0 {
		return nil
	}
	key, err := p.edge(fields, false)
	if err != nil {
		return within("prefix", err)
	}
	values, _ := keys.Decode(key)
	if kind := values[len(values)-1].Kind(); kind != record.KindText && kind != record.KindBytes {
		return invalid("prefix: its last field must be text or bytes, and not %v", kind)
	}
	lo := keys.Unterminated(key)
	if bytes.Compare(lo, p.Lo) > 0 {
		p.Lo = lo
	}
	if hi := keys.PrefixEnd(lo); bytes.Compare(hi, p.Hi) < 0 {
		p.Hi = hi
	}
	return nil
}

// Trim leaves of a finished page what was asked for.
func (p *Plan) Trim(page *api.QueryReply) error {
	switch {
	case p.count:
		var t Tally
		for _, row := range page.Records {
			if err := p.Tally(&t, row, 1); err != nil {
				return err
			}
		}
		p.SetTally(page, t)
		page.Records, page.Versions = nil, nil
	case len(p.project) > 0:
		paths := newPathSet(withLists(p.project))
		for i, row := range page.Records {
			page.Records[i] = paths.project(row)
		}
	}
	return nil
}

// withLists adds the list for each path that names an item of one. A projection keeps a list whole, so the path leads to the same value.
func withLists(paths []string) []string {
	all := slices.Clip(paths)
	for _, path := range paths {
		if strings.Contains(path, "[") {
			// A path that enters a list keeps it. No field has this name, so anything else that is there is left out.
			all = append(all, expr.ParsePath(path).Dotted+".\xff")
		}
	}
	return all
}

// AsScan returns a finished page as one shard's part of a scan, given its rows' keys and the key after which more may lie.
// A page that ends in another segment's value passes over the rest of that, which may be gigabytes.
func (p *Plan) AsScan(page *api.QueryReply, rowKeys [][]byte, end []byte) *api.ScanReply {
	if end != nil && !p.Spans(end) {
		if past := EndOfValue(p.index.ValueOf(end)); len(past) <= len(end) {
			end = past
		}
	}
	return &api.ScanReply{
		Records: page.Records, Versions: page.Versions, Count: page.Count, LagMs: page.LagMs,
		Keys: rowKeys, Cursor: end, StoppedEarly: page.StoppedEarly, ForgottenMs: page.ForgottenMs,
	}
}
