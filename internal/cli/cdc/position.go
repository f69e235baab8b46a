package cdc

import (
	"cmp"
	"errors"
	"strings"
	"time"
)

// Position is a change's place in its source's history. It orders only the changes of one key.
type Position struct {
	// Sequence is its place in the source's log, as digits without leading zeros. It is empty for a row of an export or a snapshot.
	Sequence string `json:"sequence,omitempty"`
	// TimeUs is when it was written, or 0 for a row that is known only to be no later than the changes in the log.
	TimeUs int64 `json:"time_us"`
	// ReadUs orders such rows among themselves.
	ReadUs int64 `json:"read_us,omitempty"`
	// LatestUs, unless 0, is a later time than TimeUs that an earlier change of the key had. MySQL dates a change by the
	// start of its statement, which may then wait for minutes behind others.
	LatestUs int64 `json:"latest_us,omitempty"`
	// Digest stands for the record that it leaves.
	Digest string `json:"digest"`
}

// restartAfter is more than a source's times can disagree with its log.
const restartAfter = time.Minute

var (
	errSamePlace = errors.New("another change of this key has had the same place in the source, so their order is unknown")
	errRestarted = errors.New("it is later than this key's last change, but earlier in the source's log; after a failover or a new stream, move in again with a new table")
)

// after returns the position that a key has once it has taken this change, which follows the last.
func (p Position) after(last Position) Position {
	if latestUs := max(last.TimeUs, last.LatestUs); latestUs > p.TimeUs {
		p.LatestUs = latestUs
	}
	return p
}

// follows reports whether a change comes after the last one that its key has taken.
func (p Position) follows(last Position) (bool, error) {
	order := cmp.Or(cmp.Compare(p.TimeUs, last.TimeUs), cmp.Compare(p.ReadUs, last.ReadUs))
	switch {
	case p.Sequence != "" && last.Sequence != "":
		order = cmp.Or(cmp.Compare(len(p.Sequence), len(last.Sequence)), strings.Compare(p.Sequence, last.Sequence))
		if order <= 0 && last.TimeUs != 0 && p.TimeUs > max(last.TimeUs, last.LatestUs)+restartAfter.Microseconds() {
			return false, errRestarted
		}
	case p.Sequence != "" || last.Sequence != "":
		// A stream's times are whole seconds. Within one the stream counts as later, since it goes on to have the export's write too.
		order = cmp.Or(cmp.Compare(p.TimeUs/1e6, last.TimeUs/1e6), strings.Compare(p.Sequence, last.Sequence))
	}
	if order == 0 && p.Digest != last.Digest {
		return false, errSamePlace
	}
	return order > 0, nil
}
