package txn

import (
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A transaction's size depends on its stored records, so no shard knows it beforehand. Each branch is told how much of
// the limits the others take, and refuses the part that passes them. Branches that are asked at once can only be given
// shares. If one needs more than its share, the attempt is made again in order, where each is told what those before
// it really took. So no attempt holds much more than the limits, and only exact figures refuse a transaction.

const (
	// maxBytes bounds the records and index entries at all shards together. It has room for the largest request, with
	// two indexes that include all of it. The records that a transaction returns count too, so this bounds its answer.
	maxBytes = 12 << 20
	// maxGained bounds the unique values that a transaction gains. It is a quarter of the claims that an index shard
	// holds, so the transaction fits even if they all go to one shard, beside other writes.
	maxGained = 4096
)

// CheckSize returns the refusal of the part with which a branch has reached some size, or nil if it may go on.
// From data format 5 no limit depends on where the records lie, or a merge could make a valid transaction invalid.
// Until then a replica may be unable to store a larger change.
func CheckSize(own *wire.TxnSize, step *wire.TxnStep, mayBeLarge bool) *api.Error {
	switch others := step.Others; {
	case own.Bytes > schema.MaxTransactionBytes && !mayBeLarge:
		return tooLarge("records and index entries at one shard pass %d MiB", schema.MaxTransactionBytes>>20)
	case own.Bytes+others.GetBytes() > maxBytes:
		return tooLarge("records and index entries pass %d MiB", maxBytes>>20)
	case own.Gained+others.GetGained() > maxGained:
		return tooLarge("new unique values pass %d", maxGained)
	case own.ReplyBytes+others.GetReplyBytes() > step.MaxReplyBytes:
		return tooLarge("reply could pass the %d bytes that its caller takes (max_reply_bytes)", int(step.MaxReplyBytes))
	}
	return nil
}

// ReplyBytes returns the most that a part which returns some records adds to its transaction's reply.
func ReplyBytes(part *wire.TxnPart, record, old []byte) uint32 {
	const besides = 256 // Its version, its token, its share of its table's token, and the framing.
	return uint32(len(record) + len(old) + len(part.Write.Table) + besides)
}

func tooLarge(what string, limit int) *api.Error {
	text := "with this part the transaction's " + what + "; split it into smaller ones"
	return api.Errorf(api.Error_INVALID, text, limit).Because(api.Error_TRANSACTION_TOO_LARGE)
}

func isTooLarge(vote *wire.TxnVote) bool {
	return slices.ContainsFunc(vote.GetOutcomes(), func(o *wire.TxnOutcome) bool {
		return o.Refusal.GetReason() == api.Error_TRANSACTION_TOO_LARGE
	})
}

// sizeBeside returns how much of the limits a site must leave to the others.
func (a *attempt) sizeBeside(s *site) *wire.TxnSize {
	size, parts := &wire.TxnSize{}, 0
	for _, other := range a.sites {
		if parts += len(other.parts); other != s && other.begun {
			size.Bytes += other.vote.GetSize().GetBytes()
			size.Gained += other.vote.GetSize().GetGained()
			size.ReplyBytes += other.vote.GetSize().GetReplyBytes()
		}
	}
	if !a.inRounds {
		theirs := parts - len(s.parts)
		size.Bytes, size.Gained = uint32(maxBytes*theirs/parts), uint32(maxGained*theirs/parts)
		size.ReplyBytes = uint32(uint64(a.writes.GetMaxReplyBytes()) * uint64(theirs) / uint64(parts))
	}
	return size
}
