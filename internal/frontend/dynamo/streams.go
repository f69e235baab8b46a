package dynamo

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/stream"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/record"
)

const (
	streamsPrefix    = "DynamoDBStreams_20120810."
	streamInfix      = "/stream/"
	maxStreamRecords = 1000
)

// firstSequence is every shard's StartingSequenceNumber. No record has it, and it stands for the oldest that is kept.
var firstSequence = stream.Sequence{TimeUs: 1e15}

type streamSummary struct{ StreamArn, StreamLabel, TableName string }

func (c *call) summarize(t table, s *streamSettings) streamSummary {
	return streamSummary{c.arn(t.Name) + streamInfix + s.name(), s.name(), t.Name}
}

func parseStreamARN(arn string) (tableName, streamName string, _ error) {
	_, resource, isARN := parseARN(arn)
	tableName, streamName, isStream := strings.Cut(resource, streamInfix)
	if !isARN || !isStream || (onTable{&tableName}).checkName() != nil {
		return "", "", invalid("Invalid StreamArn: %.1024q", arn)
	}
	return tableName, streamName, nil
}

// streamAt finds a stream. Without fresh, it may find one that has just ended.
func (c *call) streamAt(arn string, fresh bool) (t table, _ *streamSettings, _ error) {
	tableName, streamName, err := parseStreamARN(arn)
	if err == nil && fresh {
		_, err = c.freshTable(tableName, true)
	}
	if err != nil {
		return t, nil, err
	}
	t, err = c.withTable(tableName, func(t table) error {
		if s := t.stream(); s == nil || s.name() != streamName {
			return notFound(": Stream: %.1024s not found", arn)
		}
		return nil
	})
	return t, t.stream(), err
}

type listStreamsRequest struct {
	onTable
	Limit                   *int64
	ExclusiveStartStreamArn *string
}

func (c *call) listStreams(r *listStreamsRequest) (err error) {
	var k constraints
	var after string
	k.between(r.Limit, "limit", 1, maxListedTables)
	if r.ExclusiveStartStreamArn != nil {
		after, _, err = parseStreamARN(*r.ExclusiveStartStreamArn)
	}
	if err := first(k.err(), err); err != nil {
		return err
	}
	if r.TableName != nil {
		if _, err := c.freshTable(r.name(), true); err != nil {
			return first(r.checkName(), err)
		}
	}
	catalog, err := c.backend.Catalog(c.ctx)
	if err != nil {
		return err
	}
	var all []streamSummary
	for _, t := range catalog.Tables {
		if s := (table{t}).stream(); s != nil && t.Name > after && (r.TableName == nil || t.Name == r.name()) {
			all = append(all, c.summarize(table{t}, s))
		}
	}
	slices.SortFunc(all, func(a, b streamSummary) int { return cmp.Compare(a.TableName, b.TableName) })
	if limit := int(*cmp.Or(r.Limit, new(int64(maxListedTables)))); len(all) > limit {
		all = all[:limit]
		err = c.answer("LastEvaluatedStreamArn", all[limit-1].StreamArn)
	}
	return first(err, c.answer("Streams", all))
}

// shardIDs returns them in the order of their segments, which is also that of the alphabet.
func (s *streamSettings) shardIDs() (ids []string) {
	for segment := range s.shards {
		ids = append(ids, fmt.Sprintf("shardId-%020d-%08d", s.createdMs, segment))
	}
	return ids
}

type describeStreamRequest struct {
	StreamArn             string
	Limit                 *int64
	ExclusiveStartShardID string `json:"ExclusiveStartShardId"`
	// ShardFilter asks for the children of a shard. None has any, since none is ever closed.
	ShardFilter *struct{}
}

type streamDescription struct {
	streamSummary
	StreamStatus, StreamViewType string
	CreationRequestDateTime      float64
	KeySchema                    []keyElement
	Shards                       []shardDescription
	LastEvaluatedShardID         string `json:"LastEvaluatedShardId,omitzero"`
}

type shardDescription struct {
	ShardID             string `json:"ShardId"`
	SequenceNumberRange sequenceRange
}

type sequenceRange struct{ StartingSequenceNumber string }

func (c *call) describeStream(r *describeStreamRequest) error {
	var k constraints
	k.between(r.Limit, "limit", 1, maxStreamShards)
	t, s, err := c.streamAt(r.StreamArn, true)
	if err := first(k.err(), err); err != nil {
		return err
	}
	shown := streamDescription{
		streamSummary: c.summarize(t, s), StreamStatus: "ENABLED", StreamViewType: s.view,
		CreationRequestDateTime: float64(s.createdMs) / 1000, KeySchema: t.keySchema().elements(),
	}
	for _, id := range s.shardIDs() {
		if id > r.ExclusiveStartShardID && r.ShardFilter == nil {
			shown.Shards = append(shown.Shards, shardDescription{id, sequenceRange{firstSequence.String()}})
		}
	}
	if r.Limit != nil && len(shown.Shards) > int(*r.Limit) {
		shown.Shards, shown.LastEvaluatedShardID = shown.Shards[:*r.Limit], shown.Shards[*r.Limit-1].ShardID
	}
	return c.answer("StreamDescription", shown)
}

type shardIteratorRequest struct {
	StreamArn                         string
	ShardID                           string `json:"ShardId"`
	ShardIteratorType, SequenceNumber *string
}

