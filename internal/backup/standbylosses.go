package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/token"
)

// A give-up, or a restore of directories, can take writes from a standby's shards and leave its catalog as it is. The
// next cuts would not bring those again. So each cut is noted with tokens for all that the tables have, and a table that
// refuses its token is restored again.

// checkTokensEvery is for the tables that do not change, whose shards may sleep in between.
const checkTokensEvery = 10 * time.Second

// errLostWrites says that a table of the standby lacks writes which it had.
var errLostWrites = errors.New("it has lost writes, by a give-up or a restore of directories")

// tableTokens is safe for concurrent use.
type tableTokens struct {
	mu     sync.Mutex
	tables map[api.TableID]*tableToken
}

type tableToken struct {
	token.Token
	// checkedAt is zero if the token has grown since it was last checked.
	checkedAt time.Time
	lost      bool
}

// loadTokens returns those of the standby's last cut.
func loadTokens(ctx context.Context, c *client.Client, follower uint64) (*tableTokens, error) {
	var texts []string
	err := persist(ctx, func() (err error) {
		texts, err = c.StepStandby(ctx, &api.StandbyStep{Follower: follower})
		return err
	})
	all := &tableTokens{tables: map[api.TableID]*tableToken{}}
	return all, errors.Join(asTakeover(err), all.add(texts...))
}

func (all *tableTokens) of(table api.TableID) *tableToken {
	if all.tables[table] == nil {
		all.tables[table] = &tableToken{}
	}
	return all.tables[table]
}

// add takes tokens that are each of one table.
func (all *tableTokens) add(texts ...string) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, text := range texts {
		more, err := token.Parse(text)
		if err != nil {
			return err
		}
		if len(more.Positions) > 0 {
			t := all.of(more.Positions[0].Table)
			t.Add(more)
			t.checkedAt = time.Time{}
		}
	}
	return nil
}

// check must not run beside a write to its table. It trusts an earlier check for some time.
func (all *tableTokens) check(ctx context.Context, c *client.Client, table api.TableID, trusted time.Duration) error {
	all.mu.Lock()
	t := all.of(table)
	if all.mu.Unlock(); time.Since(t.checkedAt) < trusted {
		return nil
	}
	var had []string
	if len(t.Positions) > 0 {
		had = append(had, t.String())
	}
	var renewed string
	err := persist(ctx, func() (err error) {
		renewed, err = c.RenewToken(ctx, table, had...)
		return err
	})
	if t.lost = errors.Is(err, client.ErrInvalid); t.lost {
		return fmt.Errorf("%w: %w", errLostWrites, err)
	}
	if err == nil {
		t.checkedAt = time.Now()
		t.Token, err = token.Parse(renewed)
	}
	return err
}

func (all *tableTokens) lost(table api.TableID) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.tables[table] != nil && all.tables[table].lost
}

// keep forgets all other tables, and returns the tokens of these.
func (all *tableTokens) keep(tables []followed) (texts []string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	maps.DeleteFunc(all.tables, func(id api.TableID, _ *tableToken) bool {
		return !slices.ContainsFunc(tables, func(t followed) bool { return t.Id == id })
	})
	for _, t := range all.tables {
		texts = append(texts, t.String())
	}
	return texts
}
