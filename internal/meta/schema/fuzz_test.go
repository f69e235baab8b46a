package schema

import (
	"bytes"
	"testing"
	"time"
)

// FuzzRequestIDAndShardCursor holds that whatever is taken for either keeps its meaning when it is spelt again.
func FuzzRequestIDAndShardCursor(f *testing.F) {
	id := NewRequestID(time.Unix(1e9, 0), 7)
	f.Add(id.Bytes())
	f.Add([]byte(id.String()))
	f.Add(ShardCursor(2, []byte("key")))
	f.Fuzz(func(t *testing.T, given []byte) {
		if id, err := ParseRequestID(given); err == nil {
			if again, err := ParseRequestID([]byte(id.String())); err != nil || again != id {
				t.Errorf("the id %v is read again as %v, %v", id, again, err)
			}
		}
		if key, err := ParseShardCursor(2, given); err == nil && len(key) > 0 && !bytes.Equal(ShardCursor(2, key), given) {
			t.Errorf("the cursor is read as %x", key)
		}
	})
}
