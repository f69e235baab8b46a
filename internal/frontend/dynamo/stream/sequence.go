package stream

import (
	"cmp"
	"fmt"
	"strconv"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
)

// A number with a past has the 40 digits that SDKs allow. A short past follows the tie. A long one does not fit there,
// so the last 24 digits are tie + past × 10^12. The changes of one time have the same past, and so keep their order.
const (
	timeDigits, tieDigits   = 16, 20
	shortDigits, longDigits = 4, 12
	longUnit                = 1_000_000_000_000
)

// Sequence is a sequence number: a commit time, and a hash of the key, which orders the changes that share the time.
type Sequence struct {
	TimeUs int64
	Tie    uint64
	// Past has the digest's digits, if the stream names its past (past.go). It has no part in the order.
	Past string
}

func sequenceOf(c *api.Change) Sequence { return sequenceOfRank(changefeed.RankOf(c)) }

func sequenceOfRank(r *api.ChangeRank) Sequence {
	return Sequence{TimeUs: r.GetTimeUs(), Tie: r.GetTie()}
}

// String returns a decimal number that has between 21 and 40 digits, as SDKs require.
func (s Sequence) String() string {
	switch len(s.Past) {
	case 0:
		return fmt.Sprintf("%d%0*d", s.TimeUs, tieDigits, s.Tie)
	case longDigits:
		return fmt.Sprintf("%0*d%0*d%0*d", timeDigits, s.TimeUs, longDigits, s.sum(), longDigits, s.Tie%longUnit)
	default:
		return fmt.Sprintf("%0*d%0*d%s", timeDigits, s.TimeUs, tieDigits, s.Tie, s.Past)
	}
}

// sum returns the twelve digits that follow the time in a number with a long past.
func (s Sequence) sum() uint64 {
	past, _ := strconv.ParseUint(s.Past, 10, 64)
	return past + s.Tie/longUnit
}

// withPast returns the sequence that has some past and is spelt like s, if there is one.
func (s Sequence) withPast(past string) (_ Sequence, ok bool) {
	found := Sequence{s.TimeUs, s.Tie, past}
	if len(past) == longDigits {
		found.Tie %= longUnit
		found.Tie += (s.sum() - found.sum()) * longUnit // If this overflows, the spelling differs.
	}
	return found, found.String() == s.String()
}

func (s Shard) pastDigits() int {
	if s.Past == changefeed.LongPast {
		return longDigits
	}
	return shortDigits
}

// ParseSequence is the reverse of String. Only the shards can tell a long past from the digits of the tie that were
// added to it, so those stay in Past until Resume has asked.
func (s Shard) ParseSequence(text string) (Sequence, error) {
	cut := max(len(text)-tieDigits, 0)
	timeText, tieText, past := text[:cut], text[cut:], ""
	if len(text) == timeDigits+tieDigits+shortDigits {
		timeText, tieText, past = text[:timeDigits], text[timeDigits:][:tieDigits], text[timeDigits+tieDigits:]
		if s.Past == changefeed.LongPast {
			past, tieText = text[timeDigits:][:longDigits], text[timeDigits+longDigits:]
		}
	}
	timeUs, badTime := strconv.ParseUint(timeText, 10, 63)
	tie, badTie := strconv.ParseUint(tieText, 10, 64)
	_, badPast := strconv.ParseUint("0"+past, 10, 64)
	if badPast != nil || badTime != nil || badTie != nil {
		return Sequence{}, api.Errorf(api.Error_INVALID, "Invalid SequenceNumber: %.64q", text)
	}
	return Sequence{int64(timeUs), tie, past}, nil
}

func (s Sequence) compare(other Sequence) int {
	return cmp.Or(cmp.Compare(s.TimeUs, other.TimeUs), cmp.Compare(s.Tie, other.Tie))
}

func (s Sequence) previous() Sequence {
	if s.Tie == 0 {
		s.TimeUs--
	}
	s.Tie--
	return s
}
