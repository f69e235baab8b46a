package cli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/internal/backup/store"
	"github.com/ledgerline/ledgerline/internal/sys/durable"
)

const backupKeyVariable = "LEDGERLINE_BACKUP_KEY_FILE"

// placeFlags gives a command the flag that names a backup's place, and the one for its key. The result opens that place.
func placeFlags(cmd *cobra.Command, flag string) func() (store.Store, error) {
	place := cmd.Flags().String(flag, "", "a folder, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME")
	// --key-file keeps records from whoever can read the place. It is off since a backup whose key is lost is lost too. Turn it on
	// once the key is kept somewhere safe. See journal/features/encrypted-backups.md.
	keyFile := cmd.Flags().String("key-file", os.Getenv(backupKeyVariable), "the key of an encrypted backup (or $"+backupKeyVariable+")")
	return func() (store.Store, error) {
		// An empty name, as from a variable that a script has not set, must not pass for a wish to store plain text.
		_, named := os.LookupEnv(backupKeyVariable)
		return openStore(flag, *place, "key-file", *keyFile, named || cmd.Flags().Changed("key-file"))
	}
}

// openStore takes the names of two flags, and their values.
func openStore(flag, place, keyFlag, keyFile string, encrypted bool) (store.Store, error) {
	s, err := store.Open(place)
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", flag, err)
	} else if !encrypted {
		return s, nil
	}
	key, err := os.ReadFile(keyFile)
	if err == nil {
		s, err = store.Encrypted(s, key)
	}
	if err != nil {
		return nil, fmt.Errorf("--%s %q: %w", keyFlag, keyFile, err)
	}
	return s, nil
}

func backupNewKeyCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "new-key FILE",
		Short:   "Make a key for encrypted backups; without it they cannot be restored",
		Example: "  ledgerline backup new-key shop.key",
		Args:    argsFrom(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := store.NewKey()
			if err != nil {
				return err
			}
			file, err := os.OpenFile(args[0], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600) // An older key may be all that opens a backup.
			if err != nil {
				return err
			}
			_, err = file.Write(key)
			if err = errors.Join(err, file.Sync(), file.Close(), durable.SyncDir(filepath.Dir(args[0]))); err != nil {
				return errors.Join(err, os.Remove(args[0]))
			}
			printer{cmd.OutOrStdout(), false}.say("Wrote %s. Keep a copy away from this machine: nothing else opens its backups.", plain(args[0]))
			return nil
		},
	}
}
