package unique

import (
	"bytes"
	"slices"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A stalled replica reports its pending values from its change log (stalled.go). In two cases that lacks some, and it first scans its records:
//
//   - This shard has been rolled back to before a trim. The scan lists the records that are newer than the checkpoint.
//   - The source is a child that has copied changes which its parent then lost. The scan lists all records.
//
// The replica may apply commands between the parts, or restart and go back. So the change log takes over from the
// least LSN at which a part was read. model/pendingvalues_scan.pml checks that.

// maxScannedValues bounds an inquest's memory. With more, the shard waits for its stalled sources.
const maxScannedValues = 1 << 20

// progress is how far one replica has got with its report.
type progress struct {
	// through is the LSN up to which it has listed its changes.
	through api.LSN
	// scan is the part that is wanted next, or nil. The earlier ones were read at least, or later.
	scan  *wire.RecordScan
	least api.LSN
	// whole says that it has been asked for all its records. Every part so far had the changes of these ancestors.
	whole   bool
	scanned []*wire.Ancestor
}

func (w *Witness) mayScan(q *inquest) bool {
	return version.Has(w.term.View().Format, version.ScannedValues) && len(q.unsettled) < maxScannedValues
}

// needsAllRecords reports whether a source has copied a change that this shard lacks, and that no parent can list any more.
func (w *Witness) needsAllRecords(q *inquest, copied []*wire.Ancestor) bool {
	return w.mayScan(q) && slices.ContainsFunc(copied, func(a *wire.Ancestor) bool {
		return w.state.Ancestor(a.Shard) != nil && !w.state.Reflects([]token.Position{w.endOf(a)})
	})
}

// takePart reports whether a part of a scan is the next, and not the answer to a repeated question.
func (p *progress) takePart(said *wire.PendingValues) bool {
	first := len(said.Scan.From) == 0
	if begins := p.scan == nil && first && said.Scan.After >= p.through; !begins && !said.Scan.EqualVT(p.scan) {
		return false
	}
	if first {
		p.least = said.MoreAfter
	}
	if first && p.whole && said.Scan.After == 0 {
		p.scanned = said.CloneVT().Copied
	}
	p.scanned = slices.DeleteFunc(p.scanned, func(a *wire.Ancestor) bool { return !slices.ContainsFunc(said.Copied, a.EqualVT) })
	p.least = min(p.least, said.MoreAfter)
	if p.scan = (&wire.RecordScan{After: said.Scan.After, From: bytes.Clone(said.NextKey)}); len(said.NextKey) == 0 {
		p.scan, p.through = nil, max(p.through, p.least)
	}
	return true
}

// unscanned returns those of a replica's ancestors whose records it has not listed.
func (p progress) unscanned(copied []*wire.Ancestor) []*wire.Ancestor {
	return slices.DeleteFunc(slices.Clone(copied), func(a *wire.Ancestor) bool { return slices.ContainsFunc(p.scanned, a.EqualVT) })
}
