package host

import (
	"errors"

	"github.com/ledgerline/ledgerline/internal/replication/trust"
	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// examineDisk returns the evidence for package trust, once the log has recorded an end that it may have lost.
func (h *Host) examineDisk() trust.Evidence {
	cfg := &h.cfg
	dir := trust.Directory{KnownCopy: cfg.Origin != fingerprint.Own, RevocationsLost: cfg.Credentials != nil && cfg.Credentials.Lost}
	gather := func() trust.Evidence { return trust.Gather(dir, cfg.Marker, cfg.Logs, cfg.View, cfg.Node) }
	if gather().ShowsLostEnd() {
		if err := cfg.Logs.NoteLostEnd(); err != nil {
			cfg.Fatal(err)
		}
	}
	return gather()
}

// openLog carries out the verdict on the disk.
// The log names this run before the marker does, so no copy from before this moment is ever vouched for again.
func (c *control) openLog() {
	cfg, evidence := &c.host.cfg, c.host.examineDisk()
	v, found := trust.Judge(evidence, cfg.Run), evidence.Last
	c.verdict = v
	if logs := cfg.Logs.Logs(); len(logs) > 0 && logs[0].ID() == trust.NodeLog {
		c.log = logs[0]
		c.logs.Adopt(c.log)
	} else {
		c.log = c.logs.Create(trust.NodeLog)
	}
	c.meta = &wire.NodeMeta{
		Run: cfg.Run, Incarnation: v.Incarnation, SavedView: v.SavedView, MissingThrough: v.MissingThrough, NotMissing: v.NotMissing,
		KeysConfirmed: v.KeysConfirmed, PlannedStops: found.PlannedStops, Unspent: found.Unspent,
	}
	c.host.keysConfirmed.Store(v.KeysConfirmed)
	if v.SameBoot {
		c.meta.Escrows = found.Escrows
	}
	if cfg.View.Version <= found.BoundAt {
		c.inherited = found.BoundTo // Only once, or a recovery poll that has failed would delay every start.
	}
	if v.Disk == trust.Escrowed {
		c.beginClaim(found)
	} else {
		c.abandonTicket(found.Ticket, cfg.View)
	}
	if v.Incarnation == cfg.Run && !evidence.Empty {
		cfg.Log.Info("nothing shows that this disk is current, so its replicas ask the others before they take part", "disk", v.Disk, "reason", v.Reason)
	}

	c.detectRollbacks(found)
	c.storeMeta(func() {})
	c.host.syncAtStart()
	cfg.Marker.Begin(cfg.Run, cfg.Logs.Durable())
	c.host.rollbacks.Advance(cfg.Logs.Durable())
	cfg.Logs.OnSync(func(position uint64) {
		cfg.Marker.Advance(position)
		c.host.rollbacks.Advance(position)
	})
}

// syncAtStart leaves the loss of a file for Run to report, since the node saves its log only at the end of a run.
func (h *Host) syncAtStart() {
	if _, err := h.cfg.Logs.Sync(); err != nil && !errors.Is(err, raftlog.ErrFileGone) {
		h.cfg.Fatal(err)
	}
}
