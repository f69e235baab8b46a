package schema

import (
	"slices"
	"strconv"
	"strings"

	"github.com/ledgerline/ledgerline/api"
)

// StreamLabel describes a table's stream in DynamoDB's protocol. Its third word is the time that names the stream.
const StreamLabel = "aws:stream"

// These marks end the label of a stream that has begun at data format 5, and at a later one.
const ShortPastMark, LongPastMark = " past", " long-past"

// RestoredLabels returns the labels of a table that is restored at some time. Its stream has none of the old one's
// records, so it gets another name, by which its consumers notice that.
func RestoredLabels(labels []*api.Label, nowMs int64) []*api.Label {
	labels = slices.Clone(labels)
	for i, label := range labels {
		if words := strings.Fields(label.Value); label.Name == StreamLabel && len(words) > 2 {
			words[2] = strconv.FormatInt(nowMs, 10)
			labels[i] = &api.Label{Name: StreamLabel, Value: strings.Join(words, " ")}
		}
	}
	return labels
}

// StreamShards returns into how many equal segments a table's stream divides its feed, or 0 if it has none.
func StreamShards(t *api.Table) uint32 {
	for _, label := range t.Labels {
		if words := strings.Fields(label.Value); label.Name == StreamLabel && len(words) > 1 {
			shards, _ := strconv.ParseUint(words[1], 10, 8) // Any admin can set the label, so the number is bounded.
			return uint32(shards)
		}
	}
	return 0
}
