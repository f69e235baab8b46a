package cdc

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Position is a change's place in its source's history. It orders only the changes of one key.
// One that version 0.2.0 has stored has only the first five fields, and Debezium's times in whole milliseconds.
type Position struct {
	// Sequence is its place in the source's log, as digits without leading zeros. It is empty for a row of an export or a snapshot.
	Sequence string `json:"sequence,omitempty"`
	// TimeUs is when it was written, or 0 for a row that is known only to be no later than the changes in the log.
	TimeUs int64 `json:"time_us"`
	// ReadUs is when the last such row that the key has taken was read.
	ReadUs int64 `json:"read_us,omitempty"`
	// LatestUs, unless 0, is a later time than TimeUs that an earlier change of the key had. MySQL may date a change by the
	// start of its statement, which may then wait for minutes behind others.
	LatestUs int64 `json:"latest_us,omitempty"`
	// Digest stands for the record that it leaves.
	Digest string `json:"digest"`

	// PostgreSQL's changes have their transaction's id, and the place of the commit before theirs, if the connector has seen one.
	Transaction    uint64 `json:"transaction,omitzero"`
	PreviousCommit uint64 `json:"previous_commit,omitzero"`

	// SentUs is when the connector read a change from MySQL's log.
	SentUs int64 `json:"sent_us,omitzero"`
	// Marks stand for the key's changes in that event of the log, as far as they have been passed. Its own is the last.
	Marks []string `json:"marks,omitempty"`
}

const (
	// timeSlack is more than a source's times can disagree with its log.
	timeSlack = int64(time.Minute / time.Microsecond)
	// rowDigits end the sequence of a change of MySQL's. Those before name the event of the log.
	rowDigits = 10
	// Beyond so many changes of a key in one event, a change may be refused where it could be skipped.
	maxMarks = 256
)

var (
	errSamePlace  = errors.New("another change of this key has had the same place in the source, so their order is unknown")
	errRestarted  = errors.New("it is later than this key's last change, but earlier in the source's log; after a failover or a new stream, move in again with a new table")
	errCompressed = errors.New("another change of this key has the same pos in MySQL's log, and their order is unknown; turn binlog_transaction_compression off, and move in again with a new table")
	errGap        = errors.New("this row of a snapshot is later than its key's last change, and differs from it; import the changes in between or, if those are lost, move in again with a new table")
)

// A logOrder compares a change from a source's log with the last one that its key has taken from there.
type logOrder func(p, last Position) (int, error)

func (p Position) latestUs() int64 { return max(p.TimeUs, p.LatestUs) }

func (p Position) event() string { return p.Sequence[:max(len(p.Sequence)-rowDigits, 0)] }

// after returns the position that a key has once it has taken this change, which follows the last.
func (p Position) after(last Position) Position {
	if last.latestUs() > p.TimeUs {
		p.LatestUs = last.latestUs()
	}
	p.ReadUs = max(p.ReadUs, last.ReadUs)
	if p.Marks != nil && p.event() == last.event() {
		passed := slices.DeleteFunc(slices.Clone(last.Marks), func(mark string) bool { return slices.Contains(p.Marks, mark) })
		p.Marks = lastMarks(append(passed, p.Marks...))
	}
	return p
}

func lastMarks(marks []string) []string { return marks[max(len(marks)-maxMarks, 0):] }

// follows reports whether a change comes after the last one that its key has taken.
func (c *Change) follows(last Position) (_ bool, err error) {
	order := cmp.Or(cmp.Compare(c.TimeUs, last.TimeUs), cmp.Compare(c.ReadUs, last.ReadUs))
	switch {
	case c.Sequence != "" && last.Sequence != "":
		order, err = c.order(c.Position, last)
	case last.Sequence != "" && c.showsGap(last):
		err = errGap
	case c.Sequence != "" || last.Sequence != "":
		// A stream's times are whole seconds. Within one the stream counts as later, since it goes on to have the export's write too.
		order = cmp.Or(cmp.Compare(c.TimeUs/1e6, last.TimeUs/1e6), strings.Compare(c.Sequence, last.Sequence))
	}
	if err == nil && order == 0 && c.Digest != last.Digest {
		err = errSamePlace
	}
	return err == nil && order > 0, err
}

// showsGap reports whether a row of a new snapshot has what the log has not brought. To apply it would hide that, and
// the snapshot has nothing for the rows that were deleted meanwhile.
func (c *Change) showsGap(last Position) bool {
	if c.ReadUs <= max(last.ReadUs, last.latestUs()) || c.Digest == last.Digest {
		return false
	}
	return c.readAt == "" || compareDigits(c.readAt, last.Sequence) > 0 || c.ReadUs > last.latestUs()+timeSlack
}

func compareDigits(a, b string) int {
	return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b))
}

// inSequence is the order of a log that is written as its changes take effect.
func inSequence(p, last Position) (int, error) {
	order := compareDigits(p.Sequence, last.Sequence)
	if order <= 0 && last.TimeUs != 0 && p.TimeUs > last.latestUs() {
		return 0, errRestarted
	}
	return order, nil
}

// inMySQL allows for times that are out of order, and for a compressed log. There a whole transaction is one event, and each
// statement counts its rows from 0. So a lower row of the same event passes for earlier only if the key has seen it.
func inMySQL(p, last Position) (int, error) {
	order, isLater := compareDigits(p.Sequence, last.Sequence), p.TimeUs > last.latestUs()+timeSlack
	if p.SentUs != 0 && last.SentUs != 0 { // The changes of a log that has begun again are read later too.
		isLater = p.TimeUs > last.latestUs() && p.SentUs > last.SentUs
	}
	if order <= 0 && last.TimeUs != 0 && isLater {
		return 0, errRestarted
	}
	if order > 0 || p.event() != last.event() || len(last.Marks) == 0 {
		return order, nil
	}
	if !slices.Contains(last.Marks, p.Marks[len(p.Marks)-1]) {
		return 0, errCompressed
	}
	return -1, nil
}

// inPostgres is the order of commits. The log's own order holds only within a transaction, since an insert is logged before
// it waits for its key. The time is that of the commit, which is right unless the server's clock has been set back.
func inPostgres(p, last Position) (int, error) {
	if p.Transaction == 0 || last.Transaction == 0 {
		p.TimeUs, last.TimeUs = p.TimeUs/1000*1000, last.TimeUs/1000*1000
	}
	byLog, byTime, byCommit := compareDigits(p.Sequence, last.Sequence), cmp.Compare(p.TimeUs, last.TimeUs), 0
	if p.PreviousCommit != 0 && last.PreviousCommit != 0 {
		byCommit = cmp.Compare(p.PreviousCommit, last.PreviousCommit)
	}
	switch {
	case byTime == 0 && p.Transaction != 0 && p.Transaction == last.Transaction:
		return byLog, nil
	case byTime < 0 && byLog < 0: // A connector that has been restarted may name another previous commit.
		return -1, nil
	case byCommit < 0 && p.TimeUs > last.latestUs():
		return 0, errRestarted
	case byCommit == 0 && byLog <= 0 && p.TimeUs > last.latestUs()+timeSlack && !p.commitsAfter(last.Sequence):
		return 0, errRestarted
	}
	return cmp.Or(byCommit, byTime, byLog), nil
}

func (p Position) commitsAfter(place string) bool {
	return compareDigits(strconv.FormatUint(p.PreviousCommit, 10), place) > 0
}
