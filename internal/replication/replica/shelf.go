package replica

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/replication/rejoin"
	"github.com/ledgerline/ledgerline/internal/storage/raftlog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// shelf holds a lane's replicas that are closed, and kept on disk. Package extract reads their records.
type shelf struct {
	set      *Set
	replicas []*replica
}

// add keeps a replica that only a lost branch of the catalog made, or that was given up. It may be the only copy of
// some writes, and must take no part in its shard.
func (sh *shelf) add(r *replica) {
	r.finishReplay()
	r.save()
	sh.set.takeOut(r)
	sh.addClosed(r)
}

// addClosed shelves a replica that is closed.
func (sh *shelf) addClosed(r *replica) {
	r.logger.Error("this replica may have writes that its shard has gone on without, so it is closed, and kept on disk")
	r.meta.Shelved = true
	r.meta.Store()
	sh.note(r, r.meta.Damaged())
}

func (sh *shelf) note(r *replica, damaged bool) {
	s := sh.set
	if damaged {
		s.KeepDamagedFiles()
	}
	sh.replicas = append(sh.replicas, r)
	s.Counters.Shelved.Add(1)
	s.releaseOnceSynced(r)
}

// FirstCopyID is beyond the ids that the catalog gives out. A shelved copy has one from here on, since its replica goes
// on under its own.
const FirstCopyID = 1 << 62

// addCopy gives the state of a closed replica, and the entries that it has yet to apply, to a log of their own.
func (sh *shelf) addCopy(r *replica) {
	log := sh.addSpace(r, r.meta.Space, r.applied)
	for log.LastIndex() < r.log.LastIndex() {
		entries, err := r.log.Entries(log.LastIndex()+1, r.log.LastIndex()+1, 1<<20)
		if err != nil {
			sh.set.Fatal(err)
		}
		log.Append(entries)
	}
	term, _, commit := r.log.HardState()
	log.SetHardState(term, 0, max(commit, r.applied.Index))
}

// addSpace gives one of a replica's states an empty log of its own.
func (sh *shelf) addSpace(r *replica, space uint64, applied *wire.Applied) *raftlog.Log {
	s := sh.set
	s.Engine.Flush() // The copy's log begins where the state ends.
	log := s.Logs.Create(FirstCopyID | s.Lane.Rand().Uint64()>>2)
	log.Reset(applied.Index, uint64(applied.Term))
	log.SetHardState(uint64(applied.Term), 0, applied.Index)
	rejoin.OpenRecord(log, &wire.ReplicaMeta{
		Shard: r.shard, Kind: r.meta.Kind, Space: space, BornVersion: r.meta.BornVersion, Shelved: true,
	}).Store()
	sh.note(&replica{log: log, applied: applied}, r.meta.Damaged())
	return log
}

// vacate moves a shelved replica to an id of its own. A history in which it was never dropped may list it again, and
// its new log would take the old one's place.
func (sh *shelf) vacate(id api.ReplicaID) {
	at := slices.IndexFunc(sh.replicas, func(r *replica) bool { return r.id == id })
	if at < 0 {
		return
	}
	r := sh.replicas[at]
	sh.replicas = slices.Delete(sh.replicas, at, at+1)
	sh.set.Counters.Shelved.Add(^uint32(0))
	sh.addCopy(r)
	sh.addFormerSpace(r)
	r.dropFormerSpace()
	r.log.Remove()
}

// addFormerSpace keeps the records that were given up, since after a give-up the snapshot may lack some. The caller
// stores the meta.
func (sh *shelf) addFormerSpace(r *replica) {
	if r.meta.FormerSpace == 0 || r.meta.Kind != api.Shard_BASE {
		return
	}
	space := sh.set.Engine.Space(r.meta.FormerSpace)
	defer space.Close()
	if stored := space.Get(appliedKey); stored != nil {
		applied := &wire.Applied{}
		wire.MustDecode(applied, stored)
		r.logger.Error("the state that this replica gave up may have writes that its shard goes on without, so it is kept on disk")
		sh.addSpace(r, r.meta.FormerSpace, applied)
		r.meta.FormerSpace = 0
	}
}
