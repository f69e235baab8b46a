package sim

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Some schedules upgrade their cluster under the faults, and roll nodes back. The next
// release is played by this one: once the cluster is at the next format, its
// leaders add a field to every command, and its replicas take it off again.
// Those that still run this release give it to the real machines, which must stop.

var (
	nextFormat = version.Known.Newest + 1
	nextField  = protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 0xf0f0f0f0f0)
	errStopped = errors.New("the process has stopped")
)

// release is what a store's machine has installed, and whether that was ever the next release.
type release struct{ next, everNext bool }

// releaseOf starts most founders on this release, and all later nodes on the next, which no cluster refuses.
func (w *world) releaseOf(store uint64) *release {
	if w.releases[store] == nil {
		next := w.upgrading && (w.view != nil || w.grown && len(w.releases) > 0 || w.chance(30))
		w.releases[store] = &release{next, next}
	}
	return w.releases[store]
}

func (m *machine) newestFormat() uint32 {
	if m.releaseOf(m.disk.store).next {
		return nextFormat
	}
	return cmp.Or(m.format, version.Known.Newest)
}

func (w *world) planUpgrade(within time.Duration) {
	if !w.upgrading {
		return
	}
	for _, m := range w.machines {
		w.inject(between(w.schedule, 0, within/2), func() { m.install(true) })
	}
	if w.chance(30) {
		w.inject(between(w.schedule, 0, within), w.rollBackOne)
	}
}

func (w *world) rollBackOne() {
	if m := w.victim(); m.disk.node != 0 {
		m.install(false)
	}
}

func (m *machine) install(next bool) {
	if r := m.releaseOf(m.disk.store); r.next != next {
		m.note("%s gets another release (the next: %v)", m, next)
		r.next, r.everNext = next, r.everNext || next
		m.keepDown(m.upTo(time.Second/2), false)
	}
}

// upgradeIfRefused is what an operator does for a node that will not start on its directory.
func (m *machine) upgradeIfRefused() {
	if m.disk.view.Format > m.newestFormat() {
		m.note("%s refuses to start, and is upgraded", m)
		*m.releaseOf(m.disk.store) = release{true, true}
	}
}

// stop ends a process that has met what it does not know, in the middle of its turn.
func (p *process) stop(why error) {
	p.note("%s stops: %v", p.machine, why)
	panic(errStopped)
}

// upgradeIfStopped must be deferred.
func (p *process) upgradeIfStopped() {
	cause := recover()
	if err, _ := cause.(error); errors.Is(err, errStopped) {
		p.stats.TooOld++
		if m := p.machine; p.host == nil { // It was replaying its log.
			m.process, m.disk = nil, m.image()
		}
		if m := p.machine; m.releaseOf(m.disk.store).next { // It is a twin that hung while its copy was upgraded.
			m.keepDown(m.upTo(time.Second/2), false)
		}
		p.machine.install(true)
	} else if cause != nil {
		panic(cause)
	}
}

// watchFormat is shown each view before it becomes the world's.
func (w *world) watchFormat(view *topology.View) {
	if view.Format <= max(w.view.Format, version.Known.Newest) {
		return
	}
	w.note("the cluster is at format %d", view.Format)
	w.stats.Upgrades++
	for _, s := range view.Shards() {
		for _, m := range s.Members {
			if n := view.Node(m.Node); n != nil && n.State != api.Node_REPLACED && !w.releaseOf(n.Store).everNext {
				w.fail("the cluster has moved to a format that %s has never known", n.Name)
			}
		}
	}
	if w.chance(50) { // Before it has saved the news, if it can.
		w.inject(w.upTo(time.Second/4), w.rollBackOne)
	}
}

func (t watchedTerm) Propose(command []byte, done func(any)) {
	if t.View().Format >= nextFormat {
		command = slices.Concat(command, nextField)
	}
	t.Term.Propose(command, done)
}

// readable returns a command as this release would have written it, or stops the process.
func (w *watched) readable(command []byte) []byte {
	plain, next := bytes.CutSuffix(command, nextField)
	if !next || w.process.format >= nextFormat {
		return plain
	}
	defer func() {
		err, _ := recover().(error)
		if !errors.Is(err, wire.ErrUnknown) {
			w.process.fail("%s has applied a command of shard %d that it does not know", w.process.machine, w.id)
		}
		w.process.stop(err)
	}()
	w.Machine.Apply(command)
	return nil
}
