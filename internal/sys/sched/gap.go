package sched

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ledgerline/ledgerline/internal/sys/trial"
)

type gap struct {
	at, cpu, asked, napped time.Duration
	vol, invol             int64
}

var gaps = os.Getenv("GAPS") != ""
var hAll, hWork, hVol, hInvol, hNap, hOther = trial.NewHist("gAll"), trial.NewHist("gWork"), trial.NewHist("gVol"), trial.NewHist("gInvol"), trial.NewHist("gNap"), trial.NewHist("gSteal")

func (p *Loop) poll() {
	if gaps {
		var ts unix.Timespec
		var ru unix.Rusage
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts)
		_ = unix.Getrusage(unix.RUSAGE_THREAD, &ru)
		n, g := gap{at: p.clock.Now(), cpu: time.Duration(ts.Nano()), vol: ru.Nvcsw, invol: ru.Nivcsw}, p.gap
		if d := n.at - g.at; g.at != 0 {
			w := int64(d / time.Microsecond)
			hAll.Add(d, w)
			if g.asked > 0 {
				g.vol++
			}
			switch {
			case d < 700*time.Microsecond:
			case n.cpu-g.cpu+g.asked > d*6/10:
				hWork.Add(d, w)
			case n.vol > g.vol:
				hVol.Add(d, w)
			case n.invol > g.invol:
				hInvol.Add(d, w)
			case g.napped-g.asked > d*4/10:
				hNap.Add(d, w)
			default:
				hOther.Add(d, w)
			}
		}
		p.gap = n
	}
	p.Sockets.Poll()
}

var kRenew, hMoved = trial.New("renew", 0), trial.NewHist("moved")
