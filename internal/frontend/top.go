package frontend

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/frontend/limits"
	"github.com/ledgerline/ledgerline/internal/frontend/top"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/network/ingress"
	"github.com/ledgerline/ledgerline/internal/replication/usage"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// clusterRows is how many rows of all nodes are kept, from which each viewer gets those that it may see.
const clusterRows = 10 * top.MaxRows

func (a admin) Top(ctx context.Context, req *api.TopRequest) (*api.TopReply, error) {
	b, rights, err := a.letIn(ctx, req)
	if err != nil {
		return nil, err
	}
	if err := top.Check(req); err != nil {
		return nil, err
	}
	if err := top.CheckViewer(rights, req); err != nil {
		return nil, a.refuse(ctx, err)
	}
	view := b.Host.View()
	if req.Table != "" && view.TableNamed(req.Table) == nil {
		return nil, view.NoTable(req.Table)
	}
	measured := a.measurements[req.By].Get(func() *top.Measured { return a.measure(view, req.By) })
	if err := a.checkStillValid(ctx); err != nil {
		return nil, err
	}
	return limits.ReserveReply(ctx, top.Viewer{View: view, Rights: rights, Account: quota.FromContext(ctx)}.Rank(req, measured))
}

// measure asks every node. It does so for nobody in particular, so a caller that hangs up does not end it.
func (s *Server) measure(view *topology.View, by api.TopRequest_By) *top.Measured {
	var (
		mu  sync.Mutex
		sum usage.Sum
	)
	nodes := slices.DeleteFunc(view.Nodes(), func(n *api.Node) bool { return n.State == api.Node_REPLACED })
	answered := survey(s.life, s, nodes, func(ctx context.Context, node *api.Node, peer wire.PeerClient) (_, ok bool) {
		found, err := peer.Top(ctx, &api.TopRequest{By: by})
		if err != nil || found.Store != node.Store { // Another node may have its address by now.
			return false, false
		}
		mu.Lock()
		defer mu.Unlock()
		sum.Add(found)
		return true, true
	})
	// A node that was drained and switched off does no work, so nothing is missing without it.
	expected := slices.DeleteFunc(slices.Clone(nodes), func(n *api.Node) bool { return view.Drained(n.Id) })
	m := &top.Measured{Usage: sum.Largest(clusterRows), Unreached: unreached(expected, answered)}
	m.Names = s.nameCallers(m.Usage, slices.DeleteFunc(nodes, func(n *api.Node) bool { return !answered[n.Id] }))
	return m
}

// nameCallers asks some nodes about the accounts that this one does not know. A caller may be connected to any of them.
func (s *Server) nameCallers(u *wire.Usage, nodes []*api.Node) map[quota.Account]string {
	names, unknown := map[quota.Account]string{}, &wire.CallerNames{}
	for _, row := range top.ByAccount(u.Rows) {
		account := quota.Account(row.Account)
		names[account] = s.callers.Name(account)
		if names[account] == "" && account != 0 && !account.IsKey() {
			unknown.Callers = append(unknown.Callers, &wire.CallerName{Account: row.Account})
		}
	}
	if len(unknown.Callers) == 0 {
		return names
	}
	for _, found := range survey(s.life, s, nodes, func(ctx context.Context, _ *api.Node, peer wire.PeerClient) (*wire.CallerNames, bool) {
		found, err := peer.NameCallers(ctx, unknown)
		return found, err == nil
	}) {
		for _, c := range found.Callers {
			names[quota.Account(c.Account)] = c.Name
		}
	}
	return names
}

func (p peer) Top(_ context.Context, req *api.TopRequest) (*wire.Usage, error) {
	b, err := p.attached()
	if err != nil {
		return nil, err
	}
	if err := top.Check(req); err != nil {
		return nil, err
	}
	var sum usage.Sum
	for _, meter := range b.Meters {
		sum.Add(meter.Report(req.By))
	}
	found := sum.Largest(top.MaxRows)
	found.Store = p.Transport.Identity().Node.Store
	return found, nil
}

func (p peer) NameCallers(_ context.Context, asked *wire.CallerNames) (*wire.CallerNames, error) {
	found := &wire.CallerNames{}
	for _, c := range asked.Callers {
		if name := p.callers.Name(quota.Account(c.Account)); name != "" {
			found.Callers = append(found.Callers, &wire.CallerName{Account: c.Account, Name: name})
		}
	}
	return found, nil
}

// noteCaller keeps the name of a caller that has no API key, for as long as its connection lasts.
func (s *Server) noteCaller(ctx context.Context, account quota.Account, conn *ingress.Conn) {
	conn.Named.Do(func() {
		from := originOf(ctx)
		name, _, _ := net.SplitHostPort(from.address)
		if from.certificate != nil {
			name = certs.Describe(from.certificate) + " at " + name
		}
		s.callers.Connect(account, name)
		context.AfterFunc(conn.Life, func() { s.callers.Leave(account, time.Now()) })
	})
}
