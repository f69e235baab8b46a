package state

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A source begins an era whenever it may have lost changes (base/eras.go). The shard keeps them all, so that it can
// judge a token without asking. They come with the feeds, and have keys of their own since they seldom change.

// Eras returns those of a source that begin below its checkpoint, oldest first.
func (s *State) Eras(source int) []*wire.ShardEra { return slices.Clip(s.eras[source]) }

// FitsEras reports whether some positions of the sources are each in the era that it names, as far as the logged eras show.
func (s *State) FitsEras(positions []token.Position) bool {
	return !slices.ContainsFunc(positions, func(at token.Position) bool {
		source, isSource := s.sources[at.Shard]
		return isSource && wire.ShardEraOf(s.eras[source], at.LSN) != at.Era
	})
}

// Lacks reports whether a position is beyond its source's checkpoint. There the eras say
// too little: the source may have lost the write, and begun one that has yet to come.
// The position of any other shard is lacking unless an ancestor had it.
func (s *State) Lacks(at token.Position) bool {
	if source, isSource := s.sources[at.Shard]; isSource {
		return at.LSN > s.Checkpoint(source)
	}
	return !s.ancestors[at.Shard].Has(at.Era, at.LSN)
}

// Reflects reports whether the shard has logged some positions, each in the era that it names.
func (s *State) Reflects(positions []token.Position) bool {
	return s.FitsEras(positions) && !slices.ContainsFunc(positions, s.Lacks)
}

// noteEras skips those that an earlier checkpoint had passed.
func (m *Machine) noteEras(source int, eras []*wire.ShardEra, checkpoint api.LSN) {
	for _, e := range eras {
		if e.After >= checkpoint {
			m.space.Set(eraKey(source, e), wire.Encode(e))
			m.eras[source] = append(m.eras[source], e.CloneVT())
			m.suspectTransfers()
		}
	}
}

func eraKey(source int, e *wire.ShardEra) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{eraPrefix}, uint32(source)), uint64(e.After))
}

// cutOverEras stores the eras again, since their keys have their sources' positions.
func (m *Machine) cutOverEras(at int, step *api.ReshardStep) {
	for i, eras := range m.eras[at:] {
		for _, e := range eras {
			m.space.Delete(eraKey(at+i, e))
		}
	}
	m.eras = splice(m.eras, at, step, nil)
	for i, eras := range m.eras[at:] {
		for _, e := range eras {
			m.space.Set(eraKey(at+i, e), wire.Encode(e))
		}
	}
}

func (m *Machine) loadEras() {
	m.eras = make([][]*wire.ShardEra, len(m.Table.Ranges))
	m.space.Scan([]byte{eraPrefix}, []byte{eraPrefix + 1}, false, func(key, value []byte) bool {
		source, e := binary.BigEndian.Uint32(key[1:]), &wire.ShardEra{}
		wire.MustDecode(e, bytes.Clone(value))
		m.eras[source] = append(m.eras[source], e)
		return true
	})
}
