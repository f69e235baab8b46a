package scenarios

import (
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
)

// stampedTries has, for each kind of write, what sends a try that has been stamped.
var stampedTries = map[string]func(*scenario, *api.WriteRequest) *call{
	"a write": func(s *scenario, w *api.WriteRequest) *call { return s.write("ann", w) },
	"a transaction": func(s *scenario, w *api.WriteRequest) *call {
		req := transactionOf(s.table, 0, putOf("ann", `"n":1`))
		whole := req.GetTransact()
		whole.RequestId, whole.Stamped, whole.Retry = w.RequestId, true, w.Retry
		return s.submit(s.home("ann"), req)
	},
}

func TestARetryThatIsSignedAfterTheDropIsNotMadeAgainInALaterTable(t *testing.T) {
	for name, send := range stampedTries {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.Run(time.Second)
			send(s, s.stamped(1, false)).succeeds()
			for call := range byte(2) {
				s.createAgain("id")
				s.Run(time.Minute)
				s.isUntimely(send(s, s.stamped(1, true)), "created again")
				send(s, s.stamped(2+call, true)).succeeds()
			}
		})
	}
}

func TestATryFromBeforeTheDropOfAQuietTableIsNotMadeInTheNext(t *testing.T) {
	for name, send := range stampedTries {
		t.Run(name, func(t *testing.T) {
			s := begin(t)
			s.Run(time.Second)
			late := s.stamped(1, false)
			s.createAgain("id")
			s.Run(time.Second) // The catalog would wait so long.
			s.isUntimely(send(s, late), "created again")
			send(s, s.stamped(2, false)).succeeds()
		})
	}
}
