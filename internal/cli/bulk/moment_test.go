package bulk

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/shard/base/follow"
	"github.com/ledgerline/ledgerline/record"
)

const bankAccounts, bankShards = 24, 4

var bankTable = &api.Table{Name: "accounts", Key: []string{"id"}}

// bank is a table that is written before every call. Transactions move money, and single writes pass a few seats around.
// Each segment is a shard, whose leader may change, and whose clock is off.
type bank struct {
	Cluster
	failoverOdds float64

	mu           sync.Mutex
	rand         *rand.Rand
	cents, seats [bankAccounts]int64
	freeSeat     int64
	version      api.LSN
	logs         [bankShards]*follow.Log
}

func newBank(seed uint64, failoverOdds float64) *bank {
	b := &bank{rand: rand.New(rand.NewPCG(seed, 0)), failoverOdds: failoverOdds, freeSeat: bankAccounts}
	for id := range b.seats {
		b.seats[id], b.logs[id%bankShards] = int64(id), follow.New(0)
	}
	return b
}

func (b *bank) record(id int) record.Doc {
	return record.Doc(nil).With("id", record.Int(int64(id))).With("cents", record.Int(b.cents[id])).With("seat", record.Int(b.seats[id]))
}

func (b *bank) log(id int, c *api.FollowedChange) {
	c.Record, c.Version, c.TimeUs = b.record(id), b.version, int64(b.version)+int64(id%bankShards)
	c.Key, _ = schema.Key(bankTable, c.Record)
	b.logs[id%bankShards].Add(c, 1<<20)
}

func (b *bank) write() {
	b.version++
	ids := b.rand.Perm(bankAccounts)[:3]
	if b.rand.IntN(2) == 0 {
		b.seats[ids[0]], b.freeSeat = b.freeSeat, b.seats[ids[0]]
		b.log(ids[0], &api.FollowedChange{Gains: [][]byte{{byte(b.seats[ids[0]])}}, Releases: [][]byte{{byte(b.freeSeat)}}})
		return
	}
	for i, cents := range []int64{-3, 1, 2} {
		b.cents[ids[i]] += cents
		b.log(ids[i], &api.FollowedChange{Transaction: fmt.Append(nil, b.version)})
	}
}

func (b *bank) Scan(_ context.Context, req *api.ScanRequest) (*api.ScanReply, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for range b.rand.IntN(3) {
		b.write()
	}
	if req.Follow == nil {
		pages := len(req.Cursor)
		row := b.record(pages*bankShards + int(req.Segment))
		return &api.ScanReply{Records: [][]byte{row}, Cursor: make([]byte, (pages+1)%(bankAccounts/bankShards))}, nil
	}
	if b.rand.Float64() < b.failoverOdds {
		b.version++
		b.logs[req.Segment] = follow.New(b.version)
	}
	log := b.logs[req.Segment]
	at := &api.FollowPosition{Version: log.End()}
	if len(req.Follow.From) > 0 {
		at = req.Follow.From[0].CloneVT()
	}
	changes, ok := log.Read(req.Follow.Reader, at, 1+b.rand.IntN(4000), 0)
	if !ok {
		return nil, client.ErrCursorExpired
	}
	page := &api.Followed{Changes: changes, To: []*api.FollowPosition{at}, More: at.Left > 0 || at.Version < log.End()}
	defer log.Tidy(0)
	return &api.ScanReply{Followed: page.CloneVT()}, nil
}

func TestAnExportHasWholeTransactionsAndOneOwnerForEachValue(t *testing.T) {
	for seed := range uint64(500) {
		var out strings.Builder
		if err := ExportConsistent(t.Context(), newBank(seed, 0.03), bankTable, bankShards, "", &out, func(int64) {}); err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		ids, seats, sum := map[int]bool{}, map[int]bool{}, 0
		for line := range strings.Lines(out.String()) {
			var account struct{ ID, Cents, Seat int }
			if err := json.Unmarshal([]byte(line), &account); err != nil || ids[account.ID] {
				t.Fatalf("seed %d: %q is repeated, or malformed: %v", seed, line, err)
			}
			ids[account.ID], seats[account.Seat], sum = true, true, sum+account.Cents
		}
		if len(ids) != bankAccounts || len(seats) != bankAccounts || sum != 0 {
			t.Fatalf("seed %d: %d accounts have %d seats and %d cents", seed, len(ids), len(seats), sum)
		}
	}
}

func TestAnExportThatAlwaysMissesChangesFailsAndWritesNothing(t *testing.T) {
	var out strings.Builder
	err := ExportConsistent(t.Context(), newBank(1, 1), bankTable, bankShards, "", &out, func(int64) {})
	if !errors.Is(err, client.ErrCursorExpired) || out.Len() > 0 {
		t.Fatalf("it wrote %d bytes, and ended with %v", out.Len(), err)
	}
}

func TestASpoolGoesOnInAFileThatHasNoName(t *testing.T) {
	s := &spool{dir: t.TempDir(), room: 100}
	defer s.close()
	var pages []spooled
	var want, got []byte
	for i := range byte(50) {
		page, err := s.add([][]byte{{i}, {i, i}}, [][]byte{nil, {i}})
		if err != nil {
			t.Fatal(err)
		}
		pages, want = append(pages, page), append(want, i, i, i, i)
	}
	err := s.each(pages, func(key, line []byte) error {
		got = append(append(got, key...), line...)
		return nil
	})
	if named, _ := os.ReadDir(s.dir); err != nil || !bytes.Equal(got, want) || s.size == 0 || len(named) > 0 {
		t.Fatalf("got %v and %v, with %d bytes in a file, and the files %v", got, err, s.size, named)
	}
}
