package spin

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/ledgerline/internal/sys/trial"
)

var kSpin = trial.New("spin", 0)
var hSpun, hParked = trial.NewHist("spun"), trial.NewHist("parked")

type Mutex struct{ sync.Mutex }

func (m *Mutex) Lock() {
	if !m.TryLock() {
		m.await()
	}
}

func (m *Mutex) await() {
	began := time.Now()
	for time.Since(began) < kSpin.Micros() {
		if m.TryLock() {
			if d := time.Since(began); d > 10*time.Microsecond {
				hSpun.Add(d, int64(d/time.Microsecond))
			}
			return
		}
		if time.Since(began) > 3*time.Microsecond {
			_, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0)
		}
	}
	m.Mutex.Lock()
	if d := time.Since(began); d > 10*time.Microsecond {
		hParked.Add(d, int64(d/time.Microsecond))
	}
}
