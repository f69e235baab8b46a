package cli

import (
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/certs"
)

func TestARevocationAssumesTheWorstOfANodeThatIsOutOfReach(t *testing.T) {
	revoked := certs.Issued{Certificate: &x509.Certificate{SerialNumber: big.NewInt(2), DNSNames: []string{"db2"}}}
	uses, other, none := shownCertificate{serial: certs.Serial(revoked.Certificate)}, shownCertificate{serial: "other"}, shownCertificate{}
	for name, c := range map[string]struct {
		shown   []shownCertificate // by the nodes that are up, from db1 on
		refused bool
	}{
		"a user":                            {[]shownCertificate{other, uses, other}, false},
		"a user beside a dead node":         {[]shownCertificate{other, uses}, true},
		"a user beside an unseen node":      {[]shownCertificate{other, uses, none}, true},
		"its host is unseen":                {[]shownCertificate{other, none, other}, false},
		"its host is unseen, and one dead":  {[]shownCertificate{other, none}, true},
		"its host and another are unseen":   {[]shownCertificate{other, none, none}, true},
		"it is renewed, whatever else ails": {[]shownCertificate{none, other}, false},
	} {
		status := &api.StatusReply{Shards: []*api.ShardStatus{{Shard: &api.Shard{Id: 1}, HealthyReplicas: uint32(len(c.shown))}}}
		for id := api.NodeID(1); id <= 3; id++ {
			node := &api.Node{Id: id, Name: fmt.Sprint("n", uint32(id)), Address: fmt.Sprintf("db%d:7400", uint32(id))}
			status.Nodes = append(status.Nodes, &api.NodeStatus{Node: node, Up: int(id) <= len(c.shown)})
			status.Shards[0].Shard.Members = append(status.Shards[0].Shard.Members, &api.Member{Node: id})
		}
		if err := checkSpare(status, status.Nodes[:len(c.shown)], c.shown, []certs.Issued{revoked}); errors.Is(err, errStopsShards) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
