package attribute

import (
	"slices"
	"strings"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/record"
)

// These make values by DynamoDB's rules, for typed JSON and for PartiQL alike. With an error they return null.

func refused(format string, args ...any) (record.Value, error) {
	return record.Null(), api.Errorf(api.Error_INVALID, format, args...)
}

// Number parses a number.
func Number(text string) (record.Value, error) { return number(text, false) }

func number(text string, wide bool) (record.Value, error) {
	v, problem := parseNumber(text, wide)
	if problem != "" {
		return refused("%s", problem)
	}
	return v, nil
}

// Map refuses the maps that would be read back as bytes or as a set.
func Map(doc record.Doc) (record.Value, error) {
	if v, has := doc.Get(record.BytesName); has && len(doc) == record.FieldSize(record.BytesName, v) {
		return refused("Ledgerline reserves a map whose only key is %s", record.BytesName)
	}
	v := record.Map(doc)
	if v.IsSet() {
		return refused("Ledgerline reserves a map whose only key is %s, and holds a list of one type", record.SetName)
	}
	return v, nil
}

// notASet is a field that no record has, since its name is not UTF-8.
var notASet = record.Doc(nil).With("\xff", record.Null())

// PartOfMap makes a value for AppendValue of some of a map's fields. It is spelled as a map even if it has the shape of a set.
func PartOfMap(fields record.Doc) record.Value {
	if v := record.Map(fields); !v.IsSet() {
		return v
	}
	return record.Map(slices.Concat(notASet, fields))
}

// Set makes a set of distinct members.
func Set(members []record.Value) (record.Value, error) {
	if len(members) == 0 || !slices.Contains([]string{"S", "N", "B"}, Type(members[0])) ||
		slices.ContainsFunc(members, func(v record.Value) bool { return v.Kind() != members[0].Kind() }) {
		return refused(Invalid + "A set must have strings, numbers or binaries, all of one type, and may not be empty")
	}
	if set := record.Set(members...); len(set.Members()) == len(members) {
		return set, nil
	}
	var shown []string
	for _, member := range members[:min(len(members), 100)] {
		shown = append(shown, Plain(member))
	}
	return refused(Invalid+"Input collection [%.2000s] contains duplicates.", strings.Join(shown, ", "))
}
