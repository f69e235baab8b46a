package history

import (
	"encoding/json"
	"slices"
	"strings"
)

// Elements returns the distinct elements of an email or a team.
func Elements(list string) []string { return slices.Compact(slices.Sorted(strings.FieldsSeq(list))) }

// Overlap reports whether two emails, or two teams, have an element in common.
func Overlap(a, b string) bool {
	for x := range strings.FieldsSeq(a) {
		if strings.Contains(b, x) && slices.Contains(strings.Fields(b), x) {
			return true
		}
	}
	return false
}

// words is a text, or a list of texts joined by spaces.
type words string

func (w *words) UnmarshalJSON(data []byte) error {
	if data[0] != '[' {
		return json.Unmarshal(data, (*string)(w))
	}
	var list []string
	err := json.Unmarshal(data, &list)
	*w = words(strings.Join(list, " "))
	return err
}

// UnmarshalJSON also takes lists for the email and the team, as a node sends them.
func (r *Record) UnmarshalJSON(data []byte) error {
	type plain Record
	return json.Unmarshal(data, &struct {
		*plain
		Email *words `json:"email"`
		Team  *words `json:"team"`
	}{(*plain)(r), (*words)(&r.Email), (*words)(&r.Team)})
}
