// Package token spells commit tokens. A token names places in the change logs
// of one cluster, and a query that carries it reflects every write up to them.
//
// Its text is unpadded URL-safe base64 of:
//
//	format (1 byte) | cluster (8) | table, shard, era, LSN (varints), repeated | CRC-32C (4)
//
// An entry with shard 0 is no position, but a [Name]: its era is the hash, and its LSN repeats the table's id.
// So a client that only keeps the highest LSN of each shard and era keeps the names too, without knowing of them.
//
// The checksum catches damage, not forgery. A query whose token names a
// write that never was, or has been lost, is refused, once that write's shard has said so.
package token

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/cespare/xxhash/v2"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/bufpool"
)

const (
	format = 2
	// maxText leaves room for every shard of several of the largest tables.
	maxText = 1 << 20
)

var (
	encoding   = base64.RawURLEncoding.Strict()
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// Token is a set of positions in one cluster.
type Token struct {
	Cluster   uint64
	Positions []Position
	// Names are those of the positions' tables. A token from before data format 4 has none.
	Names []Name
}

// Name says what a table is called. A restore may lose a table and bring back an earlier one of the same name.
// By the id alone, that one could not tell the lost table from any other that its node has yet to hear of.
type Name struct {
	Table api.TableID
	Hash  uint64
}

// NameOf returns a table's Name. The hash has 56 bits, which take eight bytes in a token.
func NameOf(t *api.Table) Name { return Name{t.Id, xxhash.Sum64String(t.Name) >> 8} }

// Follows reports whether this is a later table of the same name as another.
func (n Name) Follows(other Name) bool { return n.Hash == other.Hash && n.Table > other.Table }

// Position is a place in one base shard's change log.
type Position struct {
	Table api.TableID
	Shard api.ShardID
	// Era tells the histories of a shard apart that a restore may have forked (base/eras.go).
	Era uint64
	LSN api.LSN
}

// Compare orders positions by shard and era. Of those that are equal, the highest LSN stands for all.
// Those of different eras must all be kept, since any of them may be of a lost write.
func Compare(a, b Position) int {
	return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Era, b.Era))
}

// OfWrite returns the token for one write.
func OfWrite(view *topology.View, table *api.Table, shard api.ShardID, era uint64, lsn api.LSN) string {
	return Token{Cluster: view.Cluster, Positions: []Position{{table.Id, shard, era, lsn}}, Names: []Name{NameOf(table)}}.String()
}

// Encode returns a token that has one position, and no name.
func Encode(cluster uint64, table api.TableID, shard api.ShardID, era uint64, lsn api.LSN) string {
	return Token{Cluster: cluster, Positions: []Position{{table, shard, era, lsn}}}.String()
}

// String returns the token's text.
func (t Token) String() string {
	scratch := bufpool.Pool.Get(256) // One on the stack would escape through the checksum.
	defer bufpool.Pool.Put(scratch)
	b := binary.BigEndian.AppendUint64(append((*scratch)[:0], format), t.Cluster)
	// Names come first, where a client that sorts by shard puts them, so merging a token with nothing leaves it as it is.
	for _, n := range t.Names {
		b = Position{Table: n.Table, Era: n.Hash, LSN: api.LSN(n.Table)}.append(b)
	}
	for _, p := range t.Positions {
		b = p.append(b)
	}
	b = binary.BigEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
	return string(encoding.AppendEncode(b[len(b):], b))
}

func (p Position) append(b []byte) []byte {
	b = binary.AppendUvarint(b, uint64(p.Table))
	b = binary.AppendUvarint(b, uint64(p.Shard))
	b = binary.AppendUvarint(b, p.Era)
	return binary.AppendUvarint(b, uint64(p.LSN))
}

// Parse reads a token's text. The caller must compare the cluster with its own.
func Parse(text string) (Token, error) {
	const head, tail = 1 + 8, 4
	if len(text) > maxText {
		return Token{}, damaged()
	}
	b, err := encoding.DecodeString(text)
	if err != nil || len(b) <= head+tail {
		return Token{}, damaged()
	}
	b, sum := b[:len(b)-tail], binary.BigEndian.Uint32(b[len(b)-tail:])
	if sum != crc32.Checksum(b, castagnoli) {
		return Token{}, damaged()
	}
	if b[0] != format {
		return Token{}, api.Errorf(api.Error_INVALID, "the token has format %d, which this version does not know", b[0])
	}
	t := Token{Cluster: binary.BigEndian.Uint64(b[1:])}
	for b = b[head:]; len(b) > 0; {
		var parts [4]uint64
		for i := range parts {
			var n int
			parts[i], n = binary.Uvarint(b)
			if n <= 0 {
				return Token{}, damaged()
			}
			b = b[n:]
		}
		if parts[0] > math.MaxUint32 || parts[1] > math.MaxUint32 {
			return Token{}, damaged()
		}
		if p := (Position{api.TableID(parts[0]), api.ShardID(parts[1]), parts[2], api.LSN(parts[3])}); p.Shard == 0 {
			t.Names = append(t.Names, Name{p.Table, p.Era})
		} else {
			t.Positions = append(t.Positions, p)
		}
	}
	return t, nil
}

// NoSuchWrite is the refusal of a token whose write a shard does not have.
func NoSuchWrite(shard api.ShardID) *api.Error {
	return api.Errorf(api.Error_INVALID, "a token names a write that shard %d does not have for certain: it may have been lost in a restore or a give-up, "+
		"or the token was not passed on exactly as the write returned it", shard)
}

func damaged() error {
	return api.Errorf(api.Error_INVALID, "the token is damaged: pass it on exactly as a write returned it")
}
