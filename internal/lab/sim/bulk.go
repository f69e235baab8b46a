package sim

import (
	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// Some tries of writes travel as bulk writes, and the other tries of the same writes alone. They are recorded alike,
// so the checker holds a write to the same promises whichever way it has come.

// perhapsInBulk returns a copy of a try, which for one write in six is a bulk write.
func (k *call) perhapsInBulk(try *wire.Request) *wire.Request {
	try = try.CloneVT()
	write := try.GetWrite()
	id, retry := write.GetRequestId(), write.GetRetry()
	if c := k.client; len(id) == 0 || c.timeout > 0 || (int(id[len(id)-1])+len(k.tries))%6 != 0 {
		return try
	}
	if write.Retry = false; write.SuitsBulk() {
		try.Op = &wire.Request_BulkWrite{BulkWrite: &api.BulkWriteRequest{Writes: []*api.WriteRequest{write}, Retry: retry}}
	} else {
		write.Retry = retry
	}
	return try
}

// outOfBulk turns the reply to such a bulk write into that to its one write.
func outOfBulk(reply *wire.Reply) *wire.Reply {
	switch results := reply.GetBulkWrite().GetResults(); {
	case results == nil:
		return reply
	case results[0].Error != nil:
		return &wire.Reply{Error: results[0].Error}
	default:
		return &wire.Reply{Result: &wire.Reply_Write{Write: results[0].Reply}}
	}
}
