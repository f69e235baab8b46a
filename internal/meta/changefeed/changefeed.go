// Package changefeed is what both ends of a change feed must agree on: which changes a table keeps, and a reader's
// place among them.
//
// A place is a list of positions, one for each span of hashes. A position names no shard. It is a commit time, and the
// times of any one key rise through failovers, splits and merges. So a span can be divided at will, and read from
// whichever shard has it now.
package changefeed

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// DefaultShardBytes bounds a shard's changes unless its table says otherwise.
const DefaultShardBytes = 1 << 30

// Retention returns what satisfies a table's feed and all its backups, or nil if it has neither.
func Retention(t *api.Table) *api.ChangeRetention {
	if t.GetChanges() == nil && len(t.GetBackups()) == 0 {
		return nil
	}
	all := &api.ChangeRetention{}
	widen := func(r *api.ChangeRetention) {
		if r != nil {
			all.KeepS, all.MaxShardBytes = max(all.KeepS, r.KeepS), max(all.MaxShardBytes,
				cmp.Or(r.MaxShardBytes, DefaultShardBytes))
		}
	}
	widen(t.Changes)
	for _, hold := range t.Backups {
		widen(hold.Retention)
	}
	return all
}

// Absent refuses to read the changes of a table that does not keep them for this reader, or returns nil.
func Absent(t *api.Table, backup bool) *api.Error {
	if t.Changes != nil || backup && len(t.Backups) > 0 {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "table %q has no change feed; `ledgerline table changes %s --keep 24h` gives it one", t.Name, t.Name)
}

// Divide cuts a position at the bounds of a table's shards.
func Divide(t *api.Table, p *api.FeedPosition) (parts []*api.FeedPosition) {
	for _, span := range schema.SplitSpan(t, Span(p)) {
		part := p.CloneVT()
		part.First, part.Last = span.First, span.Last
		parts = append(parts, part)
	}
	return parts
}

// Span returns the hashes of a position.
func Span(p *api.FeedPosition) *api.HashSpan { return &api.HashSpan{First: p.First, Last: p.Last} }

// Cursor is a reader's place. Its positions are in the order of their hashes, and leave no gap. As text it is base 64
// of
//
//	format (1) | cluster (8) | table (4) | first hash (8) | positions | CRC-32 of all that (4)
//
// where a position is its last hash (8), its timeline (8), its time less the one before (a varint), and its snapshot or
// nothing (with a length). In skippingFormat it then has how far its SkippedUs lies beyond its time (a varint).
// In partialFormat that is followed by the tie of its Next, or 0 (a varint).
type Cursor struct {
	Cluster   uint64
	Table     api.TableID
	Positions []*api.FeedPosition
}

const (
	// A cursor has a later format only if it needs that, so version 0.1.0 reads all that a cluster at its format makes.
	plainFormat, skippingFormat, partialFormat = 1, 2, 3
	cursorHead                                 = 1 + 8 + 4 + 8
)

// String joins the neighbours that have come equally far, as those of a merged shard do.
func (c Cursor) String() string {
	format := byte(plainFormat)
	if slices.ContainsFunc(c.Positions, func(p *api.FeedPosition) bool { return p.SkippedUs > p.TimeUs }) {
		format = skippingFormat
	}
	if slices.ContainsFunc(c.Positions, func(p *api.FeedPosition) bool { return p.Next != nil }) {
		format = partialFormat
	}
	b := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{format}, c.Cluster), uint32(c.Table))
	b = binary.BigEndian.AppendUint64(b, c.Positions[0].First)
	var before int64
	for i, p := range c.Positions {
		if i+1 < len(c.Positions) && Alike(p, c.Positions[i+1]) {
			continue
		}
		b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, p.Last), p.Timeline)
		b, before = binary.AppendVarint(b, p.TimeUs-before), p.TimeUs
		var snapshot []byte
		if s := p.Snapshot; s != nil {
			snapshot = append(binary.AppendUvarint(nil, uint64(s.Version)), s.Key...)
		}
		if b = protowire.AppendBytes(b, snapshot); format >= skippingFormat {
			b = binary.AppendUvarint(b, uint64(max(p.SkippedUs-p.TimeUs, 0)))
		}
		if format == partialFormat {
			b = binary.AppendUvarint(b, p.Next.GetTie())
		}
	}
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(b, crc32.ChecksumIEEE(b)))
}

// Alike reports whether two positions have come equally far.
func Alike(a, b *api.FeedPosition) bool {
	return a.TimeUs == b.TimeUs && a.Timeline == b.Timeline && a.SkippedUs == b.SkippedUs && a.Snapshot.EqualVT(b.Snapshot) &&
		a.Next.EqualVT(b.Next)
}

// maxPositions allows for a table of the most shards, in the middle of being resharded.
const maxPositions = 4 * schema.MaxShards

