package bulk

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/client"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/record"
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
	a.mu.Lock()
	defer a.mu.Unlock()
	if email, exists := a.emails[field(req.Match, "id")]; len(req.Tokens) == 0 && exists {
		return &api.QueryReply{Records: [][]byte{record.Doc{}.With("email", record.Number(fmt.Sprint(email)))}}, nil
	} else if len(req.Tokens) == 0 {
		return &api.QueryReply{}, nil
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

func TestAnImportEndsAsIfItWentLineByLine(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		size := 5 + r.IntN(40)
		if seed == 199 {
			size = batchLines + 500
		}
		want, owners := map[int64]int64{}, map[int64]int64{}
		var text strings.Builder
		var into *accounts
		for i := range 2 * size { // The first half fills the table.
			if i == size {
				into = newAccounts(maps.Clone(want))
				text.Reset()
			}
			id, email := 1+r.Int64N(int64(size)), 1+r.Int64N(int64(size))
			if text.WriteString(signUps(int(id), int(email))); owners[email] == 0 {
				delete(owners, want[id])
				want[id], owners[email] = email, id
			}
		}
		if _, err := into.importer().Run(t.Context(), linesOf(text.String()), Position{}); err != nil || !maps.Equal(into.emails, want) {
			t.Fatalf("seed %d: it ends with %v, and the emails are %.300s", seed, err, fmt.Sprint(into.emails))
		}
	}
}

// Version 0.1.0 saved no runs, and joined only the lines that it had yet to settle.
func TestALineThatIsSettledJoinsNoRuns(t *testing.T) {
	lines := []*line{{key: "a", values: []string{"x"}, mark: written}, {key: "a", mark: sent}, {key: "b", values: []string{"x"}, mark: sent}}
	if runs := joinRuns(lines, make([][]string, 3)).group(lines, sent); len(runs) != 2 {
		t.Errorf("there are %d runs", len(runs))
	}
}

func TestARefusedLineStaysRefusedAfterAKill(t *testing.T) {
	text, into := signUps(2, 100, 1, 200), newAccounts(map[int64]int64{1: 100})
	var saved Position
	im := into.importer()
	im.Reached = func(at Position) error { saved = at; return nil }
	im.Run(t.Context(), linesOf(text), Position{})
	if at, err := into.importer().Run(t.Context(), linesOf(text), saved); err != nil || at.Refused != 1 || into.emails[2] != 0 {
		t.Errorf("ended at %+v with %v, and the emails are %v", at, err, into.emails)
	}
}

func TestANewUniqueIndexMakesAResumedImportPutNoLineTwice(t *testing.T) {
	text, into := signUps(1, 100, 2, 100, 1, 200), newAccounts(map[int64]int64{})
	var saved Position
	im := importInto(into)
	im.Reached = func(at Position) error { saved = at; return errors.New("killed") }
	im.Run(t.Context(), linesOf(text), Position{})
	// Only the second line was written. The application has then given its email to another account.
	into.results[string(saved.Batch.requestID(&line{number: 2}))] = &api.WriteReply{Token: token.Encode(7, 1, 2, 0, 1)}
	into.emails, into.lsn = map[int64]int64{2: 300, 3: 100}, 3
	if at, err := into.importer().Run(t.Context(), linesOf(text), saved); err != nil || at.Imported != 2 || into.emails[2] != 300 {
		t.Errorf("ended at %+v with %v, and the emails are %v", at, err, into.emails)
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
