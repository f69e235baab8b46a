package cdc

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/record"
)

// This file finds the values of Debezium's that are not the source's.

// unavailable stands for a large value that PostgreSQL has left out of its log, since it had not changed.
const unavailable = "__debezium_unavailable_value"

// The placeholder is spelled for its column's type: as text, as bytes, as an hstore, as its UUID of version 3, or as a list of integers.
var (
	unavailableTexts = []string{
		unavailable, base64.StdEncoding.EncodeToString([]byte(unavailable)), hex.EncodeToString([]byte(unavailable)),
		`{"` + unavailable + `":"` + unavailable + `"}`, "b68a35a7-17ad-35b3-af2a-ae46edb4545a",
	}
	unavailableList = func() record.Value {
		var items []record.Value
		for _, b := range []byte(unavailable) {
			items = append(items, record.Int(int64(b)))
		}
		return record.List(items...)
	}()
)

var (
	errUnavailable = errors.New("it lacks a large value that did not change; set the source's table to REPLICA IDENTITY FULL")
	errDecimal     = errors.New("it has a decimal in base64; set the converter's decimal.format to NUMERIC, or the connector's decimal.handling.mode to string")
	errAnyScale    = errors.New("it has a decimal in base64, of a column without a scale; set the connector's decimal.handling.mode to string")
)

// debeziumSchema describes a value. It is nil if the events have none.
type debeziumSchema struct {
	Name   string            `json:"name"`
	Field  string            `json:"field"`
	Fields []*debeziumSchema `json:"fields"`
	// Items is of an array, and Values of a map.
	Items  *debeziumSchema `json:"items"`
	Values *debeziumSchema `json:"values"`
}

func (s *debeziumSchema) field(name string) *debeziumSchema {
	if s == nil {
		return nil
	}
	if at := slices.IndexFunc(s.Fields, func(f *debeziumSchema) bool { return f != nil && f.Field == name }); at >= 0 {
		return s.Fields[at]
	}
	return s.Values
}

// checkRow names the column that is at fault.
func (s *debeziumSchema) checkRow(row record.Doc) error {
	for name, value := range row.All() {
		if err := s.field(string(name)).check(value); err != nil {
			return fmt.Errorf("column %q: %w", name, err)
		}
	}
	return nil
}

func (s *debeziumSchema) check(v record.Value) error {
	switch v.Kind() {
	case record.KindText:
		if text, _ := v.Text(); slices.Contains(unavailableTexts, text) {
			return errUnavailable
		} else if s != nil && strings.HasSuffix(s.Name, ".data.Decimal") {
			return errDecimal
		}
	case record.KindList:
		if record.Equal(v, unavailableList) {
			return errUnavailable
		}
		if s != nil {
			s = s.Items
		}
		for item := range v.Items() {
			if err := s.check(item); err != nil {
				return err
			}
		}
	case record.KindMap:
		fields, _ := v.Map()
		scale, _ := fields.Get("scale")
		if digits, _ := fields.Get("value"); scale.Kind() == record.KindNumber && digits.Kind() == record.KindText {
			return errAnyScale
		}
		for name, value := range fields.All() {
			if err := s.field(string(name)).check(value); err != nil {
				return err
			}
		}
	default:
	}
	return nil
}

// PostgreSQL keeps all of a row in place, and so in its log, up to about largeRowBytes. A short item of an array may take itemBytes there.
const largeRowBytes, itemBytes = 2000, 8

func hasNull(row record.Doc) bool {
	for _, value := range row.All() {
		if value.Kind() == record.KindNull {
			return true
		}
	}
	return false
}

// checkNoListIsLost refuses an update that has null where a large row had a list. Debezium has no placeholder for arrays of
// most types, such as smallint, float8 and timestamptz, and sends null for one that PostgreSQL has left out.
func checkNoListIsLost(old, updated record.Doc) error {
	size, lost := len(old), ""
	for name, value := range old.All() {
		if value.Kind() != record.KindList {
			continue
		}
		for range value.Items() {
			size += itemBytes
		}
		if now, has := updated.Get(string(name)); has && now.Kind() == record.KindNull {
			lost = string(name)
		}
	}
	if lost != "" && size >= largeRowBytes {
		return fmt.Errorf("column %q is null, which may mean that %w", lost, errUnavailable)
	}
	return nil
}