// ParseCursor is the reverse of String.
func ParseCursor(text string) (Cursor, error) {
	damaged := api.Errorf(api.Error_INVALID, "the cursor is damaged; pass it on just as the change feed returned it")
	b, err := base64.RawURLEncoding.DecodeString(text)
	end := len(b) - crc32.Size
	if err != nil || end <= cursorHead || b[0] < plainFormat || b[0] > partialFormat ||
		crc32.ChecksumIEEE(b[:end]) != binary.BigEndian.Uint32(b[end:]) {
		return Cursor{}, damaged
	}
	c := Cursor{Cluster: binary.BigEndian.Uint64(b[1:]), Table: api.TableID(binary.BigEndian.Uint32(b[9:]))}
	format, before := b[0], &api.FeedPosition{Last: binary.BigEndian.Uint64(b[13:]) - 1}
	for b = b[cursorHead:end]; len(b) > 0; {
		var p *api.FeedPosition
		if p, b = parsePosition(b, format, before); p == nil || p.First == 0 && len(c.Positions) > 0 ||
			len(c.Positions) == maxPositions {
			return Cursor{}, damaged
		}
		c.Positions, before = append(c.Positions, p), p
	}
	return c, nil
}

// parsePosition returns nil for one that is malformed.
func parsePosition(b []byte, format byte, before *api.FeedPosition) (_ *api.FeedPosition, rest []byte) {
	if len(b) < 16 {
		return nil, nil
	}
	p := &api.FeedPosition{First: before.Last + 1, Last: binary.BigEndian.Uint64(b), Timeline: binary.BigEndian.Uint64(b[8:])}
	later, n := binary.Varint(b[16:])
	if p.TimeUs = before.TimeUs + later; n <= 0 || p.TimeUs <= 0 || p.Last < p.First {
		return nil, nil
	}
	snapshot, size := protowire.ConsumeBytes(b[16+n:])
	if size < 0 {
		return nil, nil
	}
	if len(snapshot) > 0 {
		version, at := binary.Uvarint(snapshot)
		if at <= 0 {
			return nil, nil
		}
		p.Snapshot = &api.SnapshotPosition{Version: api.LSN(version), Key: slices.Clone(snapshot[at:])}
	}
	if rest = b[16+n+size:]; format == plainFormat {
		return p, rest
	}
	beyond, n := binary.Uvarint(rest)
	if n <= 0 || beyond > uint64(math.MaxInt64-p.TimeUs) {
		return nil, nil
	} else if beyond > 0 {
		p.SkippedUs = p.TimeUs + int64(beyond)
	}
	if rest = rest[n:]; format == skippingFormat {
		return p, rest
	}
	tie, n := binary.Uvarint(rest)
	if n <= 0 || tie != 0 && beyond == 0 {
		return nil, nil
	} else if tie != 0 {
		p.Next = &api.ChangeRank{TimeUs: p.TimeUs + 1, Tie: tie}
	}
	return p, rest[n:]
}

// Begin checks a request, and returns its cursor. If it has none, the result names no table, and its one position has
// yet to start.
func Begin(req *api.ChangesRequest) (Cursor, error) {
	if req.Consumer != "" {
		if err := schema.CheckConsumer(req.Consumer); err != nil {
			return Cursor{}, err
		}
	}
	switch segments := max(req.Segments, 1); {
	case req.Cursor != "" && req.Segments == 0:
		return ParseCursor(req.Cursor)
	case req.Segment >= segments || segments > schema.MaxShards:
		return Cursor{}, api.Errorf(api.Error_INVALID, "segment must be less than segments, which may be at most %d",
			schema.MaxShards)
	case req.Cursor != "":
		return parseCursorOf(req.Cursor, req.Segment, segments)
	case api.ChangesRequest_Start_name[int32(req.Start)] == "":
		return Cursor{}, api.Errorf(api.Error_INVALID, "start must be oldest, now or snapshot")
	default:
		span := schema.Segment(req.Segment, segments)
		return Cursor{Positions: []*api.FeedPosition{{First: span.First, Last: span.Last}}}, nil
	}
}

// parseCursorOf refuses the cursor of another segment. Consumers that kept their cursors while their number changed
// would otherwise read some keys twice, or never.
func parseCursorOf(text string, segment, segments uint32) (Cursor, error) {
	c, err := ParseCursor(text)
	if err != nil {
		return c, err
	}
	has := &api.HashSpan{First: c.Positions[0].First, Last: c.Positions[len(c.Positions)-1].Last}
	if has.EqualVT(schema.Segment(segment, segments)) {
		return c, nil
	}
	const refusal = "the cursor is that of segment %.0f of %.0f, and not of segment %d of %d; " +
		"name its own, or begin again without it"
	width := float64(has.Last-has.First) + 1
	return Cursor{}, api.Errorf(api.Error_INVALID, refusal, float64(has.First)/width, (1<<64)/width, segment, segments)
}

// ParseStart reads a start as the HTTP API and the command line spell it.
func ParseStart(name string) (api.ChangesRequest_Start, error) {
	if at := slices.Index([]string{"oldest", "now", "snapshot"}, name); at >= 0 {
		return api.ChangesRequest_Start(at), nil
	}
	return 0, api.Errorf(api.Error_INVALID, `start must be "oldest", "now" or "snapshot"`)
}
