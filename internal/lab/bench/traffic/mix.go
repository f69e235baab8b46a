package traffic

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/ledgerline/ledgerline/internal/lab/bench/report"
)

// Mix gives each operation a weight.
type Mix [report.Operations]float64

// Quillmart is the shop's own mix, in percent.
var Quillmart = Mix{
	report.Login: 20, report.List: 17, report.TokenList: 3,
	report.Create: 22, report.Close: 22, report.Update: 12, report.Signup: 3, report.ChangeEmail: 1,
}

func (m Mix) total() (sum float64) {
	for _, weight := range m {
		sum += weight
	}
	return sum
}

// Blend returns a mix of which another makes up a share.
func (m Mix) Blend(other Mix, share float64) (blend Mix) {
	for kind := range m {
		blend[kind] = (1-share)*m[kind]/m.total() + share*other[kind]/other.total()
	}
	return blend
}

// A token list is not scheduled by itself: it follows this share of the creates and closes.
func (m Mix) followed() float64 {
	if m[report.TokenList] == 0 {
		return 0
	}
	return m[report.TokenList] / (m[report.Create] + m[report.Close])
}

// scheduled returns the share of the operations that the schedule holds.
func (m Mix) scheduled() float64 { return 1 - m[report.TokenList]/m.total() }

// draw turns a uniform number in [0, 1) into an operation to schedule.
func (m *Mix) draw(u float64) (drawn report.Kind) {
	u *= m.total() - m[report.TokenList]
	for kind := range report.Operations {
		if kind != report.TokenList && m[kind] > 0 {
			drawn = kind
			if u -= m[kind]; u < 0 {
				break
			}
		}
	}
	return drawn
}

func (m Mix) String() string {
	var parts []string
	for kind, weight := range m {
		if weight > 0 {
			parts = append(parts, fmt.Sprintf("%v=%g", report.Kind(kind), weight))
		}
	}
	return strings.Join(parts, ",")
}

// MarshalText writes the mix as its flag takes it.
func (m Mix) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// Set reads what String writes. Operations that are not named get no weight.
func (m *Mix) Set(text string) error {
	*m = Mix{}
	for part := range strings.SplitSeq(text, ",") {
		name, number, _ := strings.Cut(part, "=")
		kind := report.Login
		for kind < report.Operations && kind.String() != name {
			kind++
		}
		weight, err := strconv.ParseFloat(number, 64)
		if kind == report.Operations || err != nil || !(weight >= 0) {
			return fmt.Errorf("%q is not an operation and its weight, as in %v", part, Quillmart)
		}
		m[kind] = weight
	}
	if m.total() == 0 || m.followed() > 1 {
		return errors.New("a mix needs some weight, and a create or close for each token_list")
	}
	return nil
}

// Type names the flag's argument.
func (*Mix) Type() string { return "weights" }
