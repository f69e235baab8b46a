package base

import (
	"bytes"
	"encoding/binary"

	"github.com/ledgerline/ledgerline/internal/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The result of each write is kept under its request id for at least ten
// minutes. Results are grouped in epochs, so that expiry is one range delete.
// Time is counted in logged minutes, each of which a leader has really waited,
// so no jump of a clock can shorten it.
const (
	epochMinutes = 5
	epochsKept   = 3 // the one being filled, and two full ones
)

// requestOf ties a request id to its record, whose latch orders all its tries.
func requestOf(id, key []byte) []byte {
	if len(id) == 0 {
		return nil
	}
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, len(id)+8), id...), schema.Hash(key))
}

// resultOf returns the result of the commit that was just applied. It is valid until the next call.
func (m *machine) resultOf(c *wire.Commit) *wire.Result {
	m.outcome = wire.Result{Version: m.state.Lsn, Refusal: c.Refusal}
	if c.ReturnRecord {
		m.outcome.Record = c.Record
	}
	return &m.outcome
}

func resultKey(dst []byte, epoch uint64, request []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(dst, resultPrefix), uint32(epoch)), request...)
}

func (m *machine) keepResult(request []byte, result *wire.Result) {
	if len(m.state.Epochs) == 0 {
		m.state.Epochs = []*wire.Epoch{{}}
	}
	epoch := m.state.Epochs[len(m.state.Epochs)-1]
	if bytes.Compare(request, epoch.LastRequest) > 0 {
		epoch.LastRequest = append(epoch.LastRequest[:0:0], request...)
	}
	epoch.Results++
	m.key = resultKey(m.key[:0], epoch.Number, request)
	m.set(m.key, result)
}

// result returns what an earlier try came to, or nil. Our clients' ids rise
// with time, so a new one is usually known to be new without a read.
func (m *machine) result(request []byte) *wire.Result {
	for _, epoch := range m.state.Epochs {
		if len(request) == 0 || bytes.Compare(request, epoch.LastRequest) > 0 {
			continue
		}
		m.key = resultKey(m.key[:0], epoch.Number, request)
		if stored := m.space.Get(m.key); stored != nil {
			result := &wire.Result{}
			wire.MustDecode(result, stored)
			return result
		}
	}
	return nil
}

func (m *machine) results() (kept uint64) {
	for _, epoch := range m.state.Epochs {
		kept += epoch.Results
	}
	return kept
}

func (m *machine) ageResults() {
	epochs := m.state.Epochs
	newest := epochs[len(epochs)-1]
	if newest.Minutes++; newest.Minutes < epochMinutes {
		return
	}
	if epochs = append(epochs, &wire.Epoch{Number: newest.Number + 1}); len(epochs) > epochsKept {
		m.space.DeleteRange(resultKey(nil, epochs[0].Number, nil), resultKey(nil, epochs[1].Number, nil))
		epochs = epochs[1:]
	}
	m.state.Epochs = epochs
}
