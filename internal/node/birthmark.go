package node

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/replication/host"
	"github.com/ledgerline/ledgerline/internal/storage/birthmark"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
)

// renewInterval is how soon a snapshot of the volume stops fitting. Until then only the watermark gives away a restore
// of its files. Each renewal costs three syncs.
const renewInterval = 5 * time.Second

// openBirthmark judges the directory, and renews its birthmark before the log is made, repaired or written to.
// An unproven one is left to judgeLog.
func (n *node) openBirthmark() error {
	err := n.withRoom(func() (err error) {
		n.birthmark, err = n.dataDir.OpenBirthmark()
		return err
	})
	if err != nil || n.birthmark.Unproven() {
		return err
	}
	n.renewBirthmark()
	return nil
}

// judgeLog settles whether the directory is a copy, by what only its open log can show.
func (n *node) judgeLog(logs *raftlog.Store) error {
	dir, lastRun := n.dataDir.LogDir(), host.LastRun(logs)
	vouched, mayGoBack := n.marker.Vouches(lastRun, logs.FoundEnd()), n.dataDir.Format < version.Format4
	stale := mayGoBack && lastRun != 0 && !vouched && !birthmark.SpeaksFor(dir, lastRun)
	rewritten, err := birthmark.Rewritten(dir)
	switch {
	case err != nil:
	case stale, rewritten && len(logs.Damage()) == 0: // A log that was cut short loses its watermark too, and counts as damaged.
		err = n.withRoom(func() error { return n.birthmark.SetOrigin(birthmark.Copied) })
	case n.birthmark.Unproven():
		if vouched {
			n.birthmark.Prove()
		}
		err = n.withRoom(n.birthmark.Renew)
	}
	if run := n.transport.Identity().Run; err == nil && mayGoBack { // This run may end before the log names it.
		err = n.withRoom(func() error { return birthmark.NoteRuns(dir, cmp.Or(lastRun, run), run) })
	}
	if err != nil {
		return err
	}
	n.noteOriginal()
	if n.birthmark.Origin() != birthmark.Own {
		n.Log.Warn("this directory is a copy, so the node only catches up from the others; " +
			"if the cluster is to go on from it, stop the node and run `ledgerline adopt`")
	} else if n.birthmark.Blind() {
		n.Log.Warn("this file system has no birth times, lasting inodes or change times, so a copy looks like the node's own disk; " +
			"the directory therefore counts as a copy after each reboot")
	}
	if rewritten {
		return birthmark.ForgetWatermarks(dir)
	}
	return nil
}

func (n *node) storeOrigin(origin birthmark.Origin) error {
	defer n.noteOriginal()
	return n.birthmark.SetOrigin(origin)
}

func (n *node) noteOriginal() {
	if err := n.birthmark.NoteOriginal(); err != nil {
		n.Log.Warn("cannot note which directory this one was copied from; run `ledgerline disown` on that, or delete it", "error", err)
	}
}

// keepWatermark keeps the log from confirming a write that a restore in place could take back unnoticed.
// Where the segment cannot be given a watermark, only a new birthmark at every sync ensures that.
func (n *node) keepWatermark(logs *raftlog.Store) {
	var marked uint32
	var failure error
	logs.OnSync(func(durable uint64) {
		segment := raftlog.SegmentOf(durable)
		if segment == marked || n.birthmark.Blind() { // One blind birthmark is like another.
			return
		}
		warned := failure != nil
		if !errors.Is(failure, errors.ErrUnsupported) {
			failure = birthmark.Watermark(logs.SegmentPath(segment))
		}
		if failure == nil || errors.Is(failure, fs.ErrNotExist) { // A test keeps the log on another file system.
			marked = segment
		} else if !warned {
			n.Log.Warn("cannot reserve a block beyond the log's end, so each commit takes three more syncs", "error", failure)
		}
		// A snapshot from before the watermark must not fit either. The next sync tries again, and keepBirthmarkFresh logs a failure.
		if n.birthmark.Renew() != nil {
			marked = 0
		}
	})
}

// renewBirthmark does not stop the node if it fails, as it may on a full disk. The former birthmark still says the same.
func (n *node) renewBirthmark() (renewed bool) {
	err := n.birthmark.Renew()
	if err != nil {
		n.Log.Warn("cannot renew the birthmark, so a recent backup could be restored in place unnoticed", "error", err)
	}
	return err == nil
}

// watchBirthmark keeps the log from confirming a write while a backup's birthmark still fits.
func (n *node) watchBirthmark(logs *raftlog.Store) (stop func()) {
	watch, err := n.birthmark.Watch(func() { n.renewBirthmark() })
	if err != nil {
		n.Log.Warn("cannot see backups being made, so only the log's watermark would show a restore of a recent one", "error", err)
		return func() {}
	}
	n.renewBirthmark() // A backup may have read it while the log was being opened.
	logs.OnSync(func(uint64) { watch.Settle() })
	return func() { _ = watch.Close() } // It has written nothing that could be lost.
}

// keepBirthmarkFresh renews the birthmark as the log advances.
func (n *node) keepBirthmarkFresh(ctx context.Context, logs *raftlog.Store) {
	var renewedAt uint64
	for sleep(ctx, renewInterval) {
		if durable := logs.Durable(); durable != renewedAt && n.renewBirthmark() {
			renewedAt = durable
		}
	}
}
