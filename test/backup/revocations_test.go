package backup_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/internal/backup"
	"github.com/ledgerline/ledgerline/internal/backup/archive"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
)

// The region may be lost just as the command exits.
func TestARevocationIsInTheBackupWhenItsCommandEndsOrElseThatSaysSo(t *testing.T) {
	t.Parallel()
	r := newSecureRig(t)
	r.createAccounts("accounts", 1)
	r.createKey("first")
	r.createKey("second")
	place := r.folder()
	b, err := backup.Open(t.Context(), r.Client, place, backup.Options{Follows: true, Every: 2 * time.Second})
	r.check(err)
	r.check(b.Cut(t.Context()))
	ctx, stop := context.WithCancel(t.Context())
	var following sync.WaitGroup
	following.Go(func() { _ = b.Follow(ctx) })
	defer following.Wait()
	defer stop()
	revoke := func(name string) (stillThere, told bool) {
		said := r.succeeds("api-key", "revoke", name, "--certs", r.cluster.CertsDir(), "--timeout", "1m")
		m, err := archive.Load(t.Context(), place)
		r.check(err)
		return slices.ContainsFunc(m.APIKeys, func(key archive.Key) bool { return key.Name == name }), strings.Contains(said, "at any standby too")
	}
	if stillThere, told := revoke("first"); stillThere && !told {
		t.Error("a standby that was promoted now would take the key")
	}
	stop()
	following.Wait()
	t.Log("The cuts of another backup do not stand for it.")
	other := r.open(r.folder())
	ctx, stop = context.WithCancel(t.Context())
	defer stop()
	following.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
			_ = other.Cut(ctx)
		}
	})
	stillThere, told := revoke("second")
	if !told {
		t.Error("the command does not say that the backup has stopped")
	}
	var revived error
	if stillThere {
		revived = errors.New("the backup still has the key")
	}
	xfail.Known(t, "a key that is revoked while the backup is down works at a promoted standby", revived)
}
