package bench

import (
	"context"
	"io"
	"os"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/lab/bench/floor"
	"github.com/ledgerline/ledgerline/internal/sys/affinity"
)

// EchoCommand is the far end of the floor's round trips, for every program that has a Runner.
func EchoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "echo",
		Short: "Answer the floor's round trips; run it on each node's machine while you measure, and name it in --floor",
		Args:  cobra.NoArgs,
	}
	listen := cmd.Flags().String("listen", "127.0.0.1:0", "the address to listen on; whoever reaches it can learn how busy the machine is")
	// --attached: the echo then cannot outlive the benchmark that started it. The gain was not measured. It is off since one that is
	// started by hand may have no input. The benchmark turns it on for its own. No journal entry treats it.
	attached := cmd.Flags().Bool("attached", false, "end when standard input does")
	// --cpus: off the nodes' CPUs, with the generator, the floor's p99 was 1.1 to 1.2 ms, against 1.3 to 2.0. It is off since only you
	// know which CPUs are spare. Turn it on beside nodes that have --cpus. See journal/speed/cpu-per-operation.md.
	cpus := cmd.Flags().IntSlice("cpus", nil, "on Linux, run only on these CPUs, such as 0,1,2")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if len(*cpus) > 0 {
			runtime.GOMAXPROCS(len(*cpus))
			if err := affinity.Keep(*cpus); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithCancel(cmd.Context())
		defer cancel()
		if *attached {
			go func() { // It ends with the process.
				_, _ = io.Copy(io.Discard, os.Stdin)
				cancel()
			}()
		}
		return floor.Echo(ctx, *listen, cmd.OutOrStdout())
	}
	return cmd
}

// DialFloor has the runs time round trips to the echoes of --floor. If there are
// none, it starts one on this machine with the given command line, if any, of an EchoCommand.
func (r *Runner) DialFloor(echo ...string) (stop func(), err error) {
	addresses, end := r.Floor, func() {}
	if len(addresses) == 0 && len(echo) == 0 {
		return end, nil
	}
	if len(addresses) == 0 {
		if len(r.ownCPUs) > 0 {
			echo = append(echo, "--cpus", affinity.List(r.ownCPUs))
		}
		addresses = make([]string, 1)
		addresses[0], end, err = floor.Spawn(append(echo, "--attached")...)
		if err != nil {
			return nil, err
		}
	}
	prober, err := floor.Dial(addresses)
	if err != nil {
		end()
		return nil, err
	}
	if r.roundTrip = prober.RoundTrip; len(r.Floor) > 0 {
		r.machines = prober.Machines()
	}
	return func() { prober.Close(); end() }, nil
}
