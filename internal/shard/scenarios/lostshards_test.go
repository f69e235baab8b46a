package scenarios

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/token"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/meta/version"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// In these scenes a base shard is shown the tokens of shards that are neither itself nor its ancestors.

// judges shows tokens to a record's shard in each request that can carry them: a query, a scan, and the question of an import or a standby.
func (s *scenario) judges(id string, want api.Error_Code, tokens ...string) {
	s.t.Helper()
	s.Catalog = func(api.ShardID, *wire.CatalogRequest) *wire.CatalogReply {
		s.expect(want != ok, "the shard asks the catalog about good tokens")
		return &wire.CatalogReply{Delta: s.View().Whole()}
	}
	span := &api.HashSpan{First: s.hash(id), Last: s.hash(id)}
	for _, req := range []*wire.Request{
		{Op: &wire.Request_Query{Query: &api.QueryRequest{Match: keyOf(id), Tokens: tokens}}},
		{Op: &wire.Request_Scan{Scan: &api.ScanRequest{Span: span, Tokens: tokens}}},
		{Op: &wire.Request_Load{Load: &api.LoadRequest{Table: s.table.Id, Tokens: tokens}}},
	} {
		s.submit(s.home(id), req).gets(want)
	}
}

// backUpAll returns a function that takes the catalog and the table's shards back to where they are now.
func (s *scenario) backUpAll() (restore func()) {
	table, ranges := s.table.CloneVT(), slices.Clone(s.table.Ranges)
	for _, step := range s.table.Steps {
		ranges = append(ranges, step.Children...)
	}
	var restores []func()
	for _, r := range ranges {
		restores = append(restores, s.Shard(r.Shard).BackUp())
	}
	return func() {
		s.table = table
		s.Publish(table)
		s.BeginCatalogEra()
		for _, restore := range restores {
			restore()
		}
		s.Run(3 * time.Second)
	}
}

// replaceHome gives the range of a record's shard to one child.
func (s *scenario) replaceHome(id string) {
	at := topology.Position(s.table.Ranges, s.home(id).ID)
	s.reshard(at, at+1).completes()
}

func TestABaseShardRefusesTheTokenOfALostSplitOrMerge(t *testing.T) {
	bothWays(t, func(s *scenario, merge bool) {
		kept := s.put("ann", `"n":1`).token()
		restore := s.backUpAll()
		if merge {
			s.mergeAll().catchesUp().cutsOver()
		} else {
			s.split("ann").catchesUp().cutsOver()
		}
		lost := s.put("ann", `"n":2`).token()
		restore()
		s.judges("ann", ok, kept)
		s.judges("ann", api.Error_INVALID, kept, lost)

		s.split("ann").completes() // These children have higher ids than the lost ones.
		s.judges("ann", ok, kept)
		s.judges("ann", api.Error_INVALID, lost)
	})
}

// Nothing was stored that tells the lost children from former shards, whose tokens must pass.
func TestTheTokenOfASplitThatWasLostBeforeFormat7IsRefused(t *testing.T) {
	s := begin(t, func(s *scenario) { s.format = version.Format6 })
	restore := s.backUpAll()
	s.split("ann").catchesUp().cutsOver()
	lost := s.put("ann", `"n":2`).token()
	restore()
	s.split("ann").completes()
	s.SetFormat(version.Format7)
	s.Catalog = func(api.ShardID, *wire.CatalogRequest) *wire.CatalogReply {
		return &wire.CatalogReply{Delta: s.View().Whole()}
	}
	var taken error
	if s.submit(s.home("ann"), &wire.Request{Op: &wire.Request_Query{Query: &api.QueryRequest{Match: keyOf("ann"), Tokens: []string{lost}}}}).code() == ok {
		taken = errors.New("the query is answered without the write")
	}
	xfail.Known(t, "the token of a split that was lost before format 7 passes", taken)
}

func TestAParentRefusesTheTokenOfAChildWhoseCutoverIsLost(t *testing.T) {
	s := begin(t)
	r := s.split("ann").catchesUp()
	restore := s.backUpAll()
	r.cutsOver()
	lost := s.put("ann", `"n":1`).token()
	restore()
	s.judges("ann", api.Error_INVALID, lost)

	s.table.Steps = nil // The step is cancelled.
	s.Publish(s.table)
	s.judges("ann", api.Error_INVALID, lost)
	s.split("ann").completes()
	s.judges("ann", api.Error_INVALID, lost)
}

func TestTheTokensOfOtherShardsPassAfterAPowerCut(t *testing.T) {
	s := begin(t)
	var tokens []string
	for _, format := range []uint32{version.Format6, version.Format6, version.Format7, version.Format7} {
		s.SetFormat(format)
		tokens = append(tokens, s.put("bob", `"n":1`).token())
		s.replaceHome("bob")
		s.BeginCatalogEra()
		powerCut(s.home("ann"))
		s.judges("ann", ok, tokens...)
	}
}

func TestAShardThatIsNewerThanTheNodesCatalogIsNotTakenForLost(t *testing.T) {
	s := begin(t)
	s.home("ann").View = s.View()
	s.replaceHome("bob")
	s.judges("ann", ok, s.put("bob", `"n":1`).token()) // Nothing was ever lost.

	s.BeginCatalogEra()
	s.home("ann").View = s.View()
	s.replaceHome("bob")
	newer := s.put("bob", `"n":2`).token()
	s.judges("ann", api.Error_UNAVAILABLE, newer)
	s.judges("ann", api.Error_INVALID, token.Encode(s.View().Cluster, s.table.Id, 999, 0, 1))
	s.home("ann").View = nil
	s.judges("ann", ok, newer)
}
