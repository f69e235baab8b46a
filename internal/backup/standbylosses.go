package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
)

// A give-up, or a restore of directories, can take writes from a standby's shards and leave its catalog as it is. The
// next cuts would not bring those again. So each cut is noted with tokens for all that the tables have. A table that
// refuses its token is restored again, and so is one that has none, since nothing then shows that it is whole.
// Until it has been checked, a shard that may have lost writes answers no read (base/standby.go).

const (
	// checkTokensEvery is for the tables that do not change, whose shards may sleep in between.
	checkTokensEvery = 10 * time.Second
	// checkerPause comes between two rounds of keepChecking.
	checkerPause = 2 * time.Second
)

var (
	// errLostWrites says that a table of the standby lacks writes which it had.
	errLostWrites = errors.New("it has lost writes, by a give-up or a restore of directories")
	errNoToken    = errors.New("the standby has no record of what it must have, and so cannot rule out that it has lost writes")
)

// tableTokens is safe for concurrent use.
type tableTokens struct {
	client *client.Client
	// secret, unless 0, is the follower's, by which a check lets the shards serve reads.
	secret atomic.Uint64

	mu     sync.Mutex
	tables map[api.TableID]*tableToken
}

type tableToken struct {
	// checking is held throughout a check. Otherwise a slow one could pass a shard by a token that is older than the last cut's.
	checking sync.Mutex

	// tableTokens.mu guards these. Together, whole and added cover all that the table must have.
	whole, added token.Token
	checkedAt    time.Time
	loss         error
}

func newTableTokens(c *client.Client) *tableTokens {
	return &tableTokens{client: c, tables: map[api.TableID]*tableToken{}}
}

// load takes those tokens of the catalog that are known to cover the last cut of a view.
func (all *tableTokens) load(ctx context.Context, view *topology.View) error {
	following := view.Role().Following
	var noted *api.StandbyStep
	if err := persist(ctx, func() (err error) {
		noted, err = all.client.StepStandby(ctx, &api.StandbyStep{Follower: following.Follower})
		return err
	}); err != nil {
		return asTakeover(err)
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, text := range noted.GetTokens() {
		t, err := token.Parse(text)
		if err == nil && len(t.Positions) > 0 && coversLastCut(view, noted, t.Positions[0].Table) {
			all.tables[t.Positions[0].Table] = &tableToken{whole: t}
		}
	}
	return nil
}

// coversLastCut can be false since an era of the catalog may take its cuts from a node's view, and the tokens from an older log.
// Before data format 7 the tokens name no cut. Each era deleted them then, and a follower went on with new ones, which show nothing.
func coversLastCut(view *topology.View, noted *api.StandbyStep, table api.TableID) bool {
	if noted.TokensOfUs != nil {
		return *noted.TokensOfUs == topology.LastCutUs(view.Role().Following)
	}
	eras := view.History().Eras
	return len(eras) == 0 || table >= eras[len(eras)-1].FirstTable
}

// begin takes the first token of a table that has been loaded, and whose records are about to be counted.
func (all *tableTokens) begin(ctx context.Context, table api.TableID) error {
	first, err := all.renew(ctx, table)
	if err == nil {
		all.mu.Lock()
		all.tables[table] = &tableToken{whole: first}
		all.mu.Unlock()
	}
	return err
}

// add takes the token of one write, if that has any.
func (all *tableTokens) add(text string) error {
	more, err := token.Parse(text)
	if err != nil || len(more.Positions) == 0 {
		return err
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if t := all.tables[more.Positions[0].Table]; t != nil {
		t.added.Add(more)
	}
	return nil
}

// check trusts an earlier check for some time, unless the table has been written to since.
func (all *tableTokens) check(ctx context.Context, table api.TableID, trusted time.Duration) error {
	all.mu.Lock()
	t := all.tables[table]
	if all.mu.Unlock(); t == nil {
		return errNoToken
	}
	t.checking.Lock()
	defer t.checking.Unlock()

	all.mu.Lock()
	if loss := t.loss; loss != nil || len(t.added.Positions) == 0 && time.Since(t.checkedAt) < trusted {
		all.mu.Unlock()
		return loss
	}
	t.gather()
	had := t.whole.String()
	all.mu.Unlock()

	renewed, err := all.renew(ctx, table, had)
	all.mu.Lock()
	defer all.mu.Unlock()
	if errors.Is(err, client.ErrInvalid) {
		t.loss = fmt.Errorf("%w: %w", errLostWrites, err)
	} else if err == nil {
		t.whole, t.checkedAt = renewed, time.Now()
	}
	return cmp.Or(t.loss, err)
}

func (t *tableToken) gather() {
	if len(t.added.Positions) > 0 {
		t.whole.Add(t.added)
	}
	t.added, t.checkedAt = token.Token{}, time.Time{}
}

func (all *tableTokens) renew(ctx context.Context, table api.TableID, had ...string) (token.Token, error) {
	var renewed string
	if err := persist(ctx, func() (err error) {
		renewed, err = all.client.RenewTokenAsFollower(ctx, table, all.secret.Load(), had...)
		return err
	}); err != nil {
		return token.Token{}, err
	}
	return token.Parse(renewed)
}

// keepChecking checks the tables until the function that it returns is called. So their shards serve again after a
// power cut, though the follower may be restoring another table, or waiting for the backup or for those very shards.
func (all *tableTokens) keepChecking(ctx context.Context) (stop func()) {
	return repeat(ctx, checkerPause, func(ctx context.Context) {
		all.mu.Lock()
		tables := slices.Collect(maps.Keys(all.tables))
		all.mu.Unlock()
		for _, table := range tables {
			_ = all.check(ctx, table, checkTokensEvery) // The next step finds a loss, and tells of a failure.
		}
	})
}

// loss says why a table must be restored again, or is nil. One that is being restored will have its records counted.
func (all *tableTokens) loss(table *api.Table) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	switch t := all.tables[table.Id]; {
	case table.Restoring:
		return nil
	case t == nil:
		return errNoToken
	default:
		return t.loss
	}
}

// lose has a table restored again.
func (all *tableTokens) lose(table api.TableID, why error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.tables[table] = &tableToken{loss: why}
}

// distrust has the next check of each table ask its shards.
func (all *tableTokens) distrust() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, t := range all.tables {
		t.checkedAt = time.Time{}
	}
}

// keepOnly forgets the tokens of all other tables.
func (all *tableTokens) keepOnly(tables []followed) {
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.tables, func(id api.TableID, _ *tableToken) bool {
		return !slices.ContainsFunc(tables, func(t followed) bool { return t.Id == id })
	})
}

// texts returns a token for each table.
func (all *tableTokens) texts() (texts []string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, t := range all.tables {
		if t.loss != nil { // A table without a token is restored again.
			continue
		}
		var both token.Token
		if both.Add(t.whole); len(t.added.Positions) > 0 {
			both.Add(t.added)
		}
		texts = append(texts, both.String())
	}
	return texts
}
