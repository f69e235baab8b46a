package durability

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// getBack follows the guide to recovery, word for word, but for what it extracts.
func (l *lab) getBack(source string) {
	l.t.Helper()
	guide, err := os.ReadFile("../../docs/recovery.md")
	must(l.t, err)
	_, steps, _ := strings.Cut(string(guide), "## A store that was set aside")
	_, steps, _ = strings.Cut(steps, "```sh\n")
	steps, _, _ = strings.Cut(steps, "```")
	must(l.t, l.shell(l.t.TempDir(), a, strings.Replace(steps, "/var/lib/ledgerline/replaced-1", source, 1)))
}

// lose strikes off the accounts that came after some, and returns them.
func (l *lab) lose(after []int) (lost []int) {
	lost, l.acked = l.acked[len(after):], after
	return lost
}

// regain demands that lost accounts are gone until an operator gets them back, and no longer.
func (l *lab) regain(lost []int, source string) {
	l.t.Helper()
	if _, err := l.table.Get(l.t.Context(), client.Fields{"id": lost[0]}, &account{}); !errors.Is(err, client.ErrNotFound) {
		l.t.Fatalf("an account that only the lost history has: %v", err)
	}
	l.getBack(source)
	l.acked = slices.Concat(l.acked, lost)
	l.verify()
}

func (l *lab) alter(change *api.AlterRequest) {
	l.t.Helper()
	_, err := l.client.Alter(l.t.Context(), change)
	must(l.t, err)
}

func (l *lab) drain(name string) {
	l.t.Helper()
	l.alter(&api.AlterRequest{Change: &api.AlterRequest_DrainNode{DrainNode: name}})
	l.awaitStatus(holds(name, 0, 0))
}

func (l *lab) undrain(name string) {
	l.t.Helper()
	l.alter(&api.AlterRequest{Change: &api.AlterRequest_UndrainNode{UndrainNode: name}})
}

// healthyWithNote holds when nothing is wrong, and one note has all the parts.
func healthyWithNote(parts ...string) func(*api.StatusReply) error {
	return func(status *api.StatusReply) error {
		if !mentions(status.Notes, parts...) {
			return fmt.Errorf("no note has %q: %q", parts, status.Notes)
		}
		return healthy(status)
	}
}

func filesIn(t *testing.T, dir string) map[string]string {
	files := map[string]string{}
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		files[path] = fmt.Sprint(len(content), " ", crc32.ChecksumIEEE(content))
		return err
	}))
	return files
}

// The backups are from before n4 joined, so nobody waits for it. It returns with longer logs, and the only copy of some writes.
func TestANewcomerOfALostHistoryUndoesNothingAndItsRecordsCanBeHad(t *testing.T) {
	l := newLab(t, 3, 100)
	l.awaitStatus(healthy)
	restore, backedUp := l.backUpTogether(a, b, c), l.acknowledged()
	newcomer := l.add()
	l.drain("n3") // So the newcomer has every shard,
	l.Kill(b)     // and every write that follows.
	l.write(150)
	l.Kill(newcomer)

	restore()
	lost := l.lose(backedUp)
	l.awaitStatus(healthy)
	l.write(30)
	l.restart(newcomer)
	l.verify()
	store := filepath.Join(l.Nodes()[newcomer].Dir, "replaced-1")
	l.awaitStatus(healthyWithNote(store+" on n4", "ledgerline extract"))
	kept := filesIn(t, store)
	l.restart(a, b, newcomer) // There are elections for it to win.
	l.awaitStatus(healthyWithNote(store))
	l.verify()
	l.expectNothingAside(a, b, c)

	l.regain(lost, store)
	if !maps.Equal(kept, filesIn(t, store)) {
		t.Error("the store has changed since it was set aside")
	}
	must(t, os.RemoveAll(store))
	l.awaitStatus(func(status *api.StatusReply) error {
		if mentions(status.Notes, store) {
			return errors.New("the note outlasts the store")
		}
		return nil
	})
}

