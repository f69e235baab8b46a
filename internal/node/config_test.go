package node

import (
	"strings"
	"testing"
)

func TestALogTooSmallForItsSegmentsIsRefusedByName(t *testing.T) {
	for size, refused := range map[int64]bool{0: false, 10: true, 1000: true, 64 << 10: false} {
		err := (&Config{Name: "n", Dir: "d", Lanes: 1, MemoryBytes: 1 << 30, LogRetainBytes: size}).check()
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "--log-retain") {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}
