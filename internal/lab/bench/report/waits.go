// Package report records how long operations waited, second by second, and
// turns that into results. Every figure is computed from the seconds, so the
// results of several generators merge without loss.
package report

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Failed is the wait that stands for an error. No answer counts as this slow.
const Failed = time.Minute

// Kind is something whose waits are recorded.
type Kind int

// The operations come first. The other kinds are further views of them.
const (
	Login Kind = iota
	List
	TokenList
	StatusList
	Create
	Close
	Update
	Signup
	ChangeEmail
	UpdateAccount

	// From a create's acknowledgement to the first page that has the order.
	Visible
	StatusVisible
	// From the scheduled send to the real one: the generator's own share of every wait.
	Late
	// The waits that ended in "overloaded".
	Refusal
	// TokenList, with "not_current" counted as an answer.
	TokenOutcome
	// The lookups that did not involve a lost node.
	LoginApart
	ListApart
	TokenListApart
	// The logins that came to a client which had never looked up their email.
	FirstLogin
	// Bare TCP round trips to the servers' machines.
	Floor
	// The queries with a token that was held across the death of the node that gave it.
	HeldToken

	kinds
	// Operations is how many kinds are operations.
	Operations = Visible
)

// The operations of the mix that read, those that write, and the kinds that are shown second by second.
var (
	Lookups = []Kind{Login, List, TokenList}
	Writes  = []Kind{Create, Close, Update, Signup, ChangeEmail, UpdateAccount}
	Main    = []Kind{Login, List, TokenList, Create, Close, Update, Signup, Floor}
)

var names = [kinds]string{
	"login", "list", "token_list", "status_list", "create", "close", "update", "signup", "change_email", "update_account",
	"visible", "status_visible", "late", "refusal", "token_outcome", "login_apart", "list_apart", "token_list_apart",
	"first_login", "floor", "held_token",
}

func (k Kind) String() string { return names[k] }

// Waits describes a set of waits, to two significant digits.
type Waits struct {
	// Count includes the errors.
	Count  int64   `json:"count"`
	Errors int64   `json:"errors"`
	P50    float64 `json:"p50_ms"`
	P99    float64 `json:"p99_ms"`
	P999   float64 `json:"p999_ms"`
	Max    float64 `json:"max_ms"`
	Slow   int64   `json:"slow"`
	// Pairs of a wait in microseconds and how often it occurred.
	Histogram [][2]uint32 `json:"histogram_us,omitempty"`
}

// tally is Waits while it grows. The zero tally is empty.
type tally struct {
	histogram *hdrhistogram.Histogram
	errors    int64
}

func (t *tally) add(micros, n int64) {
	if t.histogram == nil {
		t.histogram = hdrhistogram.New(1, 2*Failed.Microseconds(), 2)
	}
	_ = t.histogram.RecordValues(micros, n) // callers stay in range
}

func (t *tally) record(wait time.Duration, failed bool) {
	wait = min(max(wait, 0), Failed-time.Second)
	if failed {
		wait = Failed
		t.errors++
	}
	t.add(wait.Microseconds(), 1)
}

func (t *tally) merge(w Waits) {
	t.errors += w.Errors
	for _, bar := range w.Histogram {
		t.add(int64(bar[0]), int64(bar[1]))
	}
}

func (t *tally) waits() Waits {
	h := t.histogram
	if h == nil {
		return Waits{}
	}
	ms := func(micros int64) float64 { return float64(min(micros, Failed.Microseconds())) / 1000 }
	w := Waits{
		Count: h.TotalCount(), Errors: t.errors, Max: ms(h.Max()),
		P50: ms(h.ValueAtQuantile(50)), P99: ms(h.ValueAtQuantile(99)), P999: ms(h.ValueAtQuantile(99.9)),
	}
	for _, bar := range h.Distribution() {
		if bar.Count > 0 {
			w.Histogram = append(w.Histogram, [2]uint32{uint32(bar.To), uint32(bar.Count)})
		}
	}
	w.Slow = w.Over(25 * time.Millisecond)
	return w
}

// Over returns how many waits were longer than a limit, errors included.
func (w Waits) Over(limit time.Duration) (n int64) {
	for _, bar := range w.Histogram {
		if int64(bar[0]) > limit.Microseconds() {
			n += int64(bar[1])
		}
	}
	return n
}

// Answered returns the waits without the errors.
func (w Waits) Answered() Waits {
	var t tally
	for _, bar := range w.Histogram {
		if int64(bar[0]) < Failed.Microseconds() {
			t.add(int64(bar[0]), int64(bar[1]))
		}
	}
	return t.waits()
}
