package sim

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// Each account has a list of cards, and a unique index keeps a card to one account. Transactions move them about.

const cards, cardCount = "cards", 6

func byCard() *api.CreateIndex {
	def := &api.IndexDefinition{Partition: []string{cards}, Each: cards, Unique: true, Shards: 2}
	return &api.CreateIndex{Name: &api.IndexName{Table: accounts, Index: cards}, Definition: def}
}

func ownerOfCard(card any) *api.QueryRequest {
	return &api.QueryRequest{Table: accounts, Index: cards, Match: fields{cards: card}.Encode()}
}

// dealCards deals two accounts' cards out between them anew, while somebody asks who has each.
// It adds one card, which a third account may have, and now and then leaves one out.
func (l *workload) dealCards(c *client, done func()) {
	ids := l.rand.Perm(l.accountCount)[:2]
	l.snapshot(c, accounts, ids, func(found []*api.GetResult) {
		if found == nil || found[0].Reply == nil || found[1].Reply == nil {
			done()
			return
		}
		deck := []any{l.rand.Int64N(cardCount)}
		for _, account := range found {
			held, _ := history.Decode(account.Reply.Record)[cards].(history.List)
			deck = append(deck, slices.DeleteFunc(held.Items(), func(card any) bool { return card == deck[0] })...)
		}
		var hands [3][]any
		for _, card := range deck {
			hand := oneOf(l.schedule, 0, 0, 0, 1, 1, 1, 2)
			hands[hand] = append(hands[hand], card)
			l.after(l.upTo(20*(l.networkDelay+l.diskDelay)), func() {
				l.newClient("till").query(ownerOfCard(card), func(*api.QueryReply) {})
			})
		}
		var parts []*api.WriteRequest
		for i, id := range ids {
			dealt := fields{cards: history.NewList(hands[i]...)}
			parts = append(parts, l.newWrite(api.WriteRequest_UPDATE, accounts, numbered(id), dealt))
		}
		l.transact(c, parts, func(reply *api.TransactReply) {
			if reply != nil {
				l.stats.Transactions.Deals++
			}
			done()
		})
	})
}

func (l *workload) auditCards(c *client) {
	for card := range int64(cardCount) {
		l.running++
		c.walk(ownerOfCard(card), 0, func() { l.running-- })
	}
}
