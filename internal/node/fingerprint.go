package node

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/replication/trust"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// renewInterval is how soon a snapshot of the volume stops fitting. Until then only the log's deadlines give away a restore
// of its files. Each renewal costs three syncs.
const renewInterval = 5 * time.Second

// openFingerprint judges the directory, and renews its fingerprint before the log is made, repaired or written to.
// An unproven one is left to judgeLog.
func (n *node) openFingerprint() (renewed bool, err error) {
	err = n.withRoom(func() (err error) {
		n.fingerprint, err = n.dataDir.OpenFingerprint()
		return err
	})
	if err != nil || n.fingerprint.Unproven() {
		return false, err
	}
	return n.renewFingerprint(), nil
}

// judgeLog stores whether the directory is a copy, which may show only once its log is open.
func (n *node) judgeLog(logs *raftlog.Store, rewritten bool, place *wire.CatalogReply) (err error) {
	dir := trust.Directory{Unproven: n.fingerprint.Unproven(), Rewritten: rewritten}
	switch {
	case trust.Gather(dir, n.marker, logs, new(topology.View).Apply(place.Delta), place.Node).ShowsCopy():
		err = n.withRoom(func() error { return n.fingerprint.SetOrigin(fingerprint.Copied) })
	case dir.Unproven:
		n.fingerprint.Prove()
		err = n.withRoom(n.fingerprint.Renew)
	}
	if err != nil {
		return err
	}
	n.noteOriginal()
	if n.fingerprint.Origin() != fingerprint.Own {
		n.Log.Warn("this directory is a copy, so the node only catches up from the others; " +
			"if the cluster is to go on from it, stop the node and run `ledgerline adopt`")
	} else if n.fingerprint.Blind() {
		n.Log.Warn("this file system has no birth times, lasting inodes or change times, so a copy looks like the node's own disk; " +
			"the directory therefore counts as a copy after each reboot")
	}
	if n.keepsOldLog() { // The last release would look for a watermark in the segment that is noted, which a copy lacks.
		return fingerprint.ForgetSegment(n.dataDir.LogDir())
	}
	return nil
}

func (n *node) storeOrigin(origin fingerprint.Origin) error {
	defer n.noteOriginal()
	return n.fingerprint.SetOrigin(origin)
}

func (n *node) noteOriginal() {
	if err := n.fingerprint.NoteOriginal(); err != nil {
		n.Log.Warn("cannot note which directory this one was copied from; run `ledgerline disown` on that, or delete it", "error", err)
	}
}

// keepsOldLog reports whether the node may still go back to the last release, which must find the log as it expects.
func (n *node) keepsOldLog() bool { return version.Lacks(n.savedFormat.Load(), version.TwoEndSlots) }

func (n *node) lacksSpareExtents() bool {
	return version.Lacks(n.savedFormat.Load(), version.SpareExtents)
}

// logClock returns the clock for the log's deadlines, or nil if the log can have none.
func (n *node) logClock() func() time.Time {
	if fingerprint.DatesChanges(n.dataDir.LogDir()) {
		return time.Now
	}
	if !n.fingerprint.Blind() {
		n.Log.Warn("this file system may not date changes by this machine's clock, so each commit takes three more syncs")
	}
	return nil
}

// guardAgainstRestores keeps the log from confirming a write that a restore in place could take back unnoticed.
// Until the log has both deadlines and a note of its segment, only a new fingerprint at every sync ensures that.
func (n *node) guardAgainstRestores(logs *raftlog.Store, dated bool) {
	var noted uint32
	logs.OnSync(func(durable uint64) {
		segment := raftlog.SegmentOf(durable)
		if segment == noted || n.fingerprint.Blind() { // One blind fingerprint is like another.
			return
		}
		if dated {
			err := n.noteSegment(logs.SegmentPath(segment))
			if err == nil || errors.Is(err, fs.ErrNotExist) { // A test keeps the log on another file system.
				noted = segment
			}
		}
		// A snapshot from before the note must not fit either. The next sync tries again, and keepFingerprintFresh logs a failure.
		if n.fingerprint.Renew() != nil {
			noted = 0
		}
	})
}

// noteSegment also leaves what the last release would look for, while the node can still go back to that.
func (n *node) noteSegment(path string) error {
	if n.keepsOldLog() {
		if err := fingerprint.Watermark(path); err != nil {
			return err
		}
	}
	return fingerprint.NoteSegment(path)
}

// renewAtStop keeps every backup that was taken while the node ran from fitting, so the log needs no deadline any more.
func (n *node) renewAtStop(logs *raftlog.Store) {
	if !n.renewFingerprint() {
		return
	}
	if err := logs.DropDeadline(); err != nil {
		n.Log.Warn("cannot note the stop, so a change of the files' owner or modes could make the directory count as a copy", "error", err)
	}
}

// renewFingerprint does not stop the node if it fails, as it may on a full disk. The former fingerprint still says the same.
func (n *node) renewFingerprint() (renewed bool) {
	err := n.fingerprint.Renew()
	if err != nil {
		n.Log.Warn("cannot renew the fingerprint, so a recent backup could be restored in place unnoticed", "error", err)
	}
	return err == nil
}

// watchFingerprint keeps the log from confirming a write while a backup's fingerprint still fits, or once one of its files is gone.
func (n *node) watchFingerprint(logs *raftlog.Store) (stop func()) {
	watch, err := n.fingerprint.Watch(func() { n.renewFingerprint() }, logs.Suspect)
	if err != nil {
		n.Log.Warn("cannot see backups being made, so only the log's change times would show a restore of a recent one", "error", err)
		return func() {}
	}
	n.renewFingerprint() // A backup may have read it while the log was being opened.
	logs.OnSync(func(uint64) { watch.Settle() })
	return func() { _ = watch.Close() } // It has written nothing that could be lost.
}

// keepFingerprintFresh renews the fingerprint as the log advances. It also prepares the renewal for which the first
// commit in the log's next segment will have to wait.
func (n *node) keepFingerprintFresh(ctx context.Context, logs *raftlog.Store) {
	renewals := time.NewTicker(renewInterval)
	defer renewals.Stop()
	var renewedAt uint64
	for {
		select {
		case <-ctx.Done():
			return
		case <-logs.NearlyFull():
			_ = n.fingerprint.Prepare() // The renewal tries again.
		case <-renewals.C:
			logs.Suspect("") // The watch sees no file go that another machine deletes, or whose directory is mounted over.
			if durable := logs.Durable(); durable != renewedAt && n.renewFingerprint() {
				renewedAt = durable
			}
		}
	}
}
