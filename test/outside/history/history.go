// Package history is the record of what clients sent and got back. The load writes it, and the rules read it.
package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"time"
)

// Time counts microseconds since 1970. Clients and nodes share one machine, and so one clock.
type Time int64

// Millisecond and Second are spans of Time.
const (
	Millisecond Time = 1000
	Second           = 1000 * Millisecond
)

// Now reads the machine's clock.
func Now() Time { return Time(time.Now().UnixMicro()) }

func (t Time) String() string { return time.UnixMicro(int64(t)).UTC().Format(time.RFC3339Nano) }

// Key is the key of a record, in every table of the load.
type Key struct {
	Owner string `json:"owner"`
	ID    int    `json:"id"`
}

// Shared owns the counters, which all clients increment. Any other owner's records have just one writer.
const Shared = "shared"

// Record is a record of the load. The zero Record stands for an absent one.
// An Email or a Team that has spaces stands for the list of its words.
type Record struct {
	Key
	Stamp int64   `json:"stamp"` // Each write leaves a number that no other has.
	N     int64   `json:"n"`
	Email string  `json:"email,omitempty"`
	Team  string  `json:"team,omitempty"`
	Until int64   `json:"until,omitempty"` // When it expires, in seconds.
	Pad   Padding `json:"pad,omitempty"`
}

// Exists tells a record from an absent one.
func (r Record) Exists() bool { return r != Record{} }

// DueBy reports whether the record may have expired by the given time.
func (r Record) DueBy(t Time) bool { return r.Until != 0 && Time(r.Until)*Second <= t }

// Padding is the length of the text that makes a record large. A history does not keep the text.
type Padding int

// UnmarshalJSON takes the text, as a node sends it, or its length, as a history has it.
func (p *Padding) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		*p = Padding(len(data) - len(`""`))
		return nil
	}
	return json.Unmarshal(data, (*int)(p))
}

// Op is a kind of write.
type Op string

// The kinds of write. All but Delete and Check set the stamp.
const (
	Put    Op = "put"
	Add    Op = "add"   // Adds N, and creates the record if it is absent. With a Team it is also a Move.
	Move   Op = "move"  // Sets Email and Team.
	Renew  Op = "renew" // Sets Until.
	Delete Op = "delete"
	Check  Op = "check" // A part of a transaction, which demands that a counter is still as Old has it.
)

// The outcomes of a write, which but for OK and Cancelled are the API's error codes.
const (
	OK              = "ok"
	Cancelled       = "cancelled" // Another part of its transaction was refused.
	NotFound        = "not_found"
	ConditionFailed = "condition_failed"
	Duplicate       = "duplicate"
	NotReady        = "index_not_ready"
	Unknown         = "outcome_unknown"
)

// Write is all the tries of one write, or of one part of a transaction.
type Write struct {
	Op      Op
	Args    Record
	Below   int64  `json:",omitempty"` // If it is not 0, the write has the condition n < Below.
	Txn     string `json:",omitempty"` // The request id of the transaction that it is a part of.
	Via     string
	Tries   int
	Outcome string
	Old     Record `json:",omitzero"` // What a write that succeeded says it has replaced.
}

// Scope says which records a read asks for. The zero Scope is the whole table.
type Scope struct {
	Keys  []Key  `json:",omitempty"`
	Owner string `json:",omitempty"`
	Email string `json:",omitempty"`
	Team  string `json:",omitempty"`
	// AnyTeam is for a scan of the index by team. A record stays in that as it moves from one team to another.
	AnyTeam bool `json:",omitempty"`
}

// Has reports whether a read of this scope should return the record.
func (s Scope) Has(r Record) bool {
	return r.Exists() && s.HasKey(r.Key) && (!s.AnyTeam || r.Team != "") &&
		(s.Email == "" || Overlap(s.Email, r.Email)) && (s.Team == "" || Overlap(s.Team, r.Team))
}

// HasKey reports whether any record with this key could be in the scope.
func (s Scope) HasKey(k Key) bool {
	return (s.Keys == nil || slices.Contains(s.Keys, k)) && (s.Owner == "" || s.Owner == k.Owner)
}

// The kinds of read. Each is also the name of the rule that judges it.
const (
	Get       = "get"
	Snapshot  = "snapshot" // A transactional get.
	Partition = "partition"
	Local     = "local"
	Login     = "login"
	Global    = "global"
	Scan      = "scan"
	Audit     = "audit"
	Restore   = "restore"
)

// Read is all the pages of one read. For a Restore, the call's times are the bounds of the backup's moment.
type Read struct {
	Kind     string
	Index    string `json:",omitempty"` // The index that a Global read has asked.
	Via      string `json:",omitempty"`
	Txn      string `json:",omitempty"` // The reads of one Snapshot in several tables share this.
	Scope    Scope
	Pages    int `json:",omitempty"`
	Rows     []Record
	Count    *int  `json:",omitempty"` // It stands in place of the rows.
	Partial  bool  `json:",omitempty"` // The rows have only their keys and teams, and their stamps if those are included.
	Backward bool  `json:",omitempty"` // The pages were read from the last to the first.
	Lag      Time  `json:",omitempty"` // The most that any page has reported.
	Tokens   []Key `json:",omitempty"` // The read carried tokens of these keys' last writes.
	// TokenStamp names the write that gave a counter's token, since others may have written the counter after it.
	TokenStamp int64 `json:",omitempty"`
	// Refused says that a cursor expired, and that the read went on inexactly.
	Refused *Refusal `json:",omitempty"`
}

