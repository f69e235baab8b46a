package durability

import (
	"os"
	"path/filepath"
	"testing"
)

// damage rewrites the files of a node that match a pattern.
func (l *lab) damage(node int, pattern string, change func([]byte) []byte) {
	files, _ := filepath.Glob(filepath.Join(l.Nodes()[node].Dir, pattern))
	if len(files) == 0 {
		l.t.Fatalf("no file matches %s", pattern)
	}
	for _, file := range files {
		content, err := os.ReadFile(file)
		must(l.t, err)
		must(l.t, os.WriteFile(file, change(content), 0o600))
	}
}

// rot flips bits in the first half of a file, after its header.
func rot(content []byte) []byte {
	for i := 200; i < len(content)/2; i += 500 {
		content[i] ^= 4
	}
	return content
}

func TestACorruptDiskStopsItsNodeAndMisleadsNobody(t *testing.T) {
	for name, pattern := range map[string]string{"log": "log/*.log", "tables": "data/*.sst"} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, 3, 1000)
			l.load(writePause)
			l.write(100)
			l.Terminate(a)
			l.damage(a, pattern, rot)
			_ = l.Restart(a) // It may stop before it listens, or only when it reads the damage.
			eventually(t, func() error {
				if l.verify(); l.Running(a) {
					return os.ErrDeadlineExceeded
				}
				return nil
			})
			l.awaitExit(a, "corrupt")
			l.awaitExit(a, "empty it to let the node rejoin")

			l.wipe(a)
			l.restart(a)
			l.recovers(b)
		})
	}
}

// A log that has lost its end looks torn, and the data is ahead of it.
func TestATruncatedLogIsAnOldDisk(t *testing.T) {
	l := newLab(t, 3, 1000)
	l.load(writePause)
	l.Kill(c)
	l.write(300)
	l.Terminate(a)
	l.Kill(b)
	l.damage(a, "log/*.log", func(content []byte) []byte { return content[:len(content)/4] })

	l.restart(a, c)
	l.probe(longEnough)
	l.restart(b)
	l.recovers(b)
}

// A copy of a running node's folder can pair data with a log that no longer reaches back to it.
func TestDataOlderThanTheLogIsAnOldDisk(t *testing.T) {
	l := newLab(t, 3, largeNote, smallLog...)
	l.load(5 * writePause)
	l.Terminate(a)
	data, old := filepath.Join(l.Nodes()[a].Dir, "data"), t.TempDir()
	must(t, os.CopyFS(old, os.DirFS(data)))
	l.restart(a)
	l.awaitStatus(healthy)
	l.Kill(c)
	l.write(300)
	l.kill(a, b)
	must(t, os.RemoveAll(data))
	must(t, os.CopyFS(data, os.DirFS(old)))

	l.restart(a, c)
	l.probe(longEnough)
	l.restart(b)
	l.recovers(b)
}
