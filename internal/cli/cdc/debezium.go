package cdc

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/ledgerline/ledgerline/record"
)

// unavailable stands for a large value that PostgreSQL has left out of its log, since it had not changed.
const unavailable = "__debezium_unavailable_value"

// debeziumEvent is the value of a Kafka message, with or without its schema.
type debeziumEvent struct {
	Schema  debeziumSchema `json:"schema"`
	Payload jsontext.Value `json:"payload"`

	Op     string         `json:"op"`
	Before jsontext.Value `json:"before"`
	After  jsontext.Value `json:"after"`
	Source debeziumSource `json:"source"`
}

type debeziumSchema struct {
	Name   string           `json:"name"`
	Field  string           `json:"field"`
	Fields []debeziumSchema `json:"fields"`
}

type debeziumSource struct {
	Connector string `json:"connector"`
	DB        string `json:"db"`
	Schema    string `json:"schema"`
	Table     string `json:"table"`
	TimeMs    int64  `json:"ts_ms"`
	// PostgreSQL has the first, and MySQL the others.
	LSN  uint64 `json:"lsn"`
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
		text, err = e.Payload, e.Schema.check()
		e = debeziumEvent{}
		err = cmp.Or(err, json.Unmarshal(text, &e))
	}
	if err != nil {
		return nil, fmt.Errorf("this is no event of Debezium's that can be imported: %w", err)
	}
	c, row := Change{Deletes: e.Op == "d"}, e.After
	switch {
	case jsontext.Value(text).Kind() == 'n', e.Op == "m": // A delete is followed by a null, and a message changes no row.
		return nil, nil
	case e.Op == "t":
		return nil, errTruncated
	case !slices.Contains([]string{"c", "u", "d", "r"}, e.Op):
		return nil, errors.New(`this has no "op" of a row's change; Debezium's events must keep their envelope`)
	case c.Deletes:
		row = e.Before
	case bytes.Contains(row, []byte(`"`+unavailable+`"`)), bytes.Contains(row, []byte(base64.StdEncoding.EncodeToString([]byte(unavailable)))):
		return nil, errors.New("the row lacks a large value that did not change; set the source's table to REPLICA IDENTITY FULL")
	}
	if row.Kind() != '{' {
		return nil, errors.New("the event has no row")
	}
	if c.Fields, err = record.FromJSON(row); err != nil {
		return nil, err
	}
	s := e.Source
	c.Source = strings.Join([]string{s.Connector, s.DB, s.Schema, s.Table}, "/")
	// A snapshot's row bears the time at which it was read. A change that it lacks may be earlier, in time and in the log.
	if e.Op == "r" {
		c.ReadUs = s.TimeMs * 1000
	} else {
		c.TimeUs = s.TimeMs * 1000
		c.Sequence, err = s.sequence()
	}
	return []Change{c}, err
}

func (s debeziumSource) sequence() (string, error) {
	file, err := strconv.ParseUint(s.File[strings.LastIndexByte(s.File, '.')+1:], 10, 64)
	switch {
	case s.LSN != 0:
		return strconv.FormatUint(s.LSN, 10), nil
	case err == nil && s.Pos != 0:
		return strings.TrimLeft(fmt.Sprintf("%d%020d%010d", file, s.Pos, s.Row), "0"), nil
	}
	return "", errors.New("its source has neither PostgreSQL's lsn, nor MySQL's file and pos")
}

// check refuses the numbers that come as base64, which would pass for text.
func (s debeziumSchema) check() (err error) {
	if strings.HasSuffix(s.Name, "Decimal") && strings.Contains(s.Name, ".data.") {
		return fmt.Errorf("column %q is a decimal in base64; set the connector's decimal.handling.mode to double or string", s.Field)
	}
	for _, inner := range s.Fields {
		err = cmp.Or(err, inner.check())
	}
	return err
}
