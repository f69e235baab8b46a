package base

import (
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Checksum hashes the change log by its changes. Each replica ends a batch whenever it happens to
// save, so their batches differ, and so does how much of the first one is already trimmed.
func (m *machine) Checksum(sum io.Writer) shard.Hasher {
	state := m.state.CloneVT()
	state.LogStart = 0
	asStored := shard.HashAsStored(sum, wire.Encode(state))
	trimmed := state.Trimmed
	return func(key, value []byte) int {
		if key[0] != changePrefix {
			return asStored(key, value)
		}
		if len(value) < batchHeaderBytes {
			asStored(key, value)
			return 0
		}
		mutations := mutationsAfter(value[batchHeaderBytes:], trimmed)
		if len(mutations) > 0 {
			trimmed = 0 // Only the first batch can reach back so far.
		}
		_, _ = sum.Write(mutations) // A hash never fails.
		return 0
	}
}

// mutationsAfter cuts from an encoded wire.ChangeBatch the mutations up to an LSN. It keeps what it cannot read.
func mutationsAfter(batch []byte, lsn api.LSN) []byte {
	for len(batch) > 0 {
		_, _, n := protowire.ConsumeField(batch)
		var first wire.ChangeBatch
		if n < 0 || first.UnmarshalVTUnsafe(batch[:n]) != nil || len(first.Mutations) != 1 || first.Mutations[0].Version > lsn {
			break
		}
		batch = batch[n:]
	}
	return batch
}
