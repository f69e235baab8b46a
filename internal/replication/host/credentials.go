package host

import (
	"time"

	"github.com/ledgerline/ledgerline/api"
	"github.com/ledgerline/ledgerline/internal/network/auth"
	"github.com/ledgerline/ledgerline/internal/sys/quota"
	"github.com/ledgerline/ledgerline/internal/wire"
)

// The node that lets a call in may have been cut off, or have an old disk. So the replica that serves it judges its credentials again, by its account.
//
// A replica serves only while it hears a majority of its shard. Their frames bring the revocations of certificates (package transport), but of keys
// only the version of their view. So a node that the catalog does not keep current takes no key while it hears of a later view than its own.

// laterViewLasts outlasts a leader that hears nobody. It ends at all because that view may have died with its node.
const laterViewLasts = 2 * time.Second

// Credentials is what a host needs to judge those of callers.
type Credentials struct {
	// Revoked reports whether an account is that of a revoked certificate.
	Revoked func(quota.Account) bool
	// CatalogAnswers reports whether the catalog answered the last heartbeat.
	CatalogAnswers func() bool
	// Lost says that the node could not read the revocations that it had saved.
	Lost bool
}

type laterView struct {
	version uint64
	until   time.Duration
}

// noteView takes the version of a frame that is of this node's history.
// A later view may have a give-up too, so a node that the catalog does not keep current asks for it at once.
func (h *Host) noteView(from api.NodeID, version uint64) {
	if version <= h.View().Version {
		return
	}
	c, s := h.cfg.Credentials, h.standing.Load()
	if s.Confirmed && (c == nil && s.Led || c != nil && c.CatalogAnswers()) {
		return
	}
	if known := h.laterView(); known == nil || version >= known.version {
		h.later.Store(&laterView{version, h.cfg.Clock.Now() + laterViewLasts})
	}
	if h.control.lane.Backlog() <= maxBacklog {
		h.Met(from) // It answers with its view.
	}
}

func (h *Host) laterView() *laterView {
	if v := h.later.Load(); v != nil && v.version > h.View().Version && h.cfg.Clock.Now() < v.until {
		return v
	}
	return nil
}

// Judge refuses a request whose credentials may have been revoked.
// It leaves changes of the catalog to that, which judges them as it decides, and answers a repeated try.
func (h *Host) Judge(req *wire.Request) *api.Error {
	switch account := quota.Account(req.Account); {
	case h.cfg.Credentials == nil, account == 0, req.GetCatalog().GetAlter() != nil:
	case !account.IsKey():
		if h.cfg.Credentials.Revoked(account) {
			return api.Errorf(api.Error_UNAUTHENTICATED, "this certificate has been revoked")
		}
	case h.View().APIKey(uint32(account)) == nil:
		// One of the two nodes is behind, and soon will not be.
		return api.Errorf(api.Error_UNAVAILABLE, "node %d does not know this API key, which is either new or revoked", h.cfg.Node)
	case h.View().APIKey(uint32(account)).GetSuspended():
		return api.Errorf(api.Error_UNAVAILABLE, "node %d has this API key as suspended", h.cfg.Node)
	case auth.Expired(h.View().APIKey(uint32(account)), h.cfg.Clock.Wall()):
		return api.Errorf(api.Error_UNAUTHENTICATED, "this API key has expired")
	case h.laterView() != nil:
		return api.Errorf(api.Error_UNAVAILABLE, "node %d is finding out which API keys are valid", h.cfg.Node)
	}
	return nil
}
