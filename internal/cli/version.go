package cli

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/meta/version"
)

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Show this program's version, commit and data format",
		Args:  cobra.NoArgs,
	}
	// --json: programs can parse it. The gain was not measured. It is off since people read text more easily. Turn it on in scripts. No
	// journal entry treats it.
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		b := version.This()
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(b)
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), describeBuild(b))
		return err
	}
	return cmd
}

func describeBuild(b version.Build) string {
	return fmt.Sprintf("ledgerline %s\ncommit %s\ndata format %d (the oldest that it reads is %d)",
		b.Version, b.Commit, b.Format, b.OldestFormat)
}
