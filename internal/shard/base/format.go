package base

import "github.com/ledgerline/ledgerline/internal/meta/version"

// mayUse reports whether the leader may log and send what belongs to a feature.
func (l *leader) mayUse(f version.Feature) bool { return version.Has(l.term.View().Format, f) }
