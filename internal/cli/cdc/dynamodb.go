package cdc

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/internal/frontend/dynamo/attribute"
)

type dynamoImages struct{ Keys, NewImage attribute.Item }

// dynamoLine is a line of an incremental export or a full one, or a stream's record.
type dynamoLine struct {
	dynamoImages `json:",inline"`
	Metadata     struct{ WriteTimestampMicros jsontext.Value }

	Item attribute.Item

	EventName string `json:"eventName"`
	Stream    *struct {
		dynamoImages                `json:",inline"`
		SequenceNumber              string
		ApproximateCreationDateTime jsontext.Value
	} `json:"dynamodb"`
}

// fromDynamoDB also takes a reply or an event that has several of those. A fault in one is that one's alone.
func fromDynamoDB(text []byte) (changes []Change, _ error) {
	var reply struct{ Records []jsontext.Value }
	if bytes.Contains(text, []byte(`"Records"`)) {
		if err := json.Unmarshal(text, &reply, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)); err != nil {
			return nil, fmt.Errorf("its Records are no list: %w", err)
		}
	}
	if reply.Records == nil {
		return []Change{dynamoChange(text, 0)}, nil
	}
	for i, text := range reply.Records {
		changes = append(changes, dynamoChange(text, i+1))
	}
	return changes, nil
}

func dynamoChange(text []byte, item int) Change {
	var line dynamoLine
	if err := json.Unmarshal(text, &line); err != nil {
		return Change{item: item, refusal: fmt.Errorf("this is no change in DynamoDB's JSON: %w", err)}
	}
	c, err := line.change()
	c.Source, c.order, c.item, c.refusal = "dynamodb", inSequence, item, err
	return c
}

func (line dynamoLine) change() (c Change, err error) {
	images := line.dynamoImages
	switch s := line.Stream; {
	case line.Item.Given:
		return Change{Fields: line.Item.Doc}, line.Item.Err
	case s != nil:
		images, c.Sequence = s.dynamoImages, strings.TrimLeft(s.SequenceNumber, "0")
		switch {
		case c.Sequence == "" || strings.Trim(c.Sequence, "0123456789") != "":
			return c, errors.New("a stream's record needs its SequenceNumber; those that came by Kinesis have none")
		case line.EventName != "INSERT" && line.EventName != "MODIFY" && line.EventName != "REMOVE":
			return c, errors.New("a stream's record needs the eventName INSERT, MODIFY or REMOVE")
		case images.NewImage.Given == (line.EventName == "REMOVE"):
			return c, errors.New("a stream's record needs a NewImage unless it is a REMOVE; give the stream a view type that has one")
		}
		c.TimeUs, err = streamTime(s.ApproximateCreationDateTime)
	case line.Metadata.WriteTimestampMicros != nil:
		c.TimeUs, err = exportTime(line.Metadata.WriteTimestampMicros)
	default:
		return c, errors.New("this is no line of DynamoDB's exports, and no record of its streams")
	}
	if c.Fields = images.NewImage.Doc; !images.NewImage.Given {
		c.Fields, c.Deletes = images.Keys.Doc, true
	}
	return c, cmp.Or(err, images.Keys.Err, images.NewImage.Err)
}

// exportTime takes a number that is typed as an item's are, or in quotes, or plain.
func exportTime(value jsontext.Value) (int64, error) {
	var typed struct{ N jsontext.Value }
	if json.Unmarshal(value, &typed) == nil {
		value = typed.N
	}
	us, err := strconv.ParseInt(strings.Trim(string(value), `"`), 10, 64)
	if err != nil || us <= 0 {
		return 0, errors.New("its WriteTimestampMicros is no time")
	}
	return us, nil
}

// streamTime takes seconds since 1970, as the API has them, or the text that AWS's command line makes of those.
func streamTime(value jsontext.Value) (int64, error) {
	var at time.Time
	if seconds, err := strconv.ParseFloat(string(value), 64); err == nil && seconds > 0 && seconds < math.MaxUint32 {
		return int64(seconds) * 1e6, nil
	} else if value.Kind() != '"' || json.Unmarshal(value, &at) != nil {
		return 0, errors.New("its ApproximateCreationDateTime is neither seconds since 1970 nor a time with a zone")
	}
	return at.Unix() * 1e6, nil
}
