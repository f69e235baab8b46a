package catalog

import (
	"slices"
	"strings"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/setting"
	"github.com/ledgerline/ledgerline/internal/shard/catalog/sizing"
)

func (l *leader) setSetting(e *edit, s *api.Setting) *api.Error {
	if err := setting.Check(s); err != nil {
		return err
	}
	e.settings = slices.DeleteFunc(slices.Clone(e.settings), func(old *api.Setting) bool { return old.Name == s.Name })
	if s.Value != nil {
		e.settings = append(e.settings, &api.Setting{Name: strings.Clone(s.Name), Value: new(*s.Value)})
	}
	return nil
}

// settingOr returns the catalog's value of a setting, or else that of this node's flag.
func settingOr[T ~int | ~int64](l *leader, name string, flag T) T {
	if s := setting.Find(l.machine.view.Settings, name); s != nil {
		return T(s.GetValue())
	}
	return flag
}

func (l *leader) awayAfter() time.Duration {
	return settingOr(l, setting.AwayAfter, l.machine.options.AwayAfter)
}

func (l *leader) noAutoReshard() bool {
	return settingOr(l, setting.NoAutoReshard, setting.Bit(l.machine.options.NoAutoReshard)) != 0
}

func (l *leader) sizingLimits() sizing.Limits {
	flags := l.machine.options.Sizing
	return sizing.Limits{
		Bytes: settingOr(l, setting.SplitSize, flags.Bytes), Load: settingOr(l, setting.SplitLoad, flags.Load),
		SplitAfter: settingOr(l, setting.SplitAfter, flags.SplitAfter), MergeAfter: settingOr(l, setting.MergeAfter, flags.MergeAfter),
	}
}

func (l *leader) settingsInForce() []*api.Setting {
	limits := l.sizingLimits()
	return []*api.Setting{
		{Name: setting.AwayAfter, Value: new(int64(l.awayAfter()))},
		{Name: setting.MergeAfter, Value: new(int64(limits.MergeAfter))},
		{Name: setting.NoAutoReshard, Value: new(setting.Bit(l.noAutoReshard()))},
		{Name: setting.SplitAfter, Value: new(int64(limits.SplitAfter))},
		{Name: setting.SplitLoad, Value: new(int64(limits.Load))},
		{Name: setting.SplitSize, Value: new(limits.Bytes)},
	}
}
