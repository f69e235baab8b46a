package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/internal/node"
	"github.com/ledgerline/ledgerline/internal/storage/reread"
	"github.com/ledgerline/ledgerline/internal/sys/affinity"
)

const (
	// These pass on how many times in a row the process has restarted itself for damage, and how long the next is to wait.
	repairsVariable, pauseVariable = "LEDGERLINE_REPAIRS", "LEDGERLINE_PAUSE"
	// After so many repairs, each within repairWindow of the last, the node stays down for longer each time. So
	// one whose disk is dying is in the end replaced like any that is down, and one whose storage had a bad spell returns.
	quickRepairs       = 5
	repairWindow       = 10 * time.Minute
	minPause, maxPause = 2 * time.Second, 10 * time.Minute
)

// A restart is how a process follows one that an error has stopped.
type restart struct {
	repairs int
	pause   time.Duration
}

// next reports false if no start would get past an error.
func (r restart) next(err error, ranFor time.Duration) (restart, bool) {
	if ranFor > repairWindow {
		r.repairs = 0
	}
	switch {
	case errors.Is(err, syscall.ENOSPC):
		return restart{r.repairs, minPause}, true
	case !node.Repairable(err):
		return restart{}, false
	case r.repairs < quickRepairs:
		return restart{r.repairs + 1, 0}, true
	}
	return restart{r.repairs + 1, min(minPause<<min(r.repairs-quickRepairs, 16), maxPause)}, true
}

const signalDelay = 10 * time.Millisecond

func thisRestart() (r restart) {
	r.repairs, _ = strconv.Atoi(os.Getenv(repairsVariable))
	r.pause, _ = time.ParseDuration(os.Getenv(pauseVariable))
	return r
}

// wait makes the pause, which the last process could not: its other goroutines would have gone on. It reports false if the context ends first.
func (r restart) wait(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(r.pause):
		return true
	}
}

// restartToRepair replaces the process with a new one if a start may get past what err reports, and otherwise returns.
// A failed read or write may be anywhere in a replica's work, so nothing short of a new process is known to be in order.
// It keeps its process id, and needs no supervisor.
// It would forget a signal to stop, so it returns if one has come.
func restartToRepair(ctx context.Context, log *slog.Logger, err error, began time.Time) {
	next, ok := thisRestart().next(err, time.Since(began))
	switch {
	case !ok:
		return
	case errors.Is(err, syscall.ENOSPC):
		log.Error("the disk has no room at all; the node starts again until it has", "error", err)
	case errors.Is(err, node.ErrHung):
		log.Error("the node hangs, and starts again; please report this", "restart_in", next.pause, "goroutines", node.Goroutines())
	case reread.IsIOError(err):
		log.Error("the disk fails a read; the node starts again, and waits for it", "error", err, "restart_in", next.pause)
	case next.pause > 0:
		log.Error("the disk is damaged again and again; replace it, and keep it until `ledgerline status --check` passes", "found", err, "restart_in", next.pause)
	default:
		log.Error("the disk is damaged; the node restarts to repair it", "found", err)
	}
	// From here on a signal ends the process by itself. One that was caught just now needs a moment to end the context.
	if signal.Reset(os.Interrupt, syscall.SIGTERM); !(restart{pause: signalDelay}).wait(ctx) {
		return
	}
	log.Error("the node cannot restart itself, and will repair any damage at its next start", "error", next.exec())
}

// exec returns only if it fails.
func (r restart) exec() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if err := errors.Join(os.Setenv(repairsVariable, fmt.Sprint(r.repairs)), os.Setenv(pauseVariable, r.pause.String())); err != nil {
		return err
	}
	affinity.BeforeExec() // A lane may be the one that has found damage.
	return syscall.Exec(program, os.Args, os.Environ())
}
