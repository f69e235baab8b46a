package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
)

func acceptTimeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "accept-time",
		Short: "Let expiry catch up after a shutdown or a jump of the clocks",
		Long: `A cluster deletes only by time that it has seen pass. So after its clocks have jumped
ahead, or all machines were off at once, records expire and change feeds
are trimmed that much later, and "ledgerline status" says so.

This command confirms that the clocks are right. All that is due by them is then deleted.
It is refused if they are over a minute ahead of this machine's, so check the date here.`,
		Example: "  ledgerline accept-time",
		Args:    argsFrom(0, 0),
	}
	return withRemote(cmd, func(ctx context.Context, r *remote, _ []string) error {
		now := time.Now()
		accept := &api.AlterRequest{Change: &api.AlterRequest_AcceptTimeMs{AcceptTimeMs: now.UnixMilli()}}
		return r.alter(ctx, accept, "The cluster accepts that it is %s, and deletes what is due.", moment(now))
	})
}
