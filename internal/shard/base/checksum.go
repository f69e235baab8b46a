package base

import (
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Checksum hashes the change log by its changes. Each replica ends a run whenever it happens to
// save, so their runs differ, and so does how much of the first one is already trimmed.
func (m *machine) Checksum(sum io.Writer) shard.Hasher {
	state := m.state.CloneVT()
	state.LogStart = 0
	asStored := shard.HashAsStored(sum, wire.Encode(state))
	trimmed := state.Trimmed
	return func(key, value []byte) int {
		if key[0] != changePrefix || len(value) < runHeaderBytes {
			return asStored(key, value)
		}
		effects := effectsAfter(value[runHeaderBytes:], trimmed)
		if len(effects) > 0 {
			trimmed = 0 // Only the first run can reach back so far.
		}
		_, _ = sum.Write(effects) // A hash never fails.
		return 0
	}
}

// effectsAfter cuts from an encoded wire.Run the effects up to an LSN. It keeps what it cannot read.
func effectsAfter(run []byte, lsn uint64) []byte {
	for len(run) > 0 {
		_, _, n := protowire.ConsumeField(run)
		var first wire.Run
		if n < 0 || first.UnmarshalVTUnsafe(run[:n]) != nil || len(first.Effects) != 1 || first.Effects[0].Version > lsn {
			break
		}
		run = run[n:]
	}
	return run
}
