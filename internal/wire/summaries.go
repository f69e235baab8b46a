package wire

import "github.com/ledgerline/ledgerline/api"

const (
	// SummaryWords is how many of the words of Summaries are for one source.
	SummaryWords = 3
	// NoEpoch is in the summary of a source that has answered, but renews nothing. That of a silent one has 0.
	NoEpoch = 1
)

// Summary says that a source's changes after Since, up to its last at Through, are only for the listed index shards.
type Summary struct {
	Epoch          uint64
	Since, Through api.LSN
}

// At returns the summary of one of the sources that were asked for.
func (s *Summaries) At(i int) Summary {
	if len(s.GetWords()) < (i+1)*SummaryWords {
		return Summary{}
	}
	words := s.Words[i*SummaryWords:]
	return Summary{words[0], api.LSN(words[1]), api.LSN(words[2])}
}

// AddChange lists a change, with the shard at its far end.
func (s *Summaries) AddChange(shard api.ShardID, lsn api.LSN) {
	s.ChangedShards, s.ChangedLsns = append(s.ChangedShards, shard), append(s.ChangedLsns, lsn)
}
