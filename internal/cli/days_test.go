package cli

import (
	"testing"
	"time"
)

func TestRetainTakesDays(t *testing.T) {
	for text, want := range map[string]time.Duration{"7d": 168 * time.Hour, "90m": 90 * time.Minute, "d": 0, "-1d": 0, "1.5d": 0} {
		flags := backupCommand().Flags()
		if err := flags.Set("retain", text); (err != nil) != (want == 0) || want != 0 && flags.Lookup("retain").Value.String() != want.String() {
			t.Errorf("--retain %s gives %v, %v", text, flags.Lookup("retain").Value, err)
		}
	}
}