// Neither of two nodes can outnumber the other, so an operator must choose.
func TestStatusNamesTheSidesOfAFork(t *testing.T) {
	l := newLoneLab(t)
	restore, backedUp := l.backUpTogether(a), l.acknowledged()
	l.add()
	l.awaitStatus(hasMembers(2))
	l.write(60)
	l.Kill(b)

	restore()
	lost := l.lose(backedUp)
	l.awaitStatus(hasMembers(1))
	l.write(30)
	l.restart(b)
	for _, node := range []int{a, b} {
		side := &ledger{t: t, client: dial(t, []string{l.Nodes()[node].GRPC})}
		side.awaitStatus(func(status *api.StatusReply) error {
			if !mentions(status.Problems, "forked", "node n1", "node n2", "stop the nodes") {
				return errors.New("the fork is not named")
			}
			return nil
		})
	}

	l.Kill(b)
	l.awaitStatus(func(status *api.StatusReply) error {
		if len(status.Problems) > 0 {
			return errors.New("the side that was chosen does not go on")
		}
		return nil
	})
	l.verify()
	kept := filepath.Join(t.TempDir(), "kept")
	must(t, os.Rename(l.Nodes()[b].Dir, kept))
	l.restart(b)
	l.awaitStatus(hasMembers(2))
	l.regain(lost, kept)
}

// replicas reads what the log of a node that is down says of its replicas.
func (l *lab) replicas(node int) (all []*wire.ReplicaMeta) {
	l.t.Helper()
	dir, err := datadir.OpenCopy(l.Nodes()[node].Dir, l.t.TempDir())
	must(l.t, err)
	defer dir.Close()
	logs, err := raftlog.Open(raftlog.Config{Dir: dir.LogDir(), Owner: uint32(dir.Store), MustExist: true})
	must(l.t, err)
	defer logs.Close()
	for _, log := range logs.Logs()[1:] { // The first is the node's own.
		meta := &wire.ReplicaMeta{}
		wire.MustDecode(meta, log.Meta())
		all = append(all, meta)
	}
	return all
}

// shelved counts the shelved replicas of each shard on a node that is down.
func (l *lab) shelved(node int) map[api.ShardID]int {
	l.t.Helper()
	copies := map[api.ShardID]int{}
	for _, meta := range l.replicas(node) {
		if meta.Shelved {
			copies[meta.Shard]++
		}
	}
	return copies
}

// The last copy of the catalog has missed the move of every shard to n4, which later gets new replicas of some of those shards.
func TestShelvedReplicasOutlastRestartsAndTheirRecordsCanBeHad(t *testing.T) {
	const d = 3
	l := newLab(t, 4, 100)
	l.drain("n4")
	before := l.acknowledged()
	l.Terminate(c)
	l.undrain("n4")
	l.drain("n3")
	l.Kill(b) // So n4 has every write that follows.
	l.write(60)
	l.kill(a, d)
	held := map[api.ShardID]api.Shard_Kind{}
	for _, meta := range l.replicas(d) {
		held[meta.Shard] = meta.Kind
	}
	if len(held) != 10 {
		t.Fatalf("n4 has replicas of %v", held)
	}

	l.restart(c)
	l.mustGiveUp(c, "n1", "n2")
	lost := l.lose(before)
	l.restart(a, b, d)
	l.awaitStatus(healthy)
	l.undrain("n4")
	l.drain("n1") // So n4 gets a replica of every shard.
	l.awaitStatus(healthyWithNote("Node n4 has shelved", "ledgerline extract"))
	l.Terminate(d)
	shelf := l.shelved(d)
	// The catalog and the index have no records, and go if their peers find them stale before the view has come.
	for shard, kind := range held {
		if copies := shelf[shard]; copies > 1 || copies == 0 && kind == api.Shard_BASE {
			t.Errorf("%d replicas of shard %d, of kind %v, are shelved", copies, shard, kind)
		}
	}
	l.restart(d)
	l.awaitStatus(healthyWithNote(fmt.Sprintf("Node n4 has shelved %d of its replicas", len(shelf)), "ledgerline extract"))
	l.Terminate(d)
	if again := l.shelved(d); !maps.Equal(shelf, again) {
		t.Errorf("the shelved replicas were %v, and after a restart are %v", shelf, again)
	}
	l.regain(lost, "--shelved "+l.Nodes()[d].Dir)
}
