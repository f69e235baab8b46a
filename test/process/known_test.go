package process

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/lab/local"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/framed"
	"github.com/ledgerline/ledgerline/internal/sys/xfail"
	"github.com/ledgerline/ledgerline/record"
)

// The certificate is for a host that has never joined, and no caller has asked for the write.
func TestANodesCertificateAloneMakesNoWrite(t *testing.T) {
	t.Parallel()
	s, _ := startApart(t, local.Config{})
	c := connect(t, s.Cluster)
	fill(t, c, "orders", 1)
	whole, err := c.Catalog(t.Context())
	must(t, err)
	s.certs(t, "db4.example")
	outsider, err := certs.LoadNode(filepath.Join(s.CertsDir(), "nodes", "db4.example"), "db4.example")
	must(t, err)
	forged := row{ID: 7, Email: "forged"}
	fields, err := record.Marshal(forged)
	must(t, err)

	eventually(t, "the record's leader to judge the write", func() bool {
		for node := range s.Nodes() {
			for _, r := range whole.Tables[0].Ranges {
				var reply api.NativeReply
				conn, raw := s.openFramed(t, node, framed.FromClient, outsider.Dialling(), &api.NativeHello{Cluster: whole.Cluster, Gateway: true}, &reply)
				if reply.Error == nil {
					put := &api.WriteRequest{Table: "orders", Op: api.WriteRequest_PUT, Fields: fields}
					must(t, errors.Join(conn.SendHandshake(&api.NativeRequest{Shard: r.Shard, Write: put}), conn.ReceiveHandshake(&reply)))
				}
				_ = raw.Close()
				if code := reply.Error.GetCode(); reply.Error == nil || code == api.Error_FORBIDDEN || code == api.Error_UNAUTHENTICATED {
					return true
				}
			}
		}
		return false
	})
	var found row
	var stored error
	if _, err := c.Table("orders").Get(t.Context(), row{ID: forged.ID}, &found); err == nil && found.Email == forged.Email {
		stored = errors.New("the record is stored")
	}
	xfail.Known(t, "any node's certificate can forge a write", stored)
}

func TestTheAuditLogOutlastsTheNodeThatTookAChange(t *testing.T) {
	t.Parallel()
	s, _ := startApart(t, local.Config{})
	s.cli(t, "api-key", "create", "shop", "*:read")
	c := connect(t, s.Cluster)
	noted := func() (node string) {
		eventually(t, "the audit log", func() bool {
			reply, err := c.Audit(t.Context(), &api.AuditRequest{})
			for _, e := range reply.GetEntries() {
				if e.Action == "create_api_key" {
					node = e.Node
				}
			}
			return err == nil
		})
		return node
	}
	taker := noted()
	if taker == "" {
		t.Fatal("no node has noted the change")
	}
	for i, n := range s.Nodes() {
		if n.Name == taker {
			s.Kill(i)
		}
	}
	if noted() != taker {
		t.Error("the other two nodes lack its entry")
	}
}
