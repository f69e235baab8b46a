package dispatch

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/keys"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
)

// holders are the rows that one reading has of a value. Each was true at some instant of its own, so two of them
// may only show a value that was changing hands. A value is listed once two records have had it at one instant.
type holders struct {
	value []byte
	rows  [][]byte // the keys of the entries
	// shared says that this is known, from a transactional get or from the page before.
	shared bool
}

// search is one page of the values that several records share.
type search struct {
	*scan
	// keysLeft and bytesLeft are what the page still has room for.
	keysLeft, bytesLeft int
	// decided is where the next page begins: after all of some value, or after a row of one that has been listed.
	decided []byte
	// lone has what is left of a value that has filled a whole reading without proving to be shared.
	lone holders
}

// findDuplicates reads one page of the values that several records share.
func (s *scan) findDuplicates(b *budget) (*api.ScanReply, error) {
	if r := s.req; r.Count || r.Full || r.Filter != nil || len(r.After)+len(r.Project) > 0 {
		return nil, api.Errorf(api.Error_INVALID, "a scan for duplicates takes no count, full, filter, after or project")
	}
	h, began := &search{scan: s, decided: s.at.after, keysLeft: s.rows, bytesLeft: s.bytes}, s.at.after
	s.rows, s.bytes = schema.MaxLimit, schema.MaxPageBytes
	for !h.filled() && !s.page.StoppedEarly {
		ended, err := h.readOn(b.context(), b.searchedEnough)
		switch b.advanced = !bytes.Equal(h.decided, began); {
		case errors.Is(err, errResharded):
			s.parts = nil
		case err != nil && !b.mayStopEarly():
			return nil, err
		case err != nil:
			s.page.StoppedEarly = true
		case ended:
			return s.page, nil
		default:
			// The rest of a value that has been listed in part belongs to another page, since its rows may move meanwhile.
			s.page.StoppedEarly = b.advanced && !h.filled() && (b.searchedEnough() || !s.order.EndsValue(h.decided))
		}
	}
	s.at.after = h.decided
	s.page.Cursor = s.at.encode(s.req)
	return s.page, nil
}

func (h *search) filled() bool { return h.keysLeft <= 0 || h.bytesLeft <= 0 }

// readOn lists the shared values of one reading, and reports whether they were the last.
// To confirm them takes many round trips, so it may end after some, once that is enough.
func (h *search) readOn(ctx context.Context, enough func() bool) (ended bool, _ error) {
	if h.parts == nil {
		if err := h.divide(ctx); err != nil {
			return false, err
		}
	}
	if h.req.Index == "" || h.order.Local() {
		return false, api.Errorf(api.Error_INVALID, "a scan for duplicates needs an index, and one that is not local")
	}
	rows, horizon, err := h.readAtOnce(ctx)
	if err != nil {
		return false, err
	}
	values := h.group(rows)
	unfinished := len(values) > 0 && bytes.HasPrefix(horizon, values[len(values)-1].value)
	if unfinished && len(values) > 1 { // The next reading begins with the last value, and so has all of it.
		values, unfinished = values[:len(values)-1], false
		horizon = schema.EndOfValue(values[len(values)-1].value)
	}
	doubtful := slices.DeleteFunc(slices.Clone(values), func(v *holders) bool { return !v.shared && len(v.rows) < 2 })
	for some := range slices.Chunk(doubtful, maxScanCalls) {
		if err := together(len(some), func(i int) error { return h.confirm(ctx, some[i]) }); err != nil {
			return false, err
		}
		for _, v := range some {
			if v.shared && !h.list(v, unfinished) {
				return false, nil
			}
		}
		if last := some[len(some)-1]; last != doubtful[len(doubtful)-1] && enough() {
			h.decided = schema.EndOfValue(last.value)
			return false, nil
		}
	}
	switch h.at.after, h.lone = horizon, (holders{}); {
	case unfinished && !values[0].shared:
		h.lone = *values[0]
	case h.order.EndsValue(horizon):
		h.decided = horizon
	case !unfinished && len(values) > 0:
		h.decided = schema.EndOfValue(values[len(values)-1].value)
		h.at.after = h.decided
	}
	return horizon == nil, nil
}

// group sorts a reading's rows by value, with each record once.
func (h *search) group(rows []scanRow) (values []*holders) {
	met := map[string]bool{} // the records of the last value
	if len(h.lone.rows) > 0 {
		values, met[string(h.order.RecordKey(h.lone.rows[0]))] = append(values, new(h.lone)), true
	}
	for _, row := range rows {
		if value := h.order.ValueOf(row.key); len(values) == 0 || !bytes.Equal(values[len(values)-1].value, value) {
			values = append(values, &holders{value: value, shared: bytes.HasPrefix(h.decided, value)})
			clear(met)
		}
		if v, key := values[len(values)-1], string(h.order.RecordKey(row.key)); !met[key] {
			v.rows, met[key] = append(v.rows, row.key), true
		}
	}
	return values
}

// confirm reads a value's records two at a time, and drops those that lack it, until two have it or one is left.
func (h *search) confirm(ctx context.Context, v *holders) error {
	for !v.shared && len(v.rows) >= 2 {
		reply, err := h.TransactGet(ctx, &api.TransactGetRequest{Gets: []*api.GetRequest{
			{Table: h.req.Table, Key: h.keyOf(v.rows[0])}, {Table: h.req.Table, Key: h.keyOf(v.rows[1])},
		}})
		if err != nil {
			return err
		}
		v.shared = true
		for i, result := range slices.Backward(reply.Results) {
			if result.Error != nil && result.Error.Code != api.Error_NOT_FOUND {
				return result.Error
			}
			row := v.rows[i]
			now, _ := h.order.Current(result.Reply.GetRecord(), row, len(row)-len(h.order.RecordKey(row)))
			if !bytes.HasPrefix(now.Key, v.value) {
				v.rows, v.shared = slices.Delete(v.rows, i, i+1), false
			}
		}
	}
	return nil
}

func (h *search) keyOf(row []byte) []byte { return keys.Document(h.table.Key, h.order.RecordKey(row)) }

func (h *search) hasRoomFor(v *holders) bool {
	size := 0
	for _, row := range v.rows {
		size += len(h.keyOf(row))
	}
	return len(v.rows) <= h.keysLeft && size <= h.bytesLeft
}

// list adds a value's keys to the page, and reports whether there was room for all.
func (h *search) list(v *holders, unfinished bool) bool {
	if len(h.page.Duplicates) > 0 && (unfinished || !h.hasRoomFor(v)) {
		h.keysLeft = 0 // Its rows could move between two pages, so it begins the next, which may hold them all.
	}
	if h.filled() {
		return false
	}
	found := &api.Duplicate{Match: h.order.Match(v.value)}
	h.page.Duplicates = append(h.page.Duplicates, found)
	for _, row := range v.rows {
		if h.filled() {
			return false
		}
		key := h.keyOf(row)
		found.Keys, h.decided = append(found.Keys, key), row
		h.keysLeft, h.bytesLeft = h.keysLeft-1, h.bytesLeft-len(key)
	}
	if h.bytesLeft -= len(found.Match); !unfinished {
		h.decided = schema.EndOfValue(v.value)
	}
	return true
}
