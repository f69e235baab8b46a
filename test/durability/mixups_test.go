package durability

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// copyPart puts a copy of one part of a directory, such as its log, in the place of a node's own.
func (l *lab) copyPart(from, part string, to int) {
	target := filepath.Join(l.Nodes()[to].Dir, part)
	must(l.t, os.RemoveAll(target))
	must(l.t, os.CopyFS(target, os.DirFS(filepath.Join(from, part))))
}

// Volumes get mounted in the wrong place, and backups restored to the wrong machine.
func TestAPartOfAnotherNodesDirectoryIsRefused(t *testing.T) {
	for _, part := range []string{"log", "data"} {
		t.Run(part, func(t *testing.T) {
			l := newLab(t, 3, 100)
			l.Terminate(a)
			l.Terminate(b)
			own := t.TempDir()
			must(t, os.CopyFS(own, os.DirFS(l.Nodes()[a].Dir)))
			l.copyPart(l.Nodes()[b].Dir, part, a)
			l.restart(b)
			_ = l.Restart(a)
			l.awaitExit(a, "belongs to another store")

			l.copyPart(own, part, a)
			l.restart(a)
			l.recovers(b)
		})
	}
}

// As in TestTwoLogsThatLoseTheirEndsDoNotVouchForEachOther, but no machine remembers anything.
func TestTwoLogsThatLoseTheirEndsAcrossAReboot(t *testing.T) {
	for name, harm := range map[string]func(content []byte, at int) []byte{
		"cut": func(content []byte, at int) []byte { return content[:at] },
		"zeroed": func(content []byte, at int) []byte {
			clear(content[at:])
			return content
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, 3, 100)
			l.awaitStatus(healthy)
			l.Kill(c)
			before := len(l.acknowledged())
			l.write(100)
			email := []byte(l.account(l.acknowledged()[before+50]).Email)
			if name == "zeroed" {
				time.Sleep(longEnough) // The end of a log is recorded once a second.
			}
			l.PowerOff(a)
			l.PowerOff(b)
			for _, node := range []int{a, b} {
				l.damage(node, "log/*.log", func(content []byte) []byte { return harm(content, bytes.Index(content, email)) })
			}
			l.restart(a, b, c)
			l.probe(longEnough)
			l.awaitStatus(asksToGiveUp("n1 n2"))
		})
	}
}

// The writes were on A and B. A is rolled back, and B loses its state but knows how much was committed.
func TestADamagedDiskDoesNotVouchForAnOldOne(t *testing.T) {
	// After few writes B's log may still reach back to the end of A's, and then the two together have them all.
	for name, variant := range map[string]struct {
		writes  int
		mayMend bool
	}{"few writes": {100, true}, "more than the log keeps": {800, false}} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, 3, largeNote, smallLog...)
			l.write(300)
			l.awaitStatus(healthy)
			l.Kill(c)
			restore := copyStopped(l)
			l.write(variant.writes)
			l.PowerOff(a)
			l.Terminate(b)
			restore()
			must(t, os.RemoveAll(filepath.Join(l.Nodes()[b].Dir, "data")))

			l.restart(a, b, c)
			l.probe(longEnough)
			status := l.awaitStatus(func(status *api.StatusReply) error {
				if variant.mayMend && healthy(status) == nil {
					return nil
				}
				return asksToGiveUp("n2")(status)
			})
			if healthy(status) == nil {
				l.verify()
			}
		})
	}
}
