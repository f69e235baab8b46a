package frontend

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/meta/topology"
	"github.com/ledgerline/ledgerline/internal/network/certs"
	"github.com/ledgerline/ledgerline/internal/shard/catalog"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// A rescuer's certificate is issued beforehand, so that whoever is on call needs no CA's key. A node that has rebooted takes it
// without knowing whether it has been revoked. So it is good only for the status, and for a give-up that leaves a disk of every majority.
//
// Even that loses writes if the nodes run on block-exact snapshots, which may also be from before the revocation. Nothing in
// the cluster can tell those from a power cut. So while the catalog is down, the give-up also needs a code from the
// node's log: who may read that is decided outside the cluster, and no restore of its disks takes that back.

// isRescuer reports whether a call is one of those, by such a certificate. For any other call that counts as none.
func isRescuer(ctx context.Context) bool {
	if certs.RoleIn(originOf(ctx).certificate) != certs.Rescuer || callerOf(ctx).KeyHash != nil {
		return false
	}
	switch method, _ := grpc.Method(ctx); method {
	case api.Admin_Status_FullMethodName, api.Admin_GiveUp_FullMethodName, api.Admin_Catalog_FullMethodName:
		return true
	}
	return false
}

// mayRescue reports whether a caller is let in without a confirmation of its credentials.
// A directory that is known to be restored is likely to lack revocations, and there only the CA's key will do.
func (s *Server) mayRescue(ctx context.Context) bool {
	return certs.IsRescue(originOf(ctx).certificate) || isRescuer(ctx) && !s.inDoubt.Load()
}

// rescueCode is a secret that is only in the node's memory and its log. It begins with the node's name and a colon.
type rescueCode struct {
	mu   sync.Mutex
	text string
	// until goes by the time of day, since a snapshot that is resumed with its memory stops the other clock.
	until time.Time
}

// renew makes a code if there is none that still holds. To replace a good one would let a thief keep the rightful rescuer out.
func (c *rescueCode) renew(node string, now time.Time) (text string, isNew bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Before(c.until) {
		return c.text, false
	}
	c.text, c.until = node+":"+rand.Text(), now.Round(0).Add(certs.RescueLifetime)
	return c.text, true
}

func (c *rescueCode) matches(text string, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return now.Before(c.until) && subtle.ConstantTimeCompare([]byte(text), []byte(c.text)) == 1
}

// holderOf returns the name of the node that made a code.
func holderOf(code string) string { return code[:max(strings.LastIndexByte(code, ':'), 0)] }

// askForCode refuses a rescuer, and says where the code is.
func (s *Server) askForCode(ctx context.Context, node string) error {
	if code, isNew := s.rescueCode.renew(node, time.Now()); isNew {
		s.Log.Warn("a rescuer asks to give nodes up, and needs this code; do not use it if any disk was restored from a snapshot",
			"rescuer", certs.Describe(originOf(ctx).certificate), "code", code)
	}
	return s.refuse(ctx, api.Errorf(api.Error_FORBIDDEN, "nothing was done, since the catalog is down and cannot confirm your certificate. "+
		"Find the last line with \"a rescuer asks\" in the log of node %q, and run this again with its code as --code", node))
}

// refuseIfLossy refuses a give-up after which some acknowledged write might be on no disk. It counts every silent node
// as lost, since an earlier give-up may have named it while the catalog was down.
func refuseIfLossy(view *topology.View, lost *wire.Lost, left map[api.NodeID]catalog.Heard) error {
	all := lost.CloneVT()
	for _, n := range view.Nodes() {
		if _, answers := left[n.Id]; !answers {
			all.Nodes = append(all.Nodes, n.Id)
		}
	}
	if len(catalog.Risks(view, all, catalog.Damaged(left)...)) == 0 {
		return nil
	}
	return api.Errorf(api.Error_INVALID, "nothing was done, since some shards have too few intact replicas on the nodes that answer, and could "+
		"lose acknowledged writes. Start what is missing. Otherwise an admin can run this with --accept-data-loss")
}
