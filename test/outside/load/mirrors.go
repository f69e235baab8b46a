package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/ledgerline/ledgerline/test/outside/history"
)

// Movers is how many clients of a Mirrored table move records between teams.
const Movers = 4

var (
	// mirrors are the indexes of a Mirrored table that list a team. All have the same rows in the same order.
	mirrors = []string{"by_team", "by_team_spread", "by_team_single"}
	// stages are the movers' own teams. Their pages are short, so that many can be read during one write.
	stages = []string{"open", "closed"}
)

func (t *Table) createMirrors(ctx context.Context) error {
	team := []string{"team"}
	spread := object{"partition": team, "sort": []string{"owner"}, "include": []string{"stamp"}, "shards": 3}
	hot := object{"match": object{"team": stages[0]}, "width": 2}
	return errors.Join(
		t.createIndex(ctx, mirrors[1], spread),
		t.createIndex(ctx, mirrors[2], object{"partition": team, "shards": 1}),
		t.ask(ctx, http.MethodPost, "/indexes/"+mirrors[1]+"/spread", hot, &object{}))
}

// teamIndex chooses an index by which to list a team. One mirror is read most, and every four seconds that is another,
// because the store treats the most read of a write's index shards differently from the rest.
func (t *Table) teamIndex() string {
	if !t.Mirrored {
		return mirrors[0]
	}
	return pick(pick(mirrors...), mirrors[int(time.Now().Unix()/4)%len(mirrors)])
}

// Move is a writer each of whose writes leaves or enters all the mirrors at once.
// Its records have no email, since a write that changes a unique index takes another path through the store.
func (t *Table) Move(ctx, working context.Context, mover int) {
	for Rest(working, 20*time.Millisecond) {
		via, count := alone, 1
		if oneIn(4) {
			via, count = batch, 3
		}
		var writes []*write
		for _, id := range rand.Perm(4)[:count] {
			key := history.Key{Owner: fmt.Sprint("mover", mover), ID: id}
			op := pick(history.Put, history.Put, history.Move, history.Move, history.Delete)
			writes = append(writes, newWrite(op, history.Record{Key: key, Team: pick(stages...)}))
		}
		t.Gate.RLock()
		t.settle(ctx, via, writes...)
		t.lookBack(working, writes[0], writes[0])
		t.Gate.RUnlock()
	}
}

// Compare is a client that reads the movers' teams in quick succession, to catch one mirror behind another.
// It soon gives a call up, so that it goes on reading the shards that are up while another is down.
func (t *Table) Compare(ctx context.Context) {
	for Rest(ctx, 2*time.Millisecond) {
		reading, cancel := context.WithTimeout(ctx, 50*time.Millisecond)
		r := history.Read{Kind: history.Global, Scope: history.Scope{Team: pick(stages...)}, Partial: !oneIn(8)}
		_ = t.read(reading, &r) // It has recorded any error that matters.
		cancel()
	}
}
