package base

import (
	"encoding/binary"

	"github.com/ledgerline/ledgerline/internal/wire"
)

// A change is stored as its effects: the entries before and after, each with its
// destination. That is all of the two records that any index needs.

const (
	// A fetch reads at most so many changes, and returns about so many bytes.
	maxChangesRead = 1024
	maxFeedBytes   = 128 << 10
)

func changeKey(dst []byte, lsn uint64) []byte {
	return binary.BigEndian.AppendUint64(append(dst, changePrefix), lsn)
}

func (m *machine) appendChange(c *wire.Commit) {
	if len(c.Effects) == 0 {
		return
	}
	for _, e := range c.Effects {
		e.Version, e.Attempt = m.state.Lsn, c.Attempt
		m.lastEffect[e.Shard] = m.state.Lsn
	}
	m.key = changeKey(m.key[:0], m.state.Lsn)
	m.set(m.key, &wire.Change{Effects: c.Effects, Offset: m.state.LogEnd})
	m.state.LogEnd += uint64(len(m.value))
}

// feed returns what the changes after an LSN do to one of a build's shards.
func (m *machine) feed(b *build, to uint32, after uint64) *wire.Feed {
	feed := &wire.Feed{After: after, Through: m.state.Lsn, Floor: m.state.Floor}
	from := max(after, b.scan.Start)
	if from >= max(m.lastEffect[to], m.openedAt) {
		return feed
	}
	if from < m.state.Trimmed {
		return &wire.Feed{After: after, Through: m.state.Trimmed, Trimmed: true}
	}
	read, size := 0, 0
	m.space.Scan(changeKey(nil, from+1), []byte{changePrefix + 1}, false, func(key, value []byte) bool {
		if read++; read > maxChangesRead || size > maxFeedBytes {
			feed.Through, feed.Floor, feed.More = binary.BigEndian.Uint64(key[1:])-1, nil, true
			return false
		}
		var change wire.Change
		wire.MustDecode(&change, value)
		for _, e := range change.Effects {
			if e.Shard == to {
				feed.Effects = append(feed.Effects, e.CloneVT())
				size += e.SizeVT()
			}
		}
		return true
	})
	return feed
}

func (m *machine) trim(through uint64) {
	s := m.state
	if through <= s.Trimmed || through > s.Lsn {
		return
	}
	// Ranges that only touch are far cheaper for the engine than ones that overlap.
	m.space.DeleteRange(changeKey(nil, s.Trimmed+1), changeKey(nil, through+1))
	s.Trimmed, s.LogStart = through, s.LogEnd
	m.space.Scan(changeKey(nil, through+1), []byte{changePrefix + 1}, false, func(_, value []byte) bool {
		var first wire.Change
		wire.MustDecode(&first, value)
		s.LogStart = first.Offset
		return false
	})
}

func (m *machine) logBytes() uint64 { return m.state.LogEnd - m.state.LogStart }
