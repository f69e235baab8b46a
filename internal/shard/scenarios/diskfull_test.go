package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func TestAFullDiskRefusesGrowthButAnswersRetriesReadsAndDeletes(t *testing.T) {
	s := begin(t)
	s.put("bob", `"n":1`).succeeds()
	written := s.write("ann", try(putOf("ann", `"n":1`), false)).version()
	s.home("ann").Disk = &wire.FullDisk{Node: 1, State: api.Disk_EXHAUSTED}
	s.Run(time.Second)
	s.delete("ann").gets(api.Error_OVERLOADED)
	s.expect(s.write("ann", try(putOf("ann", `"n":1`), true)).version() == written, "the retry was not answered from its result")

	s.home("ann").Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(time.Second)
	s.put("ann", `"n":2`).gets(api.Error_OVERLOADED)
	s.get("ann").succeeds()
	s.delete("ann").succeeds()

	s.home("ann").Disk = nil
	s.Run(time.Second)
	s.put("ann", `"n":3`).succeeds()
}

func TestAFullDiskAtAnIndexRefusesOnlyTheWritesBoundForIt(t *testing.T) {
	s := begin(t)
	x := s.ready(openOrders())
	x.shard().Disk = &wire.FullDisk{Node: 1, State: api.Disk_FULL}
	s.Run(time.Second)
	s.open("o1", 1).gets(api.Error_OVERLOADED)
	s.closeOrder("o2").succeeds()

	x.shard().Disk = nil
	s.Run(time.Second)
	s.open("o1", 1).succeeds()
}
