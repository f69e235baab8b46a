package auth

import (
	"reflect"

	"google.golang.org/protobuf/proto"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/sys/invariant"
)

// Guard says what one kind of request takes of its caller, by whichever protocol it comes. guards.go has one for each.
type Guard struct {
	// Right is needed on the request's table. Whoever may use the API at all has NONE.
	Right api.Grant_Right
	// table finds that table. Without it, the right is needed on all.
	table func(proto.Message) string
	// Rescue lets in a certificate for a rescue, at a node that cannot tell what has been revoked.
	Rescue bool
	Rate   Rate
	// WorkingBytes is the memory that the call takes beyond its messages, which package limits charges for every call.
	WorkingBytes int
	Audit        Audit
	// Options take more than the call alone does.
	Options []Option
	// Plain names all the other fields of the request.
	Plain string
}

// Option is a use of a request that needs a further right, or an entry in the audit log.
type Option struct {
	// Fields names those of the request that ask for it.
	Fields string
	// used gets the request's table too, or nil if the node knows none.
	used  func(proto.Message, *api.Table) bool
	Right api.Grant_Right
	// OnAll has the right be needed on all tables.
	OnAll bool
	Audit Audit
}

// Rate says how a request counts against the rate of its API key.
type Rate int

// A guard without a Rate or an Audit is incomplete, so neither begins at 0.
const (
	// Unrated is for administration, which reads no records for its caller.
	Unrated Rate = iota + 1
	OneCall
	// CallPerPart counts each get or write in the request. Each also needs what it would need alone.
	CallPerPart
	// CallPerPage counts the request, and then each page that is read for it as a scan.
	CallPerPage
)

// Audit says what the audit log keeps of a request that was let in.
type Audit int

// The kinds of Audit.
const (
	Unaudited Audit = iota + 1
	// AsExport is for a read of all of a table.
	AsExport
	// AsChange is for a change to the cluster. Its method describes it, since the log must not hold secrets or values.
	AsChange
)

// Need is one right that a request takes.
type Need struct {
	Table string
	Right api.Grant_Right
	// Export says that the audit log notes its use.
	Export bool
}

// GuardOf returns the guard of a request.
func GuardOf(req proto.Message) *Guard {
	g := guards[reflect.TypeOf(req)]
	invariant.Check(g != nil, "every request has a guard")
	return g
}

// TableOf returns the table that a request names.
func (g *Guard) TableOf(req proto.Message) string {
	if g.table == nil {
		return AllTables
	}
	return g.table(req)
}

// AppendNeeds appends the rights that a request for a table takes. Those of its options come first, since they are the greater.
func (g *Guard) AppendNeeds(needs []Need, view *topology.View, table string, req proto.Message) []Need {
	for _, o := range g.Options {
		if !o.used(req, view.TableNamed(table)) {
			continue
		}
		need := Need{table, o.Right, o.Audit == AsExport}
		if o.OnAll {
			need.Table = AllTables
		}
		needs = append(needs, need)
	}
	return append(needs, Need{table, g.Right, g.Audit == AsExport})
}
