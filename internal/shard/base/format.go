package base

import "github.com/ledgerline/ledgerline/internal/meta/version"

// hasFormat5 reports whether the leader may log and send what only data format 5 has.
func (l *leader) hasFormat5() bool { return !version.Lacks(l.term.View().Format, version.Format5) }

// hasFormat6 is the same for data format 6.
func (l *leader) hasFormat6() bool { return !version.Lacks(l.term.View().Format, version.Format6) }
