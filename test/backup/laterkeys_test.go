package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/store"
)

// manifestReads counts how often a manifest begins to be read.
type manifestReads struct {
	store.Store
	count *atomic.Int64
}

func (m manifestReads) Get(ctx context.Context, name string, maxBytes int64) ([]byte, error) {
	if name == "manifest.json" {
		m.count.Add(1)
	}
	return m.Store.Get(ctx, name, maxBytes)
}

func TestAManifestThatIsPutBackDuringARestoreRevivesNoKey(t *testing.T) {
	t.Parallel()
	p := newPair(t, newSecureRig(t), newSecureRig(t))
	p.createKey("leaked")
	p.cut()
	old, err := os.ReadFile(filepath.Join(p.place.String(), "manifest.json"))
	p.check(err)
	ctx, release := context.WithCancel(t.Context())
	defer release()
	restoring, reads := make(chan struct{}), &atomic.Int64{}
	begun := sync.OnceFunc(func() { close(restoring) })
	stop := p.follow(manifestReads{interrupting{p.place, func() {
		begun()
		<-ctx.Done()
	}}, reads}, backup.FollowOptions{})
	<-restoring
	p.revoke("leaked")
	p.cut()
	eventually(t, "the key is revoked", func() bool { return len(p.standby.view().APIKeys()) == 0 })

	p.check(p.place.Put(t.Context(), "manifest.json", old))
	seen := reads.Load()
	eventually(t, "the follower has taken in that manifest", func() bool { return reads.Load() >= seen+2 })
	if len(p.standby.view().APIKeys()) > 0 {
		t.Fatal("the key is back")
	}

	t.Log("Nor does the next follower take it, which knows only the cut that was being restored.")
	release()
	p.check(stop())
	for len(p.warnings) > 0 {
		<-p.warnings
	}
	p.follow(p.place, backup.FollowOptions{})
	if p.warned("has already had its API keys"); len(p.standby.view().APIKeys()) > 0 {
		t.Fatal("the key is back")
	}
	p.catchUp()
	p.standby.has("accounts", p.read("accounts"))
}

func TestUndoingATrialKeepsTheStandbysOwnKeysThoughOthersHaveSwitched(t *testing.T) {
	t.Parallel()
	east, west, north := newSecureRig(t), newSecureRig(t), newSecureRig(t)
	east.createAccounts("accounts", 2)
	own, old := west.createKey("own"), east.createKey("old")
	west.followNewBackup(east)
	_, err := backup.Promote(t.Context(), west.Client, backup.PromoteOptions{WithoutBackup: true, AcceptPartialCut: true})
	west.check(err)
	for _, move := range [][2]rig{{east, north}, {north, east}} {
		move[0].demote(move[1].followNewBackup(move[0]))
		_, err := move[1].promoteHere("")
		east.check(err)
	}
	east.revoke("old")
	west.demote(west.folder())
	west.followNewBackup(east)
	west.takesKeys(false, old)
	west.takesKeys(true, own)
}

// followNewBackup gives any consent that is asked for.
func (r rig) followNewBackup(primary rig) store.Store {
	place := r.folder()
	primary.backUp(place)
	if err := r.followOnce(place, ""); err != nil {
		r.refused(err, "--replace=")
		r.check(r.followOnce(place, lossNamedIn(err.Error())))
	}
	return place
}