// shardIterator is what the token of that name holds.
type shardIterator struct {
	ARN string
	stream.Place
}

func (c *call) getShardIterator(r *shardIteratorRequest) error {
	var k constraints
	k.present(r.ShardIteratorType != nil, "shardIteratorType")
	k.oneOf(r.ShardIteratorType, "shardIteratorType",
		"AFTER_SEQUENCE_NUMBER", "LATEST", "AT_SEQUENCE_NUMBER", "TRIM_HORIZON")
	t, s, err := c.streamAt(r.StreamArn, true)
	if err := first(k.err(), err); err != nil {
		return err
	}
	segment := slices.Index(s.shardIDs(), r.ShardID)
	if segment < 0 {
		return notFound(": Shard does not exist")
	}
	shard := stream.Shard{Feed: steppedFeed{c.backend}, Table: t.Table, Segment: uint32(segment), Segments: s.shards, Past: s.past}
	place, err := c.startOf(r, shard)
	if err != nil {
		return err
	}
	return c.answerToken("ShardIterator", shardIterator{r.StreamArn, place})
}

func (c *call) startOf(r *shardIteratorRequest, shard stream.Shard) (stream.Place, error) {
	kind := *r.ShardIteratorType
	switch at, err := shard.ParseSequence(text(r.SequenceNumber)); {
	case strings.HasSuffix(kind, "SEQUENCE_NUMBER") != (r.SequenceNumber != nil):
		return stream.Place{}, invalid("A SequenceNumber must be given with AT_SEQUENCE_NUMBER and " +
			"AFTER_SEQUENCE_NUMBER, and with no other ShardIteratorType")
	case kind == "LATEST":
		return shard.Latest(c.ctx)
	case kind == "TRIM_HORIZON", at == firstSequence:
		return shard.Oldest(c.ctx)
	case err != nil:
		return stream.Place{}, err
	default:
		return shard.Resume(c.ctx, at, kind == "AT_SEQUENCE_NUMBER")
	}
}

// steppedFeed charges for each page of a feed only until it has come. A call may go through more of them than its caller
// has room for, and keeps little of each.
type steppedFeed struct{ feed stream.Feed }

func (f steppedFeed) Changes(ctx context.Context, req *api.ChangesRequest) (*api.ChangesReply, error) {
	ctx, release := limits.Step(ctx)
	defer release()
	return f.feed.Changes(ctx, req)
}

func (f steppedFeed) Cut(ctx context.Context, req *api.ChangesRequest, untilUs int64) (string, error) {
	ctx, release := limits.Step(ctx)
	defer release()
	return f.feed.Cut(ctx, req, untilUs)
}

type streamRecords []stream.Record

func (records streamRecords) SizeVT() (size int) {
	for _, r := range records {
		size += r.SizeVT()
	}
	return size
}

type getRecordsRequest struct {
	ShardIterator string
	Limit         *int64
}

func (c *call) getRecords(r *getRecordsRequest) error {
	var k constraints
	if k.between(r.Limit, "limit", 1, maxStreamRecords); k != nil {
		return k.err()
	}
	var from shardIterator
	if !decodeToken(r.ShardIterator, &from) || from.Cursor == "" {
		return invalid("Invalid ShardIterator")
	}
	t, s, err := c.streamAt(from.ARN, false)
	if err != nil {
		return err
	}
	limit := int(*cmp.Or(r.Limit, new(int64(maxStreamRecords))))
	shard := stream.Shard{Feed: steppedFeed{c.backend}, Table: t.Table, Past: s.past}
	records, next, err := shard.Read(c.ctx, from.Place, limit)
	if err == nil {
		_, err = limits.ReserveReply(c.ctx, streamRecords(records))
	}
	if err != nil {
		return err
	}
	region := strings.Split(c.arn(t.Name), ":")[3]
	c.answerObjects("Records", len(records), func(i int) { c.answerRecord(records[i], s.view, region) })
	return c.answerToken("NextShardIterator", shardIterator{from.ARN, next})
}

func (c *call) answerRecord(r stream.Record, view, region string) {
	event := "MODIFY"
	if len(r.Old) == 0 {
		event = "INSERT"
	} else if len(r.Record) == 0 {
		event = "REMOVE"
	}
	c.answerText("eventID", fmt.Sprintf("%016x%016x", r.Sequence.TimeUs, r.Sequence.Tie))
	c.answerText("eventName", event)
	c.answerText("eventVersion", "1.1")
	c.answerText("eventSource", "aws:dynamodb")
	c.answerText("awsRegion", region)
	c.member("dynamodb")
	c.reply = append(c.reply, '{')
	size := 0
	show := func(name string, item record.Doc, wanted bool) {
		if wanted && len(item) > 0 {
			c.answerRead(name, item)
			size += item.Size()
		}
	}
	show("Keys", r.Key, true)
	show("NewImage", r.Record, strings.Contains(view, "NEW"))
	show("OldImage", r.Old, strings.Contains(view, "OLD"))
	c.answerNumber("SizeBytes", size)
	c.answerNumber("ApproximateCreationDateTime", int(r.TimeUs/1e6))
	c.answerText("SequenceNumber", r.Sequence.String())
	c.answerText("StreamViewType", view)
	c.reply = append(c.reply, '}')
}
