package node

import "testing"

func TestOnlyALastingHangBesideAnIdleDiskRestartsANode(t *testing.T) {
	for name, c := range map[string]struct {
		stalled, diskBusy func(look int) bool
		dumps, restartAt  int
	}{
		"a deadlock":               {func(int) bool { return true }, func(int) bool { return false }, 1, 30},
		"one beside compactions":   {func(int) bool { return true }, func(look int) bool { return look%2 == 1 }, 1, 60},
		"a disk that hangs":        {func(int) bool { return true }, func(int) bool { return true }, 1, 0},
		"long stalls that end":     {func(look int) bool { return look%25 != 0 }, func(int) bool { return false }, 4, 0},
		"a node that is just slow": {func(look int) bool { return look%5 != 0 }, func(int) bool { return false }, 0, 0},
	} {
		var h hang
		dumps, restartAt := 0, 0
		for look := 1; look <= 100 && restartAt == 0; look++ {
			dump, restart := h.look(c.stalled(look), c.diskBusy(look))
			if dump {
				dumps++
			}
			if restart {
				restartAt = look
			}
		}
		if dumps != c.dumps || restartAt != c.restartAt {
			t.Errorf("%s: %d dumps and a restart at look %d, want %d and %d", name, dumps, restartAt, c.dumps, c.restartAt)
		}
	}
}
