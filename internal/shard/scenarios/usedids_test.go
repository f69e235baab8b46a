package scenarios

import (
	"fmt"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// createAgain drops the table, and makes another that inherits the request ids of Ann's shard.
func (s *scenario) createAgain() {
	s.table.Dropping = true
	s.Publish(s.table)
	s.Run(tick)
	used := wire.Encode(s.home("ann").Report().Base.UsedIds)
	s.table = &api.Table{Id: s.table.Id + 1, Name: "t", Key: []string{"id"}, Ranges: s.ranges(0), UsedIds: used}
	s.Publish(s.table)
	s.Run(moment)
	s.home("ann").FailOver()
	s.Run(tick)
}

func TestAWriteIsNotMadeAgainInTheNextTableOfItsName(t *testing.T) {
	for name, id := range map[string]func(n uint64) []byte{
		"own ids":         func(n uint64) []byte { return fmt.Append(nil, n) },
		"timestamped ids": func(n uint64) []byte { return schema.TimestampedID(n, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			write := func(n uint64, retry bool) *call { return s.write("ann", under(id(n), putOf("ann", `"n":1`), retry)) }
			write(1, false).succeeds()
			write(3, true).succeeds()
			s.createAgain()
			refused := write(1, true).gets(api.Error_INVALID)
			s.expect(!refused.reply.Error.Logged, "the refusal denies the earlier try")
			write(3, false).gets(api.Error_INVALID)
			write(3, true).gets(api.Error_INVALID)
			write(2, true).succeeds()
		})
	}
}

func TestIDsThatTheDigestHasNoRoomForAreStillNotWrittenAgain(t *testing.T) {
	s := begin(t, func(s *scenario) { s.baseOptions.Retention = time.Minute })
	write := func(id []byte, retry bool) *call { return s.write("ann", under(id, putOf("ann", `"n":1`), retry)) }
	for n := range uint64(wire.MaxListedIDs) {
		s.write("ann", under(fmt.Append(nil, n), putOf("ann", `"n":1`), false))
		write(schema.TimestampedID(1+n, 0), true).succeeds()
	}
	s.createAgain()
	write([]byte("0"), true).gets(api.Error_INVALID)
	write(schema.TimestampedID(1, 0), false).gets(api.Error_INVALID)
	write(s.timestamped(0), true).succeeds()
	write([]byte("new"), false).succeeds()
	write([]byte("new"), true).succeeds()
	s.Run(2 * time.Minute)
	write([]byte("newer"), true).succeeds()
}
