package dynamo

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/changefeed"
	"github.com/ledgerline/ledgerline/internal/meta/schema"
	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// A table has a stream while it has both a change feed and the label that describes the stream.

const (
	streamLabel = schema.StreamLabel
	streamKeepS = 24 * 60 * 60
	// maxStreamShards is as many as one reply of DescribeStream may list.
	maxStreamShards = 100
)

type streamSpec struct {
	StreamEnabled  *bool
	StreamViewType *string
}

func (s *streamSpec) enabled() bool { return s != nil && s.StreamEnabled != nil && *s.StreamEnabled }

func (s *streamSpec) constrain(k *constraints) {
	if s == nil {
		return
	}
	const view = "streamSpecification.streamViewType"
	k.present(s.StreamEnabled != nil, "streamSpecification.streamEnabled")
	k.present(s.StreamViewType != nil || !s.enabled(), view)
	k.oneOf(s.StreamViewType, view, "OLD_IMAGE", "KEYS_ONLY", "NEW_AND_OLD_IMAGES", "NEW_IMAGE")
}

// streamSettings is what the label holds.
type streamSettings struct {
	view   string
	shards uint32
	// createdMs is stored as 0 for a stream that was made with its table, so that all tries of CreateTable are alike.
	createdMs int64
	// ownsFeed says that the feed was switched on for the stream, and so ends with it.
	ownsFeed bool
	// past is as in stream.Shard.
	past changefeed.Modulus
}

// label describes a new stream of a table that has some labels.
func (s *streamSpec) label(others labelled, createdMs int64, ownsFeed bool, format uint32) *api.Label {
	shards, _ := strconv.Atoi(others.get(shardsTag)) // Without the tag there is one shard.
	shards = min(max(shards, 1), maxStreamShards)
	value := fmt.Sprintf("%s %d %d %t", *s.StreamViewType, shards, createdMs, ownsFeed)
	if version.Has(format, version.LongStreamPasts) {
		value += schema.LongPastMark
	} else if version.Has(format, version.ShortStreamPasts) {
		value += schema.ShortPastMark
	}
	return &api.Label{Name: streamLabel, Value: value}
}

// stream returns nil if the table has none.
func (t table) stream() *streamSettings {
	s, labels := &streamSettings{}, labelled(t.GetLabels())
	_, err := fmt.Sscan(labels.get(streamLabel), &s.view, &s.shards, &s.createdMs, &s.ownsFeed)
	if err != nil || t.Changes == nil || s.shards > maxStreamShards {
		return nil
	}
	if label := labels.get(streamLabel); strings.HasSuffix(label, schema.LongPastMark) {
		s.past = changefeed.LongPast
	} else if strings.HasSuffix(label, schema.ShortPastMark) {
		s.past = changefeed.ShortPast
	}
	if s.createdMs == 0 {
		s.createdMs, _ = strconv.ParseInt(labels.get(createdLabel), 10, 64)
	}
	return s
}

// name is what DynamoDB calls the stream's label, and ends its ARN.
func (s *streamSettings) name() string {
	return time.UnixMilli(s.createdMs).UTC().Format("2006-01-02T15:04:05.000")
}

// planStream returns the changes that switch a table's stream on or off. Their order is such that a call which ends
// between two of them leaves a label without a feed, which means nothing, and never a feed that nobody will end.
func (c *call) planStream(t table, spec *streamSpec) ([]*api.AlterRequest, error) {
	setFeed := func(keep *api.ChangeRetention) *api.AlterRequest {
		change := &api.SetChanges{Table: t.Name, Retention: keep}
		return &api.AlterRequest{Change: &api.AlterRequest_SetChanges{SetChanges: change}}
	}
	labels := &api.SetLabels{Table: t.Name}
	setLabels := &api.AlterRequest{Change: &api.AlterRequest_SetLabels{SetLabels: labels}}
	keep := cmp.Or(t.Changes, &api.ChangeRetention{KeepS: streamKeepS})
	switch old, retry := t.stream(), IsRetry(c.request); {
	case spec == nil:
		return nil, nil
	case spec.enabled() && old == nil:
		labels.Set = []*api.Label{spec.label(t.Labels, c.backend.ClusterTime().UnixMilli(), t.Changes == nil, c.backend.Format())}
		return []*api.AlterRequest{setLabels, setFeed(keep)}, nil
	case spec.enabled() && retry && old.view == *spec.StreamViewType:
		return []*api.AlterRequest{setFeed(keep)}, nil // This waits until the shards have the earlier try's change.
	case spec.enabled():
		return nil, invalid("Table already has an enabled stream: TableName: %s", t.Name)
	case old == nil && !retry:
		return nil, invalid("Table does not have an enabled stream to disable: TableName: %s", t.Name)
	default:
		if labels.Remove = []string{streamLabel}; old != nil && old.ownsFeed {
			return []*api.AlterRequest{setFeed(nil), setLabels}, nil
		}
		return []*api.AlterRequest{setLabels}, nil
	}
}
