package needs

import (
	"errors"
	"testing"
)

type ending struct {
	testing.TB
	how string
}

func (e *ending) Fatalf(string, ...any) { e.how = "fails" }
func (e *ending) Skipf(string, ...any)  { e.how = "is skipped" }

func TestALackFailsATestInCIAndSkipsItElsewhere(t *testing.T) {
	for ci, want := range map[string]string{"true": "fails", "": "is skipped"} {
		t.Setenv("CI", ci)
		test := &ending{TB: t}
		if Met(test, "a tool", nil); test.how != "" {
			t.Errorf("with CI=%q, a test that lacks nothing %s", ci, test.how)
		}
		if Met(test, "a tool", errors.ErrUnsupported); test.how != want {
			t.Errorf("with CI=%q, a test that lacks a tool %q", ci, test.how)
		}
	}
}
