package dispatch

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
)

// A reply's bytes point into the message that it came in, and their capacity reaches to the end of that. So an append to
// one record would overwrite the next. A test fills every field of a reply, and fails if one is missing here.

// clipRecords takes the spare capacity from all the bytes in a reply.
func clipRecords(reply *api.NativeReply) {
	clipError(reply.Error)
	clipWrite(reply.Write)
	clipGet(reply.Get)
	clipEach(reply.Query.GetRecords())
	if page := reply.Scan; page != nil {
		clipEach(page.Records)
		clipEach(page.Keys)
		clip(&page.Cursor)
		for _, d := range page.Duplicates {
			clip(&d.Match)
			clipEach(d.Keys)
		}
		for _, c := range page.Followed.GetChanges() {
			clip(&c.Key, &c.Record, &c.Transaction)
			clipEach(c.Gains)
			clipEach(c.Releases)
		}
	}
	if page := reply.Changes; page != nil {
		for _, c := range page.Changes {
			clip(&c.Key, &c.Record, &c.Old, &c.Receipt, &c.ReceiptEnd)
		}
		clipPosition(page.To)
		for _, start := range page.Starts {
			clipPosition(start)
		}
	}
	for _, result := range reply.BulkWrite.GetResults() {
		clipWrite(result.Reply)
		clipError(result.Error)
	}
	for _, result := range reply.Transact.GetResults() {
		clipWrite(result)
	}
	for _, result := range reply.TransactGet.GetResults() {
		clipGet(result.Reply)
		clipError(result.Error)
	}
}

func clipPosition(p *api.FeedPosition) {
	if place := p.GetSnapshot(); place != nil {
		clip(&place.Key)
	}
}

func clipWrite(reply *api.WriteReply) {
	if reply != nil {
		clip(&reply.Record, &reply.Old)
	}
}

func clipGet(reply *api.GetReply) {
	if reply != nil {
		clip(&reply.Record)
	}
}

func clipError(e *api.Error) {
	if e == nil {
		return
	}
	clip(&e.Record)
	for _, other := range e.Others {
		clipError(other)
	}
}

func clipEach(all [][]byte) {
	for i := range all {
		all[i] = slices.Clip(all[i])
	}
}

func clip(all ...*[]byte) {
	for _, b := range all {
		*b = slices.Clip(*b)
	}
}
