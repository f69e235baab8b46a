package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/token"
)

// accounts is a table of one shard with a unique email, which keeps the results of its writes.
type accounts struct {
	single
	mu      sync.Mutex
	emails  map[int64]int64
	results map[string]*api.WriteReply
	// lsn is that of the last write that the shard has.
	lsn api.LSN
}

func newAccounts(emails map[int64]int64) *accounts {
	return &accounts{emails: emails, results: map[string]*api.WriteReply{}}
}

func (a *accounts) Write(_ context.Context, req *api.WriteRequest) (*api.WriteReply, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if asksTime(req) {
		return nil, &api.Error{Code: api.Error_INVALID, ClusterTimeMs: time.Now().UnixMilli()}
	} else if reply := a.results[string(req.RequestId)]; reply != nil {
		return reply, nil
	}
	id, email := field(req.Fields, "id"), field(req.Fields, "email")
	for other, held := range a.emails {
		if other != id && held == email {
			return nil, client.ErrDuplicate
		}
	}
	a.lsn++
	a.emails[id], a.results[string(req.RequestId)] = email, &api.WriteReply{Token: token.Encode(7, 1, 2, 0, a.lsn)}
	return a.results[string(req.RequestId)], nil
}

func (a *accounts) Query(_ context.Context, req *api.QueryRequest) (*api.QueryReply, error) {
	if len(req.Project) == 0 {
		return nil, errors.New("whole records would time out on a slow link")
	}
	if t, _ := token.Parse(req.Tokens[0]); t.Positions[0].LSN > a.lsn {
		return nil, token.NoSuchWrite(2)
	}
	return &api.QueryReply{}, nil
}

func (a *accounts) importer() Import {
	im := importInto(a)
	im.Table.Indexes = []*api.Index{{Definition: &api.IndexDefinition{Partition: []string{"email"}, Unique: true}}}
	return im
}

// signUps takes pairs of an id and an email.
func signUps(pairs ...int) (text string) {
	for i := 0; i < len(pairs); i += 2 {
		text += fmt.Sprintf("{\"id\":%d,\"email\":%d}\n", pairs[i], pairs[i+1])
	}
	return text
}

func TestAValueThatALineGivesUpGoesToTheNextThatTakesIt(t *testing.T) {
	into := newAccounts(map[int64]int64{1: 100})
	at, err := into.importer().Run(t.Context(), linesOf(signUps(1, 200, 2, 100, 3, 100)), Position{})
	if err != nil || at.Refused != 1 || into.emails[2] != 100 {
		t.Errorf("ended at %+v with %v, and the emails are %v", at, err, into.emails)
	}
}

func TestTheFirstLineWinsWhereverAnImportIsKilled(t *testing.T) {
	text := signUps(1, 100, 1, 200, 2, 200, 3, 300)
	for saves := 1; saves <= 3; saves++ {
		into := newAccounts(map[int64]int64{9: 100})
		var saved []Position
		im := into.importer()
		im.Reached = func(at Position) error {
			if len(saved) == saves {
				return errors.New("killed")
			}
			saved = append(saved, at)
			return nil
		}
		im.Run(t.Context(), linesOf(text), Position{})
		if _, err := into.importer().Run(t.Context(), linesOf(text), saved[len(saved)-1]); err != nil || into.emails[1] != 200 || into.lsn != 2 {
			t.Errorf("killed after %d rounds, it ends with %v after %d writes, and the emails are %v", saves, err, into.lsn, into.emails)
		}
	}
}

func TestAnImportNoticesThatItsLinesWereUndone(t *testing.T) {
	into := newAccounts(map[int64]int64{})
	at, err := importInto(into).Run(t.Context(), linesOf(signUps(1, 100, 2, 200)), Position{})
	if err != nil {
		t.Fatal(err)
	}
	into.lsn--
	if _, err := importInto(into).Run(t.Context(), linesOf(signUps(3, 300)), at); !errors.Is(err, ErrUndone) || into.emails[3] != 0 {
		t.Errorf("it ends with %v, and the emails are %v", err, into.emails)
	}
}

func TestAnImportStopsWhileItsPipeIsQuiet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipe, writer := io.Pipe()
		defer writer.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		items := newJSONLines(io.MultiReader(strings.NewReader(signUps(1, 100)), pipe), fromUnnamedJSON)
		if _, err := importInto(&table{}).Run(ctx, items, Position{}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it ends with %v", err)
		}
	})
}
