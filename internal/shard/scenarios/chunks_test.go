package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/sys/memory"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
	"github.com/ledgerline/ledgerline/record"
)

// fillWithNotes gives each base shard some open orders with the largest of notes.
func (s *scenario) fillWithNotes(each int) {
	order := doc(`"merchant":1,"open":true,"at":1`).With("note", record.Text(strings.Repeat("x", 400_000)))
	for _, home := range []string{"ann", "bob", "cat"} {
		for _, id := range s.neighbours(home, each) {
			s.write(id, &api.WriteRequest{Fields: order.With("id", record.Text(id))}).succeeds()
		}
	}
}

func TestManyBuildsOfLargeEntriesKeepWithinTheMemoryForChunks(t *testing.T) {
	const room, builds, each = 4 << 20, 12, 2
	pool := quota.NewPool(room)
	s := begin(t, func(s *scenario) { s.baseOptions.ChunkMemory = pool })
	s.fillWithNotes(each)
	var all []build
	for range builds {
		all = append(all, s.define(openOrders()))
		all[len(all)-1].State = api.Index_BUILDING
	}
	held := s.Hold(sent(chunk))
	s.Publish(s.table)
	s.Run(2 * time.Second)
	underWay := 0
	for _, step := range held.Steal() {
		underWay += step.Request.GetChunk().UnpackedSize()
	}
	s.expect(underWay > 0 && underWay <= quota.Most(room), "chunks of %d bytes are under way", underWay)

	s.home("ann").FailOver() // Its chunk ends with its term, and the others' at their timeouts.
	for _, x := range all {
		s.RunUntil(x.covered)
		s.expect(x.shard().Stored('e') == 3*each, "build %d has %d entries", x.Build, x.shard().Stored('e'))
	}
	s.Run(time.Second)
	s.expect(pool.Used() == 0, "%d bytes are still charged", pool.Used())
}

// chunkBytes returns the size, once it is unpacked, of the chunk that an index shard commits in a step, if any.
func chunkBytes(step *shardtest.Step) int {
	command := &wire.IndexCommand{}
	if wire.MustDecode(command, step.Command); command.Chunk == nil {
		return 0
	}
	return command.Chunk.UnpackedSize()
}

func TestAnIndexShardWhoseLogIsSlowTakesFewChunks(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.ChunkMemory = quota.NewPool(memory.Chunks(memory.MinMemory)) })
	s.fillWithNotes(3)
	orders := s.startBuild(openOrders())
	s.RunUntil(func() bool { return orders.shard().Report().Index != nil })
	held := s.Hold(func(step *shardtest.Step) bool { return commits(orders.shard())(step) && chunkBytes(step) > 400_000 })
	s.Run(15 * time.Second) // The sources time out, and send again.
	bytes := 0
	for _, step := range held.Steal() {
		bytes += chunkBytes(step)
	}
	s.expect(bytes > 0 && bytes < 6<<20, "%d bytes wait for its log", bytes)
	orders.shard().FailOver()
	orders.finish()
	s.expect(orders.shard().Stored('e') == 9, "it has %d entries", orders.shard().Stored('e'))
}

func TestASampleReadsFewLargeRecords(t *testing.T) {
	s := begin(t)
	for i, id := range s.neighbours("ann", 20) {
		s.write(id, large(id, i)).succeeds()
	}
	request := &wire.Request{Op: &wire.Request_Sample{Sample: &wire.Sample{Definition: openOrders()}}}
	sampled := s.submit(s.home("ann"), request).succeeds().reply.GetSample().Sampled
	s.expect(sampled > 0 && sampled <= 6, "it read %d records of 400 KB while its lane waited", sampled)
}

func TestEachShardReportsOnlyItsPartOfAFailedBuildsLists(t *testing.T) {
	s := begin(t)
	for i := range 120 {
		s.put(fmt.Sprintf("%02000d", i), `"email":%d,"merchant":[1],"open":true,"at":1`, i/2).succeeds()
	}
	definition := unique("email")
	definition.Shards = 4
	emails := s.startBuild(definition)
	s.startBuild(openOrders())
	s.Run(5 * time.Second)
	for what, ranges := range map[string][]*api.Range{"duplicates": emails.Ranges, "unindexable records": s.table.Ranges} {
		bytes := 0
		for _, r := range ranges {
			bytes += s.Shard(r.Shard).Report().SizeVT()
		}
		s.expect(bytes > 16<<10 && bytes < 66<<10, "the reports of %s have %d bytes", what, bytes)
	}
}

func TestChunksGrowOnlyWhileNeitherSideHasClients(t *testing.T) {
	for _, c := range []struct{ source, destination bool }{{true, true}, {true, false}, {false, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			const rows, usual = 100, 4
			s := begin(t, func(s *scenario) { s.baseOptions.ChunkRows = usual })
			for _, id := range s.neighbours("ann", rows) {
				s.open(id, 1).succeeds()
			}
			orders, largest := s.startBuild(openOrders()), 0
			s.home("ann").NoClients, orders.shard().NoClients = c.source, c.destination
			s.Hold(func(step *shardtest.Step) bool {
				if part := step.Request.GetChunk(); part != nil {
					largest = max(largest, len(slices.Collect(part.Puts)))
				}
				return false
			})
			s.RunUntil(orders.covered)
			s.expect(orders.shard().Stored('e') == rows, "the index has %d entries", orders.shard().Stored('e'))
			s.expect(largest >= usual && (largest > usual) == (c.source && c.destination), "the largest chunk has %d entries", largest)
		})
	}
}