// Refusal lasts from the sending of a page until the next one was refused.
type Refusal struct{ Since, At Time }

// Change is an item of a change feed.
type Change struct {
	Key    Key    `json:"key"`
	Record Record `json:"record,omitzero"`
	Old    Record `json:"old,omitzero"`
	Time   Time   `json:"time_us"` // It is 0 for a record of a snapshot.
	Txn    string `json:"transaction,omitempty"`
}

// Page is what one consumer got from one turn through all the segments of a feed.
type Page struct {
	Consumer string
	Snapshot bool // The consumer began with a snapshot, and not with the table's first write.
	Changes  []Change
	CaughtUp bool
}

// Import is a file that was imported into a new table, and what that table held afterwards.
type Import struct {
	Lines   []Record
	Puts    []Record // The records in the table's change feed.
	Rows    []Record
	Indexed []Record // The rows of an index that was created while the import ran.
}

// Breach is a broken rule.
type Breach struct{ Rule, Detail string }

// Call is a line of a history. It has one of the fields from Write on.
type Call struct {
	Sent, Done Time
	Table      string  `json:",omitempty"`
	Write      *Write  `json:",omitempty"`
	Retry      *Write  `json:",omitempty"` // A later answer to a write that already had a final one.
	Read       *Read   `json:",omitempty"`
	Page       *Page   `json:",omitempty"`
	Import     *Import `json:",omitempty"`
	Breach     *Breach `json:",omitempty"` // One that needs no judging, such as a node's panic.
	LostToken  string  `json:",omitempty"` // OK or an error: what a query got for the token of a lost write.
	Served     string  `json:",omitempty"` // OK or an error: how the cluster served beside a dead node.
	Loss       bool    `json:",omitempty"` // An operator has given up all that happened between Sent and Done.
	Resharded  bool    `json:",omitempty"` // The table may have been split or merged between Sent and Done.
	Event      string  `json:",omitempty"`
}

// Log collects the calls of a run. It is safe for concurrent use.
type Log struct {
	mu     sync.Mutex
	calls  []Call
	losses Losses
	// mended is when the cluster was first healthy after the last loss, or 0 until then.
	mended Time
}

// Add records a call, which has ended just now unless it says otherwise.
func (l *Log) Add(c Call) {
	if c.Done == 0 {
		c.Done = Now()
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.calls = append(l.calls, c)
	if c.Loss {
		l.mended = 0
		l.losses = append(l.losses, c)
	}
}

// AnsweredSince returns a write or a get that was sent after a time and has succeeded, or nil.
func (l *Log) AnsweredSince(since Time) *Call {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.calls {
		if c.Sent > since && (c.Write != nil && c.Write.Outcome == OK || c.Read != nil && c.Read.Kind == Get) {
			return &c
		}
	}
	return nil
}

// Losses is the calls of a history that are losses.
type Losses []Call

// Touch reports whether any instant between the two times was lost.
func (losses Losses) Touch(from, to Time) bool {
	return slices.ContainsFunc(losses, func(c Call) bool { return c.Sent <= to && from <= c.Done })
}

// Losses returns the losses so far.
func (l *Log) Losses() Losses {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.losses
}

// NoteMended says that the cluster is healthy again after its losses, and so has rebuilt every index.
func (l *Log) NoteMended() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.mended = Now()
}

// MendingSince reports whether the cluster has been mending a loss at some instant since a time.
func (l *Log) MendingSince(since Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.losses) > 0 && (l.mended == 0 || since < l.mended)
}

// Eventf records and prints a fault, or an operator's step.
func (l *Log) Eventf(format string, args ...any) {
	event := fmt.Sprintf(format, args...)
	fmt.Println(time.Now().UTC().Format("15:04:05.000"), event)
	l.Add(Call{Event: event})
}

// Breachf records a breach that the run has seen for itself.
func (l *Log) Breachf(rule, format string, args ...any) {
	l.Add(Call{Breach: &Breach{rule, fmt.Sprintf(format, args...)}})
}

// Save writes the history as compressed lines of JSON.
func (l *Log) Save(path string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(file)
	lines := json.NewEncoder(zipped)
	for _, c := range l.calls {
		if err = lines.Encode(c); err != nil {
			break
		}
	}
	return errors.Join(err, zipped.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) ([]Call, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zipped, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	var calls []Call
	for lines := json.NewDecoder(zipped); ; {
		var c Call
		if err := lines.Decode(&c); errors.Is(err, io.EOF) {
			return calls, nil
		} else if err != nil {
			return nil, err
		}
		calls = append(calls, c)
	}
}
