package base

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/internal/storage/kv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Every write leaves a result of some 40 bytes, and nearly none is ever read. The engine's cost goes by rows more than
// by bytes, so results are packed. They gather in the shard's state, and are stored once there are a few dozen, in one
// row for each slice of time that their request ids fall into. That depends only on the commands, so all replicas have
// the same packs. A pack is a series of
//
//	length | request | length | wire.IdempotencyRecord
//
// and its key is its epoch and the greatest of its requests. A request begins with its id's time, so one short scan
// finds a retry's result, and a new leader has nothing to rebuild. Other writes need no look at all (recent.go).
//
// A result has a row of its own instead if a pack would be slow to search or awkward to keep: if its id has no fixed
// time or an old one, if its slice has very many results already, if it is a refusal, or if the shard is being split.
// journal/storage/packed-results.md has the alternatives.

const (
	// packBytes of results gather before they are stored. Until then they are saved again with each state.
	packBytes = 2 << 10
	// sliceMillis is the length of a slice of time. The stored keys depend on it.
	sliceMillis = 64
	// maxPackedInSlice bounds what a search must read, to twice as many results.
	maxPackedInSlice = 1024
)

func sliceOf(millis int64) int64 { return millis / sliceMillis }

// pack is some results. A packed is one of them.
type (
	pack   []byte
	packed struct{ whole, request, result []byte }
)

func (p pack) with(request []byte, result *wire.IdempotencyRecord) pack {
	p = protowire.AppendBytes(p, request)
	size := result.SizeVT()
	p = slices.Grow(protowire.AppendVarint(p, uint64(size)), size)
	p = p[:len(p)+size]
	_, _ = result.MarshalToSizedBufferVT(p) // It cannot fail. Unlike wire.Append, this lets the result stay on the stack.
	return p
}

func (p pack) all() iter.Seq[packed] {
	return func(yield func(packed) bool) {
		for rest := p; len(rest) > 0; {
			request, n := protowire.ConsumeBytes(rest)
			result, m := protowire.ConsumeBytes(rest[n:])
			if !yield(packed{rest[:n+m], request, result}) {
				return
			}
			rest = rest[n+m:]
		}
	}
}

func (p pack) count() (results int) {
	for range p.all() {
		results++
	}
	return results
}

// find returns a copy of a request's encoded result, or nil.
func (p pack) find(request []byte) []byte {
	for one := range p.all() {
		if bytes.Equal(one.request, request) {
			return bytes.Clone(one.result)
		}
	}
	return nil
}

// key appends to dst the key of a pack that is not empty.
func (p pack) key(dst []byte, epoch uint64) []byte {
	var greatest []byte
	for one := range p.all() {
		if bytes.Compare(one.request, greatest) > 0 {
			greatest = one.request
		}
	}
	return packKey(dst, epoch, greatest)
}

func packKey(dst []byte, epoch uint64, request []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(dst, packPrefix), uint32(epoch)), request...)
}

// mayPack reports whether the result of a request that has none yet should be packed.
func (f *resultFinder) mayPack(request []byte) bool {
	return len(request) > 0 && !stamped(request) && f.recent.sliceHasRoom(request)
}

// gatherResult takes a result of the newest epoch.
func (m *machine) gatherResult(request []byte, result *wire.IdempotencyRecord) {
	m.state.Gathered = pack(m.state.Gathered).with(request, result)
	if len(m.state.Gathered) >= packBytes {
		m.storePacks()
	}
}

// storePacks stores the results that have gathered. Each pass takes out those of one slice, and closes the gaps.
func (m *machine) storePacks() {
	for len(m.state.Gathered) > 0 {
		others, slice := m.state.Gathered[:0], int64(0)
		m.value = m.value[:0]
		for one := range pack(m.state.Gathered).all() {
			if own := sliceOf(millisOf(one.request)); len(m.value) == 0 || own == slice {
				m.value, slice = append(m.value, one.whole...), own
			} else {
				others = append(others, one.whole...)
			}
		}
		m.key, m.state.Gathered = pack(m.value).key(m.key[:0], m.newestEpochNumber()), others
		m.space.Set(m.key, m.value)
	}
}

// findPacked returns a request's encoded result if one of an epoch's stored packs has it, and otherwise nil.
func findPacked(space kv.Reader, epoch uint64, request []byte) (result []byte) {
	slice := sliceOf(millisOf(request))
	// This has the slice's last millisecond, and follows its ids since their next byte begins with their version, 7.
	beyond := binary.BigEndian.AppendUint64(nil, uint64((slice+1)*sliceMillis-1)<<16|0xFFFF)
	space.Scan(packKey(nil, epoch, request), packKey(nil, epoch, beyond), false, func(_, value []byte) bool {
		result = pack(value).find(request)
		return result == nil
	})
	return result
}
