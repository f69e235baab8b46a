package dispatch

import (
	"bytes"
	"errors"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// sharedValues picks out of an index's scan the values that several records share. The rows of a value come
// one after another, so a row is decided once the next one has come.
type sharedValues struct {
	index          *schema.Index
	partition, key []string

	// The next page begins after the decided row. The pending one follows it. Both are keys of entries, or nil.
	decided, pending []byte
	found            []*api.Duplicate
	// keys and bytes are what the page still has room for.
	keys, bytes int
}

// findDuplicates reads one page of the values that several records share.
func (s *scan) findDuplicates(b *budget) (*api.ScanReply, error) {
	if r := s.req; r.Count || r.Full || r.Filter != nil || len(r.After)+len(r.Project) > 0 {
		return nil, api.Errorf(api.Error_INVALID, "a scan for duplicates takes no count, full, filter, after or project")
	}
	shared := &sharedValues{decided: s.at.after, keys: s.rows, bytes: s.bytes}
	began := s.at.after
	s.shared, s.rows, s.bytes = shared, schema.MaxLimit, scanPageBytes
	for !shared.full() && !s.page.StoppedEarly {
		switch ended, err := s.step(b.context()); {
		case errors.Is(err, errResharded):
			s.parts = nil
		case err != nil && !b.mayStopEarly():
			return nil, err
		case err != nil:
			s.page.StoppedEarly = true
		case shared.full():
		case ended:
			shared.take(nil)
			s.page.Duplicates = shared.found
			return s.page, nil
		default:
			b.advanced = !bytes.Equal(shared.decided, began)
			s.page.StoppedEarly = b.advanced && b.searchedEnough()
		}
	}
	s.at.after = shared.decided
	s.page.Duplicates, s.page.Cursor = shared.found, s.at.encode(s.req)
	return s.page, nil
}

// describeBy takes the definitions that the scan has found. It does nothing for an ordinary scan, whose v is nil.
func (v *sharedValues) describeBy(table *api.Table, index *api.Index) error {
	switch {
	case v == nil:
	case index == nil:
		return api.Errorf(api.Error_INVALID, "a scan for duplicates needs an index, and one that is not local")
	default:
		v.index, v.partition, v.key = schema.NewIndex(table, index.Definition), index.Definition.Partition, table.Key
	}
	return nil
}

func (v *sharedValues) full() bool { return v.keys <= 0 || v.bytes <= 0 }

// take is given the key of each row in turn, and nil after the last. It leaves those of a full page to the next.
func (v *sharedValues) take(next []byte) {
	if v.full() {
		return
	}
	if row := v.pending; row != nil {
		if value := v.index.ValueOf(row); bytes.HasPrefix(v.decided, value) || bytes.HasPrefix(next, value) {
			v.list(keys.Document(v.partition, value), keys.Document(v.key, v.index.RecordKey(row)))
		}
		v.decided = row
	}
	v.pending = next
}

func (v *sharedValues) list(match, key []byte) {
	if len(v.found) == 0 || !bytes.Equal(v.found[len(v.found)-1].Match, match) {
		v.found = append(v.found, &api.Duplicate{Match: match})
		v.bytes -= len(match)
	}
	last := v.found[len(v.found)-1]
	last.Keys = append(last.Keys, key)
	v.keys, v.bytes = v.keys-1, v.bytes-len(key)
}
