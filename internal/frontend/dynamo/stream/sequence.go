package stream

import (
	"cmp"
	"fmt"
	"strconv"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
)

// A number with a past has the 40 digits that SDKs allow.
const timeDigits, tieDigits, pastDigits = 16, 20, 4

// Sequence is a sequence number: a commit time, and a hash of the key, which orders the changes that share the time.
type Sequence struct {
	TimeUs int64
	Tie    uint64
	// Past has the last digits, if the stream names its past (past.go). It has no part in the order.
	Past string
}

func sequenceOf(c *api.Change) Sequence { return sequenceOfRank(changefeed.RankOf(c)) }

func sequenceOfRank(r *api.ChangeRank) Sequence {
	return Sequence{TimeUs: r.GetTimeUs(), Tie: r.GetTie()}
}

// String returns a decimal number that has between 21 and 40 digits, as SDKs require.
func (s Sequence) String() string {
	if s.Past != "" {
		return fmt.Sprintf("%0*d%0*d%s", timeDigits, s.TimeUs, tieDigits, s.Tie, s.Past)
	}
	return fmt.Sprintf("%d%0*d", s.TimeUs, tieDigits, s.Tie)
}

// ParseSequence is the reverse of String.
func ParseSequence(text string) (Sequence, error) {
	end := len(text)
	if end == timeDigits+tieDigits+pastDigits {
		end -= pastDigits
	}
	cut := max(end-tieDigits, 0)
	timeUs, badTime := strconv.ParseUint(text[:cut], 10, 63)
	tie, badTie := strconv.ParseUint(text[cut:end], 10, 64)
	_, badPast := strconv.ParseUint("0"+text[end:], 10, 64)
	if badPast != nil || badTime != nil || badTie != nil {
		return Sequence{}, api.Errorf(api.Error_INVALID, "Invalid SequenceNumber: %.64q", text)
	}
	return Sequence{int64(timeUs), tie, text[end:]}, nil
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
