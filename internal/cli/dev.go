package cli

import (
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/lab/local"
)

func devCommand() *cobra.Command {
	var cfg local.Config
	var shareCPUs bool
	cmd := &cobra.Command{
		Use:   "dev [-- NODE FLAGS]",
		Short: "Run a cluster of node processes on this machine",
		Long: `Starts node processes on loopback and stays in the foreground. Once the cluster
serves, it writes DIR/cluster.json. Nodes that die are not restarted, and none
outlives this command. Run again on the same directory, it resumes, on the same ports.`,
		Example: `  ledgerline dev
  ledgerline dev --nodes 9 --zones 3 --dir /tmp/nine -- --away-after 30s`,
		RunE: func(cmd *cobra.Command, nodeFlags []string) error {
			out := cmd.OutOrStdout()
			cfg.OwnCPUs = !shareCPUs
			cfg.Args = func(int) []string { return nodeFlags }
			cfg.Died = func(err error) { fmt.Fprintln(cmd.ErrOrStderr(), err) }
			began := time.Now()
			cluster, err := local.Start(cmd.Context(), cfg)
			if err != nil {
				return err
			}
			defer cluster.Stop()

			nodes := cluster.Nodes()
			fmt.Fprintf(out, "%d nodes serve after %s. Ctrl-C stops them.\n", len(nodes), time.Since(began).Round(10*time.Millisecond))
			fmt.Fprintf(out, "  gRPC   %s\n  HTTP   %s\n", nodes[0].GRPC, cluster.URL(nodes[0]))
			fmt.Fprintf(out, "  nodes  %s\n  logs   %s\n", filepath.Join(cfg.Dir, "cluster.json"), filepath.Join(cfg.Dir, "logs"))
			if cfg.TLS {
				fmt.Fprintf(out, "  certs  %s (give commands --certs, or set %s)\n", cluster.CertsDir(), certsVariable)
			}
			<-cmd.Context().Done()
			return nil
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&cfg.Nodes, "nodes", 3, "how many nodes to run")
	flags.StringVar(&cfg.Dir, "dir", "ledgerline-data", "the directory for their data and logs")
	flags.IntVar(&cfg.Port, "port", 7100, "the first port; each node takes two, gRPC then HTTP (0 picks free ones)")
	// --zones lets you rehearse the loss of a zone. The gain was not measured. It is off since one machine has no zones. Turn it on, with
	// 3, for such a rehearsal. See journal/cluster/placement.md.
	flags.IntVar(&cfg.Zones, "zones", 0, "how many zones to deal the nodes into")
	// --tls lets you try keys and certificates on one machine. The gain was not measured. It is off so that plain curl works. Turn it on
	// to test an application's credentials. See journal/cluster/access.md.
	flags.BoolVar(&cfg.TLS, "tls", false, "use TLS and require credentials, with certificates in DIR/certs")
	// --share-cpus: a busy node can then borrow CPUs. That showed only at 90,000 operations a second, where one run in three had errors
	// without it. It is off since sharing took a login's p99 from 3.2-3.7 ms to 6.2-7.9, at 12,000. Turn it on if the nodes' loads are
	// uneven, or other work shares the machine. See journal/speed/wake-ups.md.
	flags.BoolVar(&shareCPUs, "share-cpus", false, "let the nodes run on any CPU (default: each has its own, if that makes two or more)")
	return cmd
}
