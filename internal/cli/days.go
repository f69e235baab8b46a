package cli

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// longDuration is a flag for a time that may also be given in days.
type longDuration time.Duration

func longDurationFlag(flags *pflag.FlagSet, name, usage string) *time.Duration {
	d := new(time.Duration)
	flags.Var((*longDuration)(d), name, usage)
	return d
}

func (d *longDuration) Set(text string) error {
	span, err := time.ParseDuration(text)
	if number, inDays := strings.CutSuffix(text, "d"); inDays {
		var days uint64
		days, err = strconv.ParseUint(number, 10, 16)
		span = time.Duration(days) * 24 * time.Hour
	}
	if err != nil {
		return errors.New("give a time such as 12h or 7d")
	}
	*d = longDuration(span)
	return nil
}

func (d *longDuration) String() string {
	if *d == 0 { // The help then names no default.
		return "0"
	}
	return time.Duration(*d).String()
}

func (*longDuration) Type() string { return "duration" }
