package cli

import (
	"fmt"
	"log/slog"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/ledgerline/ledgerline/internal/node"
)

const (
	// repairsVariable passes on how many times in a row the process has restarted itself.
	repairsVariable = "LEDGERLINE_REPAIRS"
	// A disk that needs so many repairs, each within repairWindow of the last, is beyond them.
	maxRepairs   = 5
	repairWindow = 10 * time.Minute
	// beyondRepair is the exit status after which deploy/ledgerline.service starts no new process.
	beyondRepair = 3
)

// restartedItself reports whether this process is one that restartToRepair has made.
func restartedItself() bool { return os.Getenv(repairsVariable) != "" }

// restartToRepair replaces the process with a new one if a start would repair what err reports, and otherwise returns.
// A failed read may be anywhere in a replica's work, so nothing short of a new process is known to be in order.
// It keeps its process id, and needs no supervisor.
func restartToRepair(log *slog.Logger, err error, began time.Time) {
	repairs, _ := strconv.Atoi(os.Getenv(repairsVariable))
	if time.Since(began) > repairWindow {
		repairs = 0
	}
	if !node.Repairable(err) {
		return
	}
	if repairs >= maxRepairs {
		log.Error("the disk is damaged again and again; replace it, and keep it until `ledgerline status --check` passes", "error", err)
		os.Exit(beyondRepair)
	}
	log.Error("the disk is damaged; the node restarts to repair it", "found", err)
	log.Error("the node cannot restart itself, and will repair the damage at its next start", "error", execSelf(repairs+1))
}

// execSelf returns only if it fails.
func execSelf(repairs int) error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	if err := os.Setenv(repairsVariable, fmt.Sprint(repairs)); err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}
