package durability

import (
	"bufio"
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/storage/datadir"
)

// Two that took their originals' places would be a majority of old disks, and go on without the later writes.
func TestABackupDoesNotStartBesideItsOriginal(t *testing.T) {
	l := newLab(t, 3, 100)
	copies := map[int]string{a: t.TempDir(), b: t.TempDir()}
	for node, dir := range copies {
		l.Terminate(node)
		must(t, os.CopyFS(dir, os.DirFS(l.Nodes()[node].Dir)))
		adopt(t, dir)
		l.restart(node)
		l.awaitStatus(healthy)
	}
	l.write(30)
	for node, dir := range copies {
		addresses, release, err := local.FreeAddresses(2)
		must(t, err)
		defer release()
		argv := append(slices.Clone(l.Nodes()[node].Argv), "--listen", addresses[0], "--http", addresses[1], "--dir", dir)
		if node == b { // Only its own view says where the original is.
			argv[slices.Index(argv, "--peers")+1] = addresses[0]
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if said, _ := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput(); !strings.Contains(string(said), "is a copy of the one that the node at "+l.Nodes()[node].GRPC) {
			t.Fatalf("the copy says:\n%s", said)
		}
	}
	l.awaitStatus(healthy)
	l.verify()
}

// Nobody answers when the copies start, as if their network were not up yet. The third node has missed the writes.
func TestABackupDoesNotGoOnOnceItReachesItsOriginal(t *testing.T) {
	l := newLab(t, 3, 100)
	copies := map[int]string{a: t.TempDir(), b: t.TempDir()}
	for node, dir := range copies {
		l.Terminate(node)
		must(t, os.CopyFS(dir, os.DirFS(l.Nodes()[node].Dir)))
		adopt(t, dir)
		l.restart(node)
		l.awaitStatus(healthy)
	}
	l.kill(c)
	l.write(30)
	l.Freeze(a)
	l.Freeze(b)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	logs := map[int]*bufio.Scanner{}
	for node, dir := range copies {
		addresses, release, err := local.FreeAddresses(2)
		must(t, err)
		defer release()
		argv := append(slices.Clone(l.Nodes()[node].Argv), "--listen", addresses[0], "--http", addresses[1], "--dir", dir)
		if node == b { // It has its original's settings.
			argv = append(argv, "--advertise", l.Nodes()[b].GRPC)
		}
		process := exec.CommandContext(ctx, argv[0], argv[1:]...)
		log, err := process.StderrPipe()
		must(t, err)
		must(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() }) // It fails, or is killed.
		logs[node] = bufio.NewScanner(log)
	}
	await := func(node int, text string) {
		t.Helper()
		for logs[node].Scan() {
			if strings.Contains(logs[node].Text(), text) {
				return
			}
		}
		t.Fatalf("the copy of node %d has not said %q", node, text)
	}
	await(a, "lanes")
	await(b, "lanes")
	l.Thaw(a)
	l.Thaw(b)
	l.restart(c)
	for node := range copies {
		await(node, "is a copy of the one that the node at "+l.Nodes()[node].GRPC)
	}
	l.awaitStatus(healthy)
	l.verify()
}

// The original has moved since the backup, so only its peers know where it is. Or the copy has its settings, and so advertises its address.
func TestABackupFindsAnOriginalThatHasMovedOrHasItsAddress(t *testing.T) {
	l := newLab(t, 3, 100)
	dir, node := t.TempDir(), l.Nodes()[a]
	l.Terminate(a)
	must(t, os.CopyFS(dir, os.DirFS(node.Dir)))
	adopt(t, dir)
	addresses, release, err := local.FreeAddresses(4)
	must(t, err)
	defer release()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	original := exec.CommandContext(ctx, node.Argv[0], slices.Concat(node.Argv[1:], []string{"--listen", addresses[0], "--http", addresses[1]})...)
	must(t, original.Start())
	t.Cleanup(func() { _ = original.Wait() }) // It is killed.
	l.awaitStatus(healthy)

	argv := append(slices.Clone(node.Argv), "--listen", addresses[2], "--http", addresses[3], "--dir", dir)
	argv[slices.Index(argv, "--peers")+1] = addresses[2]
	for _, more := range [][]string{nil, {"--advertise", addresses[0]}} {
		if said, _ := exec.CommandContext(ctx, argv[0], slices.Concat(argv[1:], more)...).CombinedOutput(); !strings.Contains(string(said), "is a copy of the one that the node at "+addresses[0]) {
			t.Fatalf("with %q the copy says:\n%s", more, said)
		}
	}
}

// The machine was imaged while it waited to join, when its store had an id already.
func TestACopyOfABlankDirectoryDoesNotJoinBesideItsOriginal(t *testing.T) {
	l := newLab(t, 3, 100)
	own, image := t.TempDir(), t.TempDir()
	blank, err := datadir.Open(own, "n4")
	must(t, err)
	blank.Close()
	must(t, os.CopyFS(image, os.DirFS(own)))
	addresses, release, err := local.FreeAddresses(4)
	must(t, err)
	defer release()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	node := func(dir string, addresses []string) *exec.Cmd {
		argv := slices.Concat(l.Nodes()[a].Argv, []string{"--name", "n4", "--listen", addresses[0], "--http", addresses[1], "--dir", dir})
		return exec.CommandContext(ctx, argv[0], argv[1:]...)
	}
	original := node(own, addresses)
	must(t, original.Start())
	t.Cleanup(func() { _ = original.Wait() }) // It is killed.
	l.awaitStatus(func(s *api.StatusReply) error {
		if len(s.Nodes) < 4 {
			return errors.New("the original has not joined")
		}
		return healthy(s)
	})
	if said, _ := node(image, addresses[2:]).CombinedOutput(); !strings.Contains(string(said), "is a copy of the one that the node at "+addresses[0]) {
		t.Fatalf("the copy says:\n%s", said)
	}
}
