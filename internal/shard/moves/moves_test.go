package moves

import (
	"fmt"
	"testing"

	"github.com/ledgerline/ledgerline/internal/storage/kv/memkv"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestTheRecordIsBoundedAndAnswersOnlyForWhatItHasKept(t *testing.T) {
	l := Log{Space: memkv.New().Space(1), Prefix: 'm', State: &wire.MoveLog{}}
	quiet, large := []byte("quiet"), &wire.Move{From: make([]byte, 4000), To: make([]byte, 4000)}
	hasRows := func(value []byte) bool { return string(value) == "quiet" }
	never := func(_, _ []byte) bool { return false }
	l.Add(quiet, large, hasRows)
	after := l.Position(quiet)
	for i := range 10_000 {
		l.Add(fmt.Appendf(nil, "%05d", i*7919%10_000), large, hasRows)
	}
	heads, size := 0, 0
	l.Space.Scan(nil, nil, false, func(key, row []byte) bool {
		size += len(key) + len(row)
		if key[1] == headKind {
			heads++
		}
		return true
	})
	if heads > 3000 || size > MaxBytes+MaxBytes/20 {
		t.Errorf("it keeps %d heads and %d bytes", heads, size)
	}
	if digest, ok := l.Since(quiet, after.Count, never); !ok || digest != after.Digest {
		t.Error("the moves of other values have ended a walk")
	}
	if _, ok := l.Since(quiet, 0, never); ok {
		t.Error("a walk goes on past a forgotten move")
	}
}
