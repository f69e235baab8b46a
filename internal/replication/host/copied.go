package host

import (
	"time"

	"github.com/ledgerline/ledgerline/internal/storage/fingerprint"
)

// A store that is a copy becomes the node's own in two steps, and each is stored before it counts. Once it has saved a
// view that the live catalog has confirmed, it may answer a recovery poll. Once all its replicas have caught up too, it is
// like any other.

// originRetry is the pause after a step could not be stored.
const originRetry = time.Second

// Origin says whether the store is a copy that has yet to catch up.
func (h *Host) Origin() fingerprint.Origin { return fingerprint.Origin(h.origin.Load()) }

// followOrigin stores each step that all workers have taken, until the store is the node's own.
func (c *control) followOrigin() {
	h, reached := c.host, fingerprint.Own
	if h.Origin() == fingerprint.Own {
		return
	}
	for _, w := range h.workers {
		reached = max(reached, fingerprint.Origin(w.origin.Load()))
	}
	if reached == h.Origin() {
		c.After(reportInterval, c.followOrigin)
		return
	}
	var err error
	c.Offload(func() { err = h.cfg.StoreOrigin(reached) }, func() {
		if err != nil {
			c.Log().Warn("cannot record that this copied directory is catching up", "error", err)
			c.After(originRetry, c.followOrigin)
			return
		}
		if h.origin.Store(uint32(reached)); reached == fingerprint.Own {
			c.Log().Info("this copied directory has caught up, and now counts as the node's own")
		}
		c.followOrigin()
	})
}

// advanceOrigin notes how far this lane's part of a copied store has caught up.
func (w *worker) advanceOrigin() {
	w.replicas.EndCopyIfCaughtUp()
	if !w.replicas.Start.Copy {
		w.origin.Store(uint32(fingerprint.Own))
	} else if w.replicas.HasSavedLiveView() {
		w.origin.Store(uint32(fingerprint.CatchingUp))
	}
}
