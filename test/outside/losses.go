package main

import (
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// shake runs the faults, and between them the losses if they are wanted.
func (r *run) shake() error {
	if !r.withLosses {
		return r.cluster.Shake(r.seed, r.length)
	}
	for i, loss := range []func(){r.goBack, r.giveUp, r.goBack} {
		if err := r.cluster.Shake(r.seed<<2+uint64(i), r.length/8); err != nil {
			return err
		}
		r.restoring.Lock()
		loss()
		r.restoring.Unlock()
		if err := r.cluster.Heal(); err != nil {
			return err
		}
		r.log.NoteMended()
		if err := r.cluster.RenewRetired(); err != nil {
			return err
		}
	}
	return r.cluster.Shake(r.seed, r.length/8)
}

// goBack restores every node's directory, while readers, consumers, splits and backups go on.
func (r *run) goBack() {
	r.gate.Lock()
	from := history.Now()
	r.cluster.CopyDisks()
	r.gate.Unlock()
	time.Sleep(15 * time.Second)

	r.gate.Lock()
	defer r.gate.Unlock()
	r.cluster.Close()
	r.log.Add(history.Call{Sent: from, Loss: true})
	r.cluster.AdoptCopies()
}

// giveUp leaves some shards with their last copy. It first lets every write reach all copies, so none may be lost.
func (r *run) giveUp() {
	r.gate.Lock()
	from := history.Now()
	time.Sleep(3 * time.Second)
	r.cluster.GiveUpPair(r.seed, func() {
		r.log.Add(history.Call{Sent: from, Loss: true})
		r.gate.Unlock()
	})
}
