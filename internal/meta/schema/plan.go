package schema

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/expr"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/sys/contain"
	"github.com/ledgerline/ledgerline/record"
)

const (
	// DefaultLimit is the size of a page when the request names none.
	DefaultLimit = 100
	// MaxLimit bounds a page. A request for more gets this many, and a cursor.
	MaxLimit = 1000
	// MaxPageBytes is the size past which a page takes no further row.
	MaxPageBytes = 2 << 20
)

// PageLimit returns the number of rows that a request for limit rows gets.
func PageLimit(limit uint32) int {
	if limit == 0 {
		return DefaultLimit
	}
	return int(min(limit, MaxLimit))
}

// Plan is a checked query: which entries to read, and in which order.
type Plan struct {
	// Value is the encoded partition fields.
	Value []byte
	// The keys still to be read lie in [Lo, Hi). Lo <= Hi, and all begin with Value.
	Lo, Hi     []byte
	Descending bool
	Limit      int
	// A page ends with the row that brings it to MaxBytes.
	MaxBytes int
	// Whole asks for whole, current records instead of the entries' fields.
	Whole bool

	count   bool
	project []string
	// span is only for a scan, which has no Value.
	span   *api.HashSpan
	index  *Index
	filter *api.Condition
	work   int
}

// Plan checks a query, but for its tokens.
func (x *Index) Plan(q *api.QueryRequest) (_ *Plan, err error) {
	defer contain.Panic(contain.As(&err))
	value, err := x.Value(q.GetMatch())
	if err != nil {
		return nil, err
	}
	p := &Plan{
		Value: value, Lo: value, Hi: keys.PrefixEnd(value),
		Descending: q.Descending, index: x,
	}
	if q.Lower != nil {
		p.Lo, err = p.edge(q.Lower.Fields, q.Lower.Exclusive)
		if err != nil {
			return nil, within("the range's lower end", err)
		}
	}
	if q.Upper != nil {
		p.Hi, err = p.edge(q.Upper.Fields, !q.Upper.Exclusive)
		if err != nil {
			return nil, within("the range's upper end", err)
		}
	}
	if err := first(p.setPrefix(q.Prefix), p.resume(q.Cursor), p.setAfter(q.After), p.setRows(q, q.Where())); err != nil {
		return nil, err
	}
	if bytes.Compare(p.Lo, p.Hi) > 0 {
		p.Hi = p.Lo
	}
	return p, nil
}

// edge returns the key just before, or just after, all entries with the given sort fields.
func (p *Plan) edge(fields record.Doc, after bool) ([]byte, error) {
	def := p.index.def
	if len(def.Sort) == 0 {
		return nil, invalid("this index has no sort order: use a filter")
	}
	fields, err := flatten(fields, def.Sort)
	if err != nil {
		return nil, err
	}
	count := 0
	for range fields.All() {
		count++
	}
	key, err := appendFields(p.Value, def.Sort[:max(count, 1)], fields, exactText)
	switch {
	case err != nil:
		return nil, err
	case len(key) > p.index.maxKeyBytes:
		return nil, invalid("too large: its size may be at most %d bytes", p.index.maxKeyBytes)
	case after:
		return keys.PrefixEnd(key), nil
	}
	return key, nil
}

// Filtered reports whether Accepts can refuse a record.
func (p *Plan) Filtered() bool { return p.filter != nil }

// Accepts reports whether a whole record passes the filter. It fails if that is too much work.
func (p *Plan) Accepts(doc record.Doc) (bool, error) {
	var e expr.Evaluator
	holds, err := e.Holds(p.filter, doc)
	p.work += e.Work
	return holds, err
}

// A cursor is unpadded URL-safe base64 of:
//
//	format (1 byte) | the last entry's key, less the value | checksum (4)
//
// The checksum also covers the index, the value and the direction, so a cursor
// from another query looks damaged. It knows nothing of buckets or builds.
const (
	cursorFormat = 1
	checksumSize = 4
)

var cursorEncoding = base64.RawURLEncoding.Strict()

// Cursor returns the cursor that resumes the query after an entry.
func (p *Plan) Cursor(lastEntryKey []byte) string {
	b := append(append(make([]byte, 0, scratchBytes), cursorFormat), lastEntryKey[len(p.Value):]...)
	return cursorEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, p.checksum(b)))
}

func (p *Plan) checksum(body []byte) uint32 {
	seed := p.index.identity
	if p.Descending {
		seed = ^seed
	}
	var h xxhash.Digest
	h.ResetWithSeed(seed)
	_, _ = h.Write(p.Value)
	_, _ = h.Write(body)
	return uint32(h.Sum64())
}

// resume narrows the plan to what follows a cursor.
func (p *Plan) resume(cursor string) error {
	if cursor == "" {
		return nil
	}
	b, err := cursorEncoding.DecodeString(cursor)
	end := len(b) - checksumSize
	if err != nil || end < 1 || end > p.index.maxKeyBytes || b[0] != cursorFormat || binary.BigEndian.Uint32(b[end:]) != p.checksum(b[:end]) {
		return invalid("the cursor is damaged, or belongs to a query with another index, match or order: pass it on exactly as the last page returned it")
	}
	p.skipThrough(slices.Concat(p.Value, b[1:end]))
	return nil
}

// skipThrough narrows the plan to what follows a key.
func (p *Plan) skipThrough(last []byte) {
	if p.Descending && bytes.Compare(last, p.Hi) < 0 {
		p.Hi = last
	}
	if !p.Descending && bytes.Compare(last, p.Lo) >= 0 {
		p.Lo = append(last, 0)
	}
}
