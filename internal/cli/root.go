// Package cli is the ledgerline command. Each subcommand has a file of its own,
// which parses flags and prints results; the work is done in other packages.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/meta/version"
)

// Main runs the command line and returns the exit code. The first SIGINT or
// SIGTERM cancels the command's context, and a second one ends the process.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals()...)
	defer stop()
	context.AfterFunc(ctx, stop)

	if err := rootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "ledgerline:", plainLines(err.Error()))
		return 1
	}
	return 0
}

// stopSignals end a command in good order. They include SIGHUP, which a terminal sends when it closes, unless that is
// ignored, as under nohup: to ask for it would undo that.
func stopSignals() []os.Signal {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) {
		signals = append(signals, syscall.SIGHUP)
	}
	return signals
}

func rootCommand() *cobra.Command {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use:           "ledgerline",
		Short:         "A sharded record store with global secondary indexes",
		SilenceUsage:  true,
		SilenceErrors: true,
		Version:       describeBuild(version.This()),
	}
	root.SetVersionTemplate("{{.Version}}\n")
	addGroup(root, "Run a cluster:",
		demoCommand(),
		devCommand(),
		nodeCommand(),
		initCommand(),
		adoptCommand(),
		disownCommand(),
		certsCommand(),
		versionCommand(),
	)
	addGroup(root, "Look after a cluster:",
		statusCommand(),
		topCommand(),
		tableCommand(),
		indexCommand(),
		backupCommand(),
		restoreCommand(),
		promoteCommand(),
		demoteCommand(),
		replicasCommand(),
		drainCommand(),
		rollCommand(),
		acceptTimeCommand(),
		giveUpCommand(),
		partialTransactionsCommand(),
		apiKeyCommand(),
		auditLogCommand(), settingsCommand(),
	)
	addGroup(root, "Read and write records:",
		getCommand(),
		putCommand(),
		updateCommand(),
		deleteCommand(),
		transactCommand(),
		transactGetCommand(),
		scanCommand(),
		queryCommand(),
		watchCommand(),
		importCommand(),
		exportCommand(),
		extractCommand(),
	)
	addGroup(root, "Measure and test:",
		benchCommand(),
		chaosCommand(),
	)

	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, c := range commands {
		c.GroupID = title
		root.AddCommand(c)
	}
}
