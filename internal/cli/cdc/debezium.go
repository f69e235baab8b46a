package cdc

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/record"
)

// debeziumEvent is the value of a Kafka message, with or without its schema.
type debeziumEvent struct {
	Schema  *debeziumSchema `json:"schema"`
	Payload jsontext.Value  `json:"payload"`

	Op     string         `json:"op"`
	Before jsontext.Value `json:"before"`
	After  jsontext.Value `json:"after"`
	Source debeziumSource `json:"source"`
	// Its time is that of the connector's reading.
	debeziumTime `json:",inline"`
}

// debeziumTime has only milliseconds before Debezium 2.6.
type debeziumTime struct {
	Ms int64 `json:"ts_ms"`
	Us int64 `json:"ts_us"`
}

func (t debeziumTime) us() int64 { return cmp.Or(t.Us, t.Ms*1000) }

type debeziumSource struct {
	Connector    string `json:"connector"`
	DB           string `json:"db"`
	Schema       string `json:"schema"`
	Table        string `json:"table"`
	debeziumTime `json:",inline"`

	// These are PostgreSQL's. The sequence is a text of JSON: the lsn of the commit before, or null, and then the change's.
	LSN         uint64 `json:"lsn"`
	Sequence    string `json:"sequence"`
	Transaction uint64 `json:"txId"`

	// These are MySQL's.
	File string `json:"file"`
	Pos  uint64 `json:"pos"`
	Row  uint32 `json:"row"`
}

// errTruncated stops an import, since no later change would remove the records.
var errTruncated = errors.New("the source's table was truncated; move in again with a new table")

func fromDebezium(text []byte) ([]Change, error) {
	var e debeziumEvent
	err := json.Unmarshal(text, &e)
	if err == nil && e.Payload != nil {
		text, e = e.Payload, debeziumEvent{Schema: e.Schema}
		err = json.Unmarshal(text, &e)
	}
	if err != nil {
		return nil, fmt.Errorf("this is no event of Debezium's that can be imported: %w", err)
	}
	c, row, side := Change{Deletes: e.Op == "d"}, e.After, "after"
	switch {
	case jsontext.Value(text).Kind() == 'n', e.Op == "m": // A delete is followed by a null, and a message changes no row.
		return nil, nil
	case e.Op == "t":
		return nil, errTruncated
	case !slices.Contains([]string{"c", "u", "d", "r"}, e.Op):
		return nil, errors.New(`this has no "op" of a row's change; Debezium's events must keep their envelope`)
	case c.Deletes:
		row, side = e.Before, "before"
	}
	if row.Kind() != '{' {
		return nil, errors.New("the event has no row")
	}
	if c.Fields, err = record.FromJSON(row); err != nil {
		return nil, err
	}
	c.checkValues = e.Schema.field(side).checkRow
	c.Source = strings.Join([]string{e.Source.Connector, e.Source.DB, e.Source.Schema, e.Source.Table}, "/")
	err = e.place(&c)
	return []Change{c}, err
}

// place gives a change its position.
func (e *debeziumEvent) place(c *Change) error {
	s := e.Source
	switch {
	case e.Op == "r":
		// A snapshot's row bears the time and the place of its start. A change that it lacks may be earlier by both.
		c.ReadUs, c.readAt = s.Ms*1000, s.sequence()
		return nil
	case s.sequence() == "":
		return errors.New("its source has neither PostgreSQL's lsn, nor MySQL's file and pos")
	}
	c.TimeUs, c.Sequence = s.us(), s.sequence()
	if s.LSN == 0 {
		before, _ := record.FromJSON(e.Before) // An insert has none.
		mark := digestOf(record.List(record.Int(int64(s.Row)), record.Text(e.Op), record.Map(before), record.Map(c.Fields)))
		c.order, c.SentUs, c.Marks = inMySQL, e.us(), []string{mark}
		return nil
	}
	c.order, c.Transaction, c.mayLackLists = inPostgres, s.Transaction, e.Op == "u" && e.Before.Kind() != '{'
	if s.Sequence == "" {
		return nil
	}
	var lsns [2]uint64
	if err := json.Unmarshal([]byte(s.Sequence), &lsns, json.StringifyNumbers(true)); err != nil {
		return fmt.Errorf("its source's sequence is not PostgreSQL's: %w", err)
	}
	c.PreviousCommit = lsns[0]
	return nil
}

// sequence is empty if the source names no place.
func (s debeziumSource) sequence() string {
	file, err := strconv.ParseUint(s.File[strings.LastIndexByte(s.File, '.')+1:], 10, 64)
	switch {
	case s.LSN != 0:
		return strconv.FormatUint(s.LSN, 10)
	case err == nil && s.Pos != 0:
		return strings.TrimLeft(fmt.Sprintf("%d%020d%0*d", file, s.Pos, rowDigits, s.Row), "0")
	}
	return ""
}
