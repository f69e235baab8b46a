package schema

import (
	"bytes"
	"encoding/binary"

	"github.com/ledgerline/ledgerline/api"
)

// A Go client of data format 3 scans a table shard by shard, and names no span. After a split or a merge it would go on
// in a new shard from the key that it had reached in an old one, and so repeat rows or miss them. So a shard that came
// of resharding marks its cursors for such a client, and takes no others from it.

// shardCursorMark is a byte with which no key begins.
const shardCursorMark = 0xff

// ShardCursor marks a key as a place in one shard. The end of a shard has no cursor.
func ShardCursor(shard api.ShardID, key []byte) []byte {
	if len(key) == 0 {
		return nil
	}
	return append(shardCursorHead(shard), key...)
}

// ParseShardCursor returns the key in a cursor that ShardCursor has made for the same shard.
func ParseShardCursor(shard api.ShardID, cursor []byte) ([]byte, error) {
	key, marked := bytes.CutPrefix(cursor, shardCursorHead(shard))
	if !marked && len(cursor) > 0 {
		return nil, invalid("the table was resharded during the scan: begin it again, " +
			"or upgrade this client, whose newer release goes on by itself")
	}
	return key, nil
}

// IsShardCursor tells a cursor that ShardCursor has made from a plain key.
func IsShardCursor(cursor []byte) bool { return len(cursor) > 0 && cursor[0] == shardCursorMark }

func shardCursorHead(shard api.ShardID) []byte {
	return binary.BigEndian.AppendUint32([]byte{shardCursorMark}, uint32(shard))
}
