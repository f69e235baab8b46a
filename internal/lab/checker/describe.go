package checker

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/internal/lab/history"
)

// seconds formats a time that counts from the start of the run.
func seconds(t time.Duration) string {
	switch {
	case t < dawn/8:
		return "the start"
	case t > never/4:
		return "ever"
	}
	return fmt.Sprintf("%.4fs", t.Seconds())
}

func (c *checker) span(from, to time.Duration) string {
	return "[" + seconds(from-c.Start) + " to " + seconds(to-c.Start) + "]"
}

// describe puts a call and its answer on one line.
func (c *checker) describe(op *history.Op) string {
	words := []string{c.span(op.Sent, op.Done), op.Client, string(op.Kind), strings.TrimSuffix(op.Table+"/"+op.Index, "/")}
	say := func(when bool, format string, args ...any) {
		if when {
			words = append(words, fmt.Sprintf(format, args...))
		}
	}
	search, _ := json.Marshal(op.Search)
	say(op.Search != nil, "%s", search)
	if op.Search != nil && op.Search.Filter != nil {
		say(true, "%s", history.Describe(op.Search.Filter))
	}
	say(op.Key != nil, "%s", op.Key)
	say(op.Fields != nil, "%s", op.Fields)
	say(op.Remove != nil, "remove %v", op.Remove)
	say(op.Upsert, "upsert")
	say(op.Condition != nil || op.Actions != nil, "%s", describeTrees(op))
	say(op.IfAbsent, "if absent")
	if op.IfVersion != nil {
		say(true, "if version %d", *op.IfVersion)
	}
	say(op.Retry, "(a retry)")
	say(true, "->")
	switch {
	case op.Failure != "":
		say(true, "%s: %s", op.Failure, op.Message)
	case len(op.Rows) == 1:
		say(true, "%s", op.Rows[0].Record)
		say(op.Rows[0].Version != 0, "version %d", op.Rows[0].Version)
	case op.IsWrite():
		say(true, "version %d", op.Version)
	default:
		say(true, "%d rows", len(op.Rows))
	}
	say(op.Old != nil, "was %s", op.Old)
	say(op.Cursor != "", "and a cursor")
	say(op.StoppedEarly, "having stopped early")
	if op.LagMs != nil {
		say(true, "lag %d ms", *op.LagMs)
	}
	return strings.Join(words, " ")
}

func describeTrees(write *history.Op) string {
	var words []string
	for _, a := range write.Actions {
		words = append(words, history.Describe(a))
	}
	if write.Condition != nil {
		words = append(words, "if", history.Describe(write.Condition))
	}
	return strings.Join(words, " ")
}

const longestList = 8

func (c *checker) list(ops []*history.Op) string {
	var text strings.Builder
	for _, op := range ops[max(0, len(ops)-longestList):] {
		text.WriteString("\n    " + c.describe(op))
	}
	return text.String()
}

// timeline tells what a record was between two times, and just before.
func (c *checker) timeline(l *life, from, to time.Duration) string {
	var lines []string
	for i, s := range l.states {
		if s.from <= to && l.states[min(i+1, len(l.states)-1)].until >= from {
			lines = append(lines, fmt.Sprintf("\n    %s version %d: %s", c.span(s.from, s.sure), s.Version, s.Record))
		}
	}
	text := "\n  the record, with when each version began:" + strings.Join(lines[max(0, len(lines)-longestList):], "")
	if len(l.open) > 0 {
		text += "\n  its writes of unknown outcome:" + c.list(l.open)
	}
	return text
}
