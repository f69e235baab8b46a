package durability

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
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

func halve(content []byte) []byte { return content[:len(content)/2] }

// flipIn returns the change that flips a bit in the first place where a text is.
func flipIn(text string) func([]byte) []byte {
	return func(content []byte) []byte {
		if at := bytes.Index(content, []byte(text)); at >= 0 {
			content[at] ^= 1
		}
		return content
	}
}

// reportsDamage is met once a node has found damage, and all is well again.
func reportsDamage(name string) func(*api.StatusReply) error {
	return func(status *api.StatusReply) error {
		if !slices.ContainsFunc(status.Notes, func(note string) bool { return strings.Contains(note, name) }) {
			return fmt.Errorf("no damage to %s is noted: %q", name, status.Notes)
		}
		return healthy(status)
	}
}

func TestANodeRepairsDamageToAnyFile(t *testing.T) {
	remove := func(l *lab, part string) { must(l.t, os.RemoveAll(filepath.Join(l.Nodes()[a].Dir, part))) }
	for name, harm := range map[string]func(*lab){
		"log":     func(l *lab) { l.damage(a, "log/*.log", rot) },
		"no log":  func(l *lab) { remove(l, "log") },
		"tables":  func(l *lab) { l.damage(a, "data/*.sst", rot) }, // This is found only by a read.
		"no data": func(l *lab) { remove(l, "data") },
		"the rest": func(l *lab) {
			l.damage(a, "identity.json", flipIn("n1"))
			l.damage(a, "view", halve)
			l.damage(a, "data/MANIFEST-*", flipIn("leveldb"))
			l.damage(a, "data/OPTIONS-*", flipIn("leveldb"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, 3, 1000, smallLog...)
			l.load(5 * writePause)
			l.write(400)
			l.Terminate(a)
			harm(l)
			l.restart(a)
			l.awaitStatus(func(status *api.StatusReply) error {
				l.verify()
				return reportsDamage("n1")(status)
			})
			l.recovers(b)
			eventually(t, func() error {
				if _, err := os.Stat(filepath.Join(l.Nodes()[a].Dir, "data.damaged")); err == nil {
					return errors.New("the damaged files are still kept")
				}
				return nil
			})
		})
	}
}

// The writes are only on two nodes, and only in their logs. Each of the two loses another of them.
func TestTwoDamagedNodesMendEachOther(t *testing.T) {
	l := newLab(t, 3, 100)
	l.awaitStatus(healthy)
	l.Kill(c)
	before := len(l.acknowledged())
	l.write(100)
	ids := l.acknowledged()[before:]
	old := t.TempDir()
	for _, node := range []int{a, b} {
		must(t, os.CopyFS(filepath.Join(old, fmt.Sprint(node)), os.DirFS(filepath.Join(l.Nodes()[node].Dir, "data"))))
	}
	for i, node := range []int{a, b} {
		l.Terminate(node) // That flushes the engine, which the older copy undoes.
		data := filepath.Join(l.Nodes()[node].Dir, "data")
		must(t, os.RemoveAll(data))
		must(t, os.Rename(filepath.Join(old, fmt.Sprint(node)), data))
		l.damage(node, "log/*.log", flipIn(l.account(ids[20+50*i]).Email))
	}
	l.restart(a, b, c)
	l.awaitStatus(reportsDamage("n1"))
	l.awaitStatus(reportsDamage("n2"))
	l.recovers(c)
}

// The third node's logs reach as far as those that the other two can no longer use, so no operator is needed.
func TestTwoNodesThatLoseTheirDataAreRebuiltFromTheThird(t *testing.T) {
	l := newLab(t, 3, largeNote, smallLog...)
	l.write(300)
	l.awaitStatus(healthy)
	for _, node := range []int{a, b} {
		l.Terminate(node)
		must(t, os.RemoveAll(filepath.Join(l.Nodes()[node].Dir, "data")))
	}
	l.restart(a, b)
	l.awaitStatus(reportsDamage("n1"))
	l.recovers(c)
}

// Each of the two looks torn, but its machine remembers that more was synced. The third never had the writes.
func TestTwoLogsThatLoseTheirEndsDoNotVouchForEachOther(t *testing.T) {
	l := newLab(t, 3, 100)
	l.awaitStatus(healthy)
	l.Kill(c)
	before := len(l.acknowledged())
	l.write(100)
	email := []byte(l.account(l.acknowledged()[before+50]).Email)
	l.kill(a, b)
	for _, node := range []int{a, b} {
		l.damage(node, "log/*.log", func(content []byte) []byte { return content[:bytes.Index(content, email)] })
	}
	l.restart(a, b, c)
	l.awaitStatus(func(status *api.StatusReply) error {
		if !slices.ContainsFunc(status.Problems, func(p string) bool {
			return strings.Contains(p, "give-up n1 n2") || strings.Contains(p, "give-up n2 n1")
		}) {
			return fmt.Errorf("no operator is asked for: %q", status.Problems)
		}
		return nil
	})
	l.probe(longEnough)
}

