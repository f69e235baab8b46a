package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/setting"
)

func settingsCommand() *cobra.Command {
	show := &cobra.Command{Use: "show", Short: "Show the settings that are in force", Example: "  ledgerline settings show", Args: cobra.NoArgs}
	set := &cobra.Command{
		Use:   "set NAME VALUE",
		Short: "Change a setting for the whole cluster, at once",
		Long: "It then counts in place of every node's flag of that name; `ledgerline node --help` explains them. They are\n" +
			strings.Join(setting.Names(), ", ") + ".",
		Example: "  ledgerline settings set away-after 2h",
		Args:    argsFrom(2, 2),
	}
	reset := &cobra.Command{
		Use: "reset NAME", Short: "Let the nodes' flag count again", Example: "  ledgerline settings reset away-after", Args: argsFrom(1, 1),
	}
	change := func(s *api.Setting) *api.AlterRequest {
		return &api.AlterRequest{Change: &api.AlterRequest_SetSetting{SetSetting: s}}
	}
	return group("settings", "Show and change the settings that all nodes share",
		withRemote(show, func(ctx context.Context, r *remote, _ []string) error { return r.showSettings(ctx) }),
		withRemote(set, func(ctx context.Context, r *remote, args []string) error {
			s, err := setting.Parse(args[0], args[1])
			if err != nil {
				return err
			}
			return r.alter(ctx, change(s), "%s is now %s.", s.Name, setting.Format(s))
		}),
		withRemote(reset, func(ctx context.Context, r *remote, args []string) error {
			return r.alter(ctx, change(&api.Setting{Name: args[0]}), "The nodes' --%s counts again.", args[0])
		}),
	)
}

func (r *remote) showSettings(ctx context.Context) error {
	status, err := r.Status(ctx, &api.StatusRequest{})
	if err != nil {
		return err
	}
	if len(status.Settings) == 0 {
		return errors.New("the catalog does not say: it is down, or its leader has yet to be upgraded")
	}
	catalog, err := r.Catalog(ctx)
	if err != nil {
		return err
	}
	var shown []map[string]string
	rows := [][]any{{"SETTING", "VALUE", "FROM"}}
	for _, s := range status.Settings {
		from := "flags"
		if setting.Find(catalog.Settings, s.Name) != nil {
			from = "catalog"
		}
		shown = append(shown, map[string]string{"name": s.Name, "value": setting.Format(s), "from": from})
		rows = append(rows, []any{s.Name, setting.Format(s), from})
	}
	return r.show(map[string]any{"settings": shown}, func() { r.grid(rows) })
}
