package scenarios

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/shard/shardtest"
	"github.com/ledgerline/ledgerline/internal/wire"
)

func (s *scenario) forged(id string) string { return token.Encode(1, 1, s.home(id).ID, 0, 1<<40) }

func TestATokenFromTheFutureIsRefusedAtOnce(t *testing.T) {
	s := begin(t)
	orders := s.ready(fourShards())
	first, second := orders.list(s.forged("ann")), orders.list(s.open("bob", 1).token(), s.forged("ann"))
	s.Run(moment)
	s.expect(first.reply != nil && second.reply != nil, "they still wait")
	first.gets(api.Error_INVALID)
	second.gets(api.Error_INVALID)
}

func TestAnAnswerFromBeforeAQueryRefutesNoneOfItsTokens(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.Hold(sent(push))
	held := s.Hold(answered(fetch))
	future := orders.list(s.forged("ann")).waits(moment)
	genuine := orders.list(s.open("ann", 1).token()).waits(moment)
	held.Release()
	future.gets(api.Error_INVALID)
	genuine.shows("ann")
}

func TestOnlyAConfirmedLeaderRefutesAToken(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	s.Hold(func(step *shardtest.Step) bool {
		return step.Kind == shardtest.Barrier && step.From == s.home("ann").ID
	})
	orders.list(s.forged("ann")).gets(api.Error_NOT_CURRENT)
}

func TestAFullPageFetchesLittleMoreThanItReturns(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	for i := range 40 {
		s.put(fmt.Sprint(i), `"merchant":1,"open":true,"at":%d,"body":%q`, i, strings.Repeat("x", 390_000)).succeedsAtOnce()
	}
	s.Run(time.Second)
	fetched := 0
	page := orders.query(&api.QueryRequest{Full: true})
	for page.reply == nil {
		held := s.Hold(answered(check)) // Steal ends it.
		s.Run(moment)
		for _, step := range held.Steal() {
			fetched += step.Reply.SizeVT()
			step.Take()
		}
	}
	page.shows(words("0 1 2 3 4 5")...)
	s.expect(fetched > 2<<20 && fetched < 3<<20, "%d bytes were fetched for one page", fetched)
}

func TestLargePagesAreFetchedOneAtATimeAndHoldUpNoSmallOne(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	for i := range 8 {
		s.put(fmt.Sprint(i), `"merchant":1,"open":true,"at":%d,"body":%q`, i, strings.Repeat("x", 390_000)).succeedsAtOnce()
	}
	s.Run(time.Second)
	held := s.Hold(func(step *shardtest.Step) bool {
		return step.Kind == shardtest.Answer && len(step.Reply.GetRead().GetRecords()) > 0
	})
	var pages []*call
	for range 10 {
		pages = append(pages, orders.query(&api.QueryRequest{Full: true}))
	}
	orders.list().succeedsAtOnce()
	s.expect(held.Count() > 0 && held.Count() <= len(s.table.Ranges), "%d answers are on their way", held.Count())
	held.Release()
	for _, page := range pages {
		page.shows(words("0 1 2 3 4 5")...)
	}
}

func TestAnAccountsLargePagesRestAndHoldUpNoOtherAccounts(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	for i := range 8 {
		s.put(fmt.Sprint(i), `"merchant":1,"open":true,"at":%d,"body":%q`, i, strings.Repeat("x", 390_000)).succeedsAtOnce()
	}
	s.Run(time.Second)
	home := orders.bucket(doc(`"merchant":1`), 0)
	home.Rest = time.Second
	fullPage := func(account uint64) *call {
		query := &api.QueryRequest{Match: doc(`"merchant":1`), Full: true}
		return s.submit(home, &wire.Request{Account: account, Op: &wire.Request_Query{Query: query}})
	}
	fullPage(1).succeedsAtOnce()
	second := fullPage(1).waits(home.Rest / 2)

	checks := s.Hold(sent(check))
	third := fullPage(1).waits(moment)
	s.expect(checks.Count() == 0, "a page like one that waits has asked its sources how large the records are")
	checks.Release()

	fullPage(2).succeedsAtOnce()
	second.shows(words("0 1 2 3 4 5")...)
	third.waits(home.Rest / 2).shows(words("0 1 2 3 4 5")...)
}

func TestASourceKnowsALargeRecordsSizeOnlyUntilItIsWritten(t *testing.T) {
	s := begin(t)
	orders := s.ready(openOrders())
	// write gives ann a body, and returns the room that her source asks of each of two pages.
	write := func(bodyBytes int) (asked []int) {
		s.put("ann", `"merchant":1,"open":true,"at":1,"body":%q`, strings.Repeat("x", bodyBytes)).succeeds()
		s.Run(time.Second)
		for range 2 {
			page := orders.query(&api.QueryRequest{Full: true})
			for page.reply == nil {
				held := s.Hold(answered(check))
				s.Run(moment)
				for _, step := range held.Steal() {
					if room := step.Reply.GetRead().GetRecordBytes(); room > 0 {
						asked = append(asked, int(room)/1000)
					}
					step.Take()
				}
			}
			page.shows("ann")
		}
		return asked
	}
	for _, want := range []struct {
		bodyBytes int
		asked     []int
	}{{390_000, []int{390, 390}}, {100_000, []int{100, 100}}, {10, nil}} {
		asked := write(want.bodyBytes)
		s.expect(slices.Equal(asked, want.asked), "for %d bytes the source asked for %v KB", want.bodyBytes, asked)
	}
}