// With both copies of its MANIFEST cut, the engine goes back to between two tables of a snapshot.
func TestHalfASnapshotDoesNotPassForWhole(t *testing.T) {
	l := newLab(t, 3, largeNote, "--snapshot-table-size", "8KiB")
	l.write(200)
	l.replaceDisk(a)
	l.awaitStatus(healthy)
	l.Kill(a)
	l.damage(a, "data/*MANIFEST-*", halve)
	l.restart(a)
	l.awaitStatus(reportsDamage("n1"))
	l.recovers(b)
	l.restart(b)
	l.recovers(c)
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

// A copy of a running node's directory can pair data with a log that no longer reaches back to it.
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

// Its open files still take writes and syncs, which would count towards majorities and then vanish with the process.
func TestANodeStopsIfItsDirectoryIsDeletedWhileItRuns(t *testing.T) {
	l := newLab(t, 3, 100)
	eventually(t, func() error { return os.RemoveAll(l.Nodes()[a].Dir) }) // The node may make a file meanwhile.
	l.awaitExit(a, "has been deleted")
	l.write(30)
	l.restart(a)
	l.recovers(b)
}

// The clean-up runs on every machine, so the open files are the last copies. No write before or after it may be lost.
func TestNodesPutBackTheLogsThatACleanUpDeletes(t *testing.T) {
	l := newLab(t, 3, 100)
	for _, pattern := range []string{"log/*.log", "log/*", "log"} {
		l.write(10)
		for _, node := range l.Nodes() {
			paths, err := filepath.Glob(filepath.Join(node.Dir, pattern))
			must(t, err)
			for _, path := range paths {
				eventually(t, func() error { return os.RemoveAll(path) }) // The node may make a file meanwhile.
			}
		}
		l.write(1)
		l.awaitStatus(healthy)
	}
	l.write(10)
	for _, node := range []int{a, b, c} {
		l.PowerOff(node)
	}
	l.restart(a, b, c)
	l.awaitStatus(healthy)
	l.verify()
}

// A file that is emptied by its path is never closed, so the node is not told of it, and has yet to look.
func TestNodesThatAreStoppedJustAfterTheirLogsWereEmptiedGoOn(t *testing.T) {
	l := newLab(t, 3, 100)
	l.write(10)
	for _, node := range []int{a, b, c} {
		paths, err := filepath.Glob(filepath.Join(l.Nodes()[node].Dir, "log/*.log"))
		must(t, err)
		for _, path := range paths {
			must(t, os.Truncate(path, 0))
		}
		l.Terminate(node)
	}
	l.restart(a, b, c)
	l.recovers(b)
}

// Each node's state has all that it had applied. But its votes and its last entries were only in the log.
func TestNodesGoOnAfterTheirLogsWereEmptiedWhileTheyWereStopped(t *testing.T) {
	l := newLab(t, 3, 100)
	for _, node := range []int{a, b, c} {
		l.Terminate(node)
		l.damage(node, "log/*.log", func([]byte) []byte { return nil })
	}
	l.restart(a, b, c)
	var stalled error
	if l.probe(15*time.Second) == 0 {
		stalled = errors.New("no read is answered")
	}
	xfail.Known(t, "logs that are emptied while most nodes are stopped stop their shards", stalled)
}

// As logrotate's copytruncate does, one file after another. Only the nodes' memory then has their votes and their last entries.
func TestNodesGoOnAfterAllTheirLogsAreEmptied(t *testing.T) {
	l := newLab(t, 3, 1000, smallLog...)
	l.load(writePause)
	for _, pause := range []time.Duration{0, 300 * time.Millisecond} {
		l.write(100)
		var rotations sync.WaitGroup
		for _, node := range l.Nodes() {
			paths, err := filepath.Glob(filepath.Join(node.Dir, "log/*.log"))
			must(t, err)
			rotations.Go(func() {
				for _, path := range paths {
					_ = os.Truncate(path, 0) // The node may have dropped it.
					time.Sleep(pause)
				}
			})
		}
		rotations.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		eventually(t, func() error { return l.put(ctx) })
		cancel()
		l.verify()
	}
	for _, node := range []int{a, b, c} {
		l.PowerOff(node)
	}
	l.restart(a, b, c)
	l.recovers(b)
}
