package rejoin

import (
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestWhichDisksAreStale(t *testing.T) {
	restartOn := func(earlier []*wire.Restart, nonce, index uint64) []*wire.Restart {
		return WithRestart(earlier, &wire.Restart{Id: nonce, Vector: []*wire.Incarnation{{Replica: 1, Number: 1, Nonce: nonce}}}, index)
	}
	live := restartOn(nil, 7, 100)
	longAfter := live
	for i := range uint64(maxRestarts) {
		longAfter = restartOn(longAfter, 20+i, 200+i)
	}
	for name, c := range map[string]struct {
		disk  *wire.Lineage
		stale bool
	}{
		"the disk that the shard went on from":         {&wire.Lineage{Nonces: []uint64{7, 8}}, false},
		"one that has applied the restart":             {&wire.Lineage{Restarts: live}, false},
		"one that has gone far beyond it":              {&wire.Lineage{Restarts: longAfter, Nonces: make([]uint64, maxNonces)}, false},
		"that disk, once it has forgotten the restart": {&wire.Lineage{Restarts: longAfter, Nonces: []uint64{7, 8}}, false},
		"another copy that has had many restarts":      {&wire.Lineage{Restarts: longAfter, Nonces: []uint64{6}}, true},
		"one that is current, or empty":                {&wire.Lineage{Trusted: true}, false},
		"another copy":                                 {&wire.Lineage{Nonces: []uint64{6}}, true},
		"another copy with a later restart of its own": {&wire.Lineage{Nonces: []uint64{6}, Restarts: restartOn(nil, 6, 150)}, true},
	} {
		if stale(1, c.disk, &wire.Lineage{Restarts: live}) != c.stale {
			t.Errorf("%s: stale is not %v", name, c.stale)
		}
	}
	if !stale(2, &wire.Lineage{Restarts: restartOn(nil, 6, 150)}, &wire.Lineage{Restarts: live}) {
		t.Error("a replica that only an abandoned history has had is not stale")
	}
	if stale(2, &wire.Lineage{Restarts: longAfter}, &wire.Lineage{Restarts: live}) {
		t.Error("a replica that joined after a restart, and has gone far beyond it, is stale")
	}
	if stale(2, &wire.Lineage{Restarts: live}, &wire.Lineage{Restarts: restartOn(live, 8, 150)}) {
		t.Error("a replica that has never rebooted, and is only behind, is stale")
	}
	if !stale(1, &wire.Lineage{Restarts: longAfter, Nonces: make([]uint64, maxNonces)}, &wire.Lineage{Restarts: restartOn(nil, 7, 1000)}) {
		t.Error("another copy that has forgotten much, but not so late a restart, is not stale")
	}
	withoutIt := WithRestart(nil, &wire.Restart{Id: 7, Vector: []*wire.Incarnation{{Replica: 1, Number: givenUp}}}, 100)
	if stale(1, &wire.Lineage{Nonces: []uint64{6}}, &wire.Lineage{Restarts: withoutIt}) {
		t.Error("a replica that was given up is stale, and so would never be told")
	}
	if stale(2, &wire.Lineage{}, &wire.Lineage{Restarts: live}) {
		t.Error("a copy of a disk that had never rebooted is stale")
	}
}

func TestWhichLogsHavePassedARestart(t *testing.T) {
	restart := &wire.Restart{Id: 7, Term: 5, Index: 100}
	for name, c := range map[string]struct {
		logged       []*wire.Restart
		commit, last Position
		passed       bool
	}{
		"one that is behind":                    {nil, Position{4, 90}, Position{4, 98}, false},
		"a deposed leader's, with a tail":       {nil, Position{4, 98}, Position{4, 120}, false},
		"one that has the term's first entry":   {nil, Position{5, 99}, Position{5, 99}, false},
		"one that has the restart":              {[]*wire.Restart{restart}, Position{6, 120}, Position{6, 120}, false},
		"one that has committed more":           {nil, Position{4, 100}, Position{4, 100}, true},
		"one that has committed one entry more": {nil, Position{4, 99}, Position{4, 99}, true},
		"one of a later term":                   {nil, Position{4, 98}, Position{6, 99}, true},
		"one that has used the term":            {nil, Position{4, 98}, Position{5, 100}, true},
	} {
		if passed(c.logged, c.commit, c.last, &wire.Lineage{Restarts: []*wire.Restart{restart}}) != c.passed {
			t.Errorf("%s: passed is not %v", name, c.passed)
		}
	}
}

func TestARestartThatNamesAnotherCopyIsNoticed(t *testing.T) {
	other := &wire.Lineage{Restarts: []*wire.Restart{{Vector: []*wire.Incarnation{{Replica: 1, Number: 1, Nonce: 7}}}}}
	names := func(replica api.ReplicaID, nonce uint64) bool {
		return namesAnotherCopy(replica, &wire.Lineage{Nonces: []uint64{nonce}, Trusted: true}, other)
	}
	if !names(1, 8) || names(1, 7) || names(2, 8) {
		t.Error("it names the wrong disks")
	}
	if namesAnotherCopy(1, &wire.Lineage{Nonces: []uint64{8}, Restarts: other.Restarts, Trusted: true}, other) {
		t.Error("a replica that was restored and rebuilt takes its own history for another")
	}
}

func TestWhichDisksMayMendEachOther(t *testing.T) {
	under := []*wire.Incarnation{{Replica: 1, Number: 1, Nonce: 7}}
	for name, c := range map[string]struct {
		replica              api.ReplicaID
		nonce                uint64
		current, unsure, may bool
	}{
		"one that the other went on with":       {1, 7, false, false, true},
		"another copy of it":                    {1, 8, false, false, false},
		"one that had never had to recover":     {2, 8, false, false, true},
		"beside a log that has lost its vector": {1, 7, false, true, false},
		"one that is current":                   {1, 8, true, true, true},
	} {
		if mayMend(c.replica, Disk{Current: c.current}, []uint64{c.nonce}, &wire.Mend{LoggedUnder: under, Unsure: c.unsure}) != c.may {
			t.Errorf("%s: it is not %v", name, c.may)
		}
	}
}
