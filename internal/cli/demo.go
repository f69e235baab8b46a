package cli

import (
	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/cli/demo"
)

func demoCommand() *cobra.Command {
	var cfg demo.Config
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "See Ledgerline at work, on a small cluster of its own",
		Long: `Starts three nodes, loads a shop called Quillmart, shows a login, a refused
duplicate and a merchant's page, and kills a node under load. Then it prints
commands to try, and stays up until Ctrl-C. It leaves nothing behind.`,
		Example: "  ledgerline demo\n  ledgerline demo --orders 1000000",
		Args:    argsFrom(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return demo.Run(cmd.Context(), cmd.OutOrStdout(), cfg) },
	}
	flags := cmd.Flags()
	// --exit: the demo then needs no Ctrl-C. The gain was not measured. It is off so that the cluster stays for the curl lines. Turn it on
	// in scripts and tests. No journal entry treats it.
	flags.BoolVar(&cfg.Exit, "exit", false, "end after the tour")
	flags.IntVar(&cfg.Port, "port", 7100, "the first of six ports; if they are taken, any free ones are used")
	flags.Int64Var(&cfg.Orders, "orders", 40_000, "how many orders to load")
	return cmd
}
